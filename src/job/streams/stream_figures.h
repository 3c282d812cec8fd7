#pragma once

#include "control/job_messages.h"
#include "sweep/check/checker.h"
#include "sweep/run/feeder.h"

namespace seamgrid {

/// One stream's backlog and lag over time, in a few hundred bytes. Sample i is from the end of interval i.
struct StreamTimeline {
  static constexpr size_t kMostSamples = 64;
  struct Sample {
    Round due = 0;
    Round backlog = 0;
    Round refused = 0;
    uint64_t worst_lag_us = 0;  ///< In the interval.
    SG_FIELDS(due, backlog, refused, worst_lag_us)
  };

  double interval_s = 0.25;  ///< It only doubles, so any two streams' samples can be lined up.
  std::vector<Sample> samples;
  uint64_t later_worst_lag_us = 0;  ///< Since the last sample.
  SG_FIELDS(interval_s, samples, later_worst_lag_us)

  /// When the next sample is due, from the start of the run.
  double next_s() const { return interval_s * static_cast<double>(samples.size() + 1); }
  uint64_t worst_lag_us_from(size_t sample) const;
  void add(const Sample& sample);
  /// Joins the samples in pairs.
  void double_interval();
};

/// What a stream's figures have gained since its last cursor but one, in about a tenth of a cursor's bytes.
struct BriefFigures {
  Checker::Saved checker;
  Round refused = 0;  ///< In all.
  int64_t worst_lag_ns = 0;
  std::vector<LateRounds::Spell> late;
  double clocked_seconds = 0;
  SG_FIELDS(checker, refused, worst_lag_ns, late, clocked_seconds)

  Blob baton() const;
};

/// All that is known of a job's stream, whichever generators ran it. It is saved with the cursor, so it lasts
/// exactly as long as the shots that it covers.
struct StreamFigures {
  bool done = false;
  std::string failure;  ///< Why it could not go on, or "".
  Checker::Saved checker;
  Offers offers;  ///< Only the counts.
  double checking_cpu_seconds = 0;
  double clocked_seconds = 0;  ///< Until its last round was made, from the start of the run, like the next.
  double last_arrival_s = 0;
  Round delivered_by_stop = 0;
  Duration longest_gap{};
  Histogram lag;  ///< Outside its moves.
  Histogram age;
  Histogram ack;
  Histogram making;
  StreamTimeline timeline;
  LateRounds late;

  static constexpr size_t kMostGenerators = 64;
  /// The nodes that made its rounds, in order. A cursor keeps the last `kMostGenerators`.
  std::vector<NodeId> generators;
  uint32_t moves = 0;
  /// From a generator's last word to its successor's first correction, less any time with none awaited.
  Duration longest_move{};
  /// In `JobPolicy::kMoveExcuse` after each move. `offers.refused` includes the second.
  Histogram lag_after_moves;
  Round refused_after_moves = 0;
  uint64_t stripes_sent_again = 0;  ///< Of a head.

  /// Goes on to the end of `brief`, which must be no earlier. The rounds between are taken to have been as
  /// late as it allows, so the lag can only seem worse than it was.
  void add(const BriefFigures& brief);
  /// The histograms and late rounds are as fine as fits. Throws `Error` if the rest doesn't.
  Cursor cursor(bool is_head = false) const;
  /// An empty one gives the start of a stream, and one with only a tally gives just that. Throws `Error` if
  /// it is malformed.
  static StreamFigures in(const JobCursor& cursor);
};

}  // namespace seamgrid
