#pragma once

#include <deque>
#include <map>

#include "job/stripes/stripe_layout.h"
#include "job/stripes/stripe_mail.h"
#include "sweep/run/round_clock.h"

namespace seamgrid {

/// Decides which substream gets each stripe, and puts the findings in the order of the rounds, each once. It
/// is told the time, and has no lock. It runs on the generator's loop for each message, so no call may go
/// through the attempts more than a few times. journal/decisions/dealt-stripes.md.
///
/// A stripe goes to the substream that should answer soonest, just before it is due. One that is late goes to
/// another as well, and the first findings of each segment count.
class StripeDealer {
 public:
  using Orders = std::vector<std::pair<NodeId, StripeOrder>>;

  /// The stream is joined up to round `from`. Each substream adds `undecoded_bytes` to the bound on its
  /// backlog.
  StripeDealer(const StripeLayout& layout, const Windowing& windowing, const RoundClock& clock,
               double defects_per_round, uint64_t undecoded_bytes, Round from);

  /// Throws `Error` if it is malformed.
  void on_news(NodeId from, SubstreamNews news, Time now);
  /// Those of the next segment, if they have come.
  std::optional<SegmentFindings> take_next();
  /// Call it after any news, and at `next_look`.
  Orders deal(Time now);
  Time next_look() const { return next_look_; }

  uint64_t dealt_again() const { return dealt_again_; }
  /// The rounds that it has held back while the backlog was past its bound. The nodes can't refuse those,
  /// since it sends them far less than that.
  Round refused() const { return refused_; }
  /// Why some substream can't go on, or "".
  const std::string& failure() const { return failure_; }

 private:
  /// A substream at one generator.
  using WorkerId = std::pair<NodeId, uint32_t>;
  struct Worker {
    Time heard_at;
    /// How long its stripes have lately taken. It leaps up to a slow one's, and sinks slowly.
    Duration delay{};
    std::optional<Time> timed_at;
  };
  /// An order whose end hasn't been told.
  struct Attempt {
    uint32_t substream = 0;
    uint64_t stripe = 0;
    Time ready_at;      ///< When it was dealt, or else its last round is due.
    Time awaited_from;  ///< When its next findings could first have come.
    Duration longest_wait{};
  };
  /// One that has been dealt, and isn't whole.
  struct Stripe {
    Round missing = 0;  ///< Where its first segment starts that has no findings.
    Time awaited_from;  ///< The same as an attempt's, for any of them.
    uint32_t deals = 0;
    uint32_t attempts = 0;  ///< Invariant: so many of `attempts_` are its own.
  };

  /// When the window of the segment that starts there is whole.
  Time due(Round segment) const;
  void add(SegmentFindings segment, Time now);
  /// Forgets the machine's attempts that match.
  void end_attempts(NodeId node, const std::function<bool(const Attempt&)>& match);
  void note_end(const Attempt& attempt, Worker& worker, Time now);
  /// Who should get it, and how long that may take. Nothing if none has room, unless it `must` be dealt.
  std::optional<std::pair<Duration, WorkerId>> best_worker(uint64_t stripe, bool must, Time now) const;
  void order(uint64_t stripe, const WorkerId& worker, Time now, Orders& orders);
  void deal_late(Time now, Orders& orders);
  void deal_due(Time now, Orders& orders);

  const StripeLayout layout_;
  const Windowing windowing_;
  const RoundClock clock_;
  const size_t most_attempts_;  ///< Of a machine at once.
  const Round most_waiting_;    ///< The bound on the backlog.

  Round next_;
  uint64_t next_stripe_;                       ///< The first that was never dealt.
  std::map<Round, SegmentFindings> segments_;  ///< From `next_` on.
  /// Invariant: each round from `next_` up to `next_stripe_` is in `segments_`, or in one of these.
  std::map<uint64_t, Stripe> stripes_;
  std::map<NodeId, std::vector<Attempt>> attempts_;
  std::map<WorkerId, Worker> workers_;  ///< That take orders.

  std::deque<Duration> waits_;  ///< The `longest_wait` of the last attempts.
  Duration usual_wait_;
  Duration patience_;
  double spare_deals_;
  Time next_look_ = Time::max();
  Time patient_until_;
  uint64_t dealt_again_ = 0;
  Round refused_ = 0;
  std::string failure_;
};

}  // namespace seamgrid
