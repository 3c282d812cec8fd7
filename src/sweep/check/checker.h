#pragma once

#include <atomic>

#include "base/spin_first_mutex.h"
#include "sweep/check/examine.h"
#include "sweep/check/histogram.h"
#include "sweep/check/late_rounds.h"
#include "sweep/check/shot_span.h"
#include "sweep/check/tally.h"

namespace seamgrid {

/// What a consumer has seen of one stream. Counts are of rounds, unless they say otherwise.
struct Deliveries {
  Position position;  ///< After the last correction.
  Tally tally;        ///< Of the shots before `position`.
  Round delivered = 0;
  Round wrong = 0;
  Round compared_with_reference = 0;
  uint64_t defects = 0;
  uint64_t multi_unit_defects = 0;
  std::vector<ShotSpan> spans;  ///< Where the tally's shots lie, if failed shots are kept. It isn't stored.
  SG_FIELDS(position, tally, delivered, wrong, compared_with_reference, defects, multi_unit_defects)

  /// Adds all but the position and the spans.
  Deliveries& operator+=(const Deliveries& other);
};

/// How late a stream's corrections were, round by round.
struct Delays {
  Histogram lag;
  Histogram age;
  /// The longest that a correction was awaited with nothing arriving.
  Duration longest_gap{};
  Time last_arrival;  ///< The start of the run, at first.
  LateRounds late;
};

/// Whether the reference may decode windows of such shots. It takes up to 100 bytes for each detector.
bool suits_reference(const Model& model, Round shot_length);

/// Judges all corrections of one stream, and tallies its shots. Safe for any threads.
class Checker {
 public:
  struct Options {
    std::string name;  ///< For messages.
    Time run_start;
    Round kept_rounds = 1 << 20;   ///< For the `Ledger`.
    size_t kept_failed_shots = 0;  ///< How many shots with logical errors to remember.
    /// By so much, `run_start` is later than the start from which late rounds are dated.
    Duration stagger{};
    GapRoom* gap_room = nullptr;
    /// Where it adds up errors and keeps the graph for gaps, if not in the plan's.
    std::shared_ptr<PointCounts> point;
  };

  /// All that another checker needs to go on from `deliveries.position`, in mid-shot too.
  struct Saved {
    Deliveries deliveries;
    std::vector<uint64_t> mistakes;
    Fingerprint carried = 0;
    std::optional<Round> seal_owed;
    bool spoilt = false;
    SG_FIELDS(deliveries, mistakes, carried, seal_owed, spoilt)
  };

  /// `plan` must outlive this.
  Checker(const StreamPlan& plan, Options options);

  Saved save() const;
  /// Call it first, if at all. `last` is the last batch that the stream holds.
  void resume(const Saved& saved, const Extent& last, Time now);

  /// Call before a batch is first offered.
  void expect(SentBatch batch) { ledger_.add(std::move(batch)); }
  /// The rounds from here on were not saved, and will come again.
  void withdraw_from(Round round) { ledger_.forget_from(round); }
  /// Whether the last batch that is expected has shots of that length.
  bool expects_shots_of(Round length) const { return ledger_.last_shot_length() == length; }
  /// The costly part of checking, which may run for several batches at once.
  Findings examine(const CorrectionBatch& batch, Time arrived);
  /// The same for rounds of another `ledger`, whose findings another checker accepts. Leaves the corrections
  /// in `edges`.
  Findings examine(const CorrectionBatch& batch, Time arrived, const Ledger& ledger, RoundLists& edges);
  bool has_gaps() const { return gaps_.has_value(); }
  /// If it has, call this before each `accept`, once the last is over. It may take long, and holds no lock.
  void find_gaps(const Findings& findings);
  /// The rest. Findings must come in the order that their batches did.
  void accept(const Findings& findings);
  /// Decodes a segment with the reference, and compares every edge. False if no segment is waiting. The one
  /// that waits comes from the first batch to arrive after the last call. The comparison is dropped if
  /// `gives_up` comes to say so.
  bool compare_with_reference(const std::function<bool()>& gives_up = [] { return false; });
  /// Lets a segment of the next batch take the place of the one that waits.
  void renew_sample() { sample_wanted_ = true; }
  /// Drops the segment that waits. False while one is being compared, which may yet add to `wrong`. That
  /// is dropped if it takes over a second more.
  bool end_comparisons();

  Deliveries deliveries() const;
  Delays delays() const;
  /// The same, and the histograms and late rounds start again.
  Delays take_delays();
  /// The lags since the last call, with the rounds of each.
  std::vector<std::pair<Duration, Round>> take_recent_lags();
  /// Where the first shots with logical errors start.
  std::vector<Position> failed_shots() const;

 private:
  struct SampledSegment {
    Position first;
    Segment segment;
    RoundLists edges;
  };

  void sample(const Findings& findings, const RoundLists& edges);
  void report_wrong(Round first, Round rounds, std::string_view fault);
  bool keeps_to_seal(const Findings& findings);
  void record_delays(const Findings& findings);
  /// Of the shot that is that part of the extent.
  Position start_of(const Extent& extent, uint64_t part) const;
  void tally_shots(const Findings& findings);

  const StreamPlan& plan_;
  const Options options_;
  PointCounts& point_ = options_.point ? *options_.point : *plan_.point;
  const bool is_sampled_ = suits_reference(plan_.device->model, plan_.shot_length);
  Ledger ledger_;
  std::optional<ShotGaps> gaps_;  ///< If the entry asks.
  std::vector<Gap> found_gaps_;   ///< For the next `accept`.
  std::atomic<bool> sample_wanted_{true};
  std::atomic<Time> compares_until_{Time::max()};

  mutable SpinFirstMutex mutex_;
  Deliveries deliveries_;
  Delays delays_;
  std::vector<std::pair<Duration, Round>> recent_lags_;
  std::optional<SampledSegment> sampled_;
  bool comparing_ = false;
  std::vector<Position> failed_shots_;
  size_t faults_ = 0;
  // Of the shot under way:
  std::vector<uint64_t> mistakes_;
  Fingerprint carried_ = 0;
  /// A window was cut short there, which only a seal there excuses.
  std::optional<Round> seal_owed_;
  bool spoilt_ = false;  ///< One of its corrections was wrong or missing.
};

}  // namespace seamgrid
