#pragma once

#include "job/streams/bid.h"
#include "job/streams/held_stream.h"
#include "job/streams/stream_statistics.h"
#include "job/stripes/stripe_dealer.h"
#include "sweep/run/run_workers.h"

namespace seamgrid {

/// One generator's spell with the head of a striped stream. The head has no rounds, and its cursor has the
/// stream's only tally. The joiner deals the stripes, and accepts each segment's findings after all earlier
/// ones, which checks the junction between them, and dates them then. So its counts and its lag are those of
/// the whole stream.
class Joiner final : public HeldStream {
 public:
  /// As for a `JobStream`, but `open` must give a consumer that waits. `undecoded_bytes` is one stream's
  /// bound.
  Joiner(std::string name, StreamPlan plan, std::shared_ptr<PointCounts> checkers_point, Origin origin,
         Open open, RunWorkers& workers, SendStripeMessage send, uint64_t undecoded_bytes);

  ~Joiner() override { timer_.stop(); }

  bool on_stripe_message(NodeId from, StripeMail::Message message) override;
  Time rests_until(Time now, Duration /*longest_rest*/) const override { return now; }
  void drop() override;
  void release(Time now) override;
  Blob spare_baton() override;
  Spell spell(Time now) const override;
  StreamsPace take_pace() override { return statistics_ ? statistics_->take_pace() : StreamsPace{}; }
  bool is_moving() const override;
  Checker& checker() override { return *checker_; }
  bool has_started() const override { return checker_.has_value(); }
  bool has_delivered() const override { return confirmed_ > resumed_at_; }

 private:
  Bid& bid() override { return bid_; }
  const Bid& bid() const override { return bid_; }
  void start(Time now, const RunClock& clock) override;
  void step(Time now) override;
  // These three need the lock.
  void speak(Time now);
  void deal();
  void accept(SegmentFindings segment, Time now);
  /// Has the checker's figures saved, once the last are and if that is due.
  void confirm(Time now);
  Cursor make_cursor();

  const std::shared_ptr<PointCounts> checkers_point_;
  Workers timer_;
  const SendStripeMessage send_;
  const uint64_t undecoded_bytes_;

  // They are made at the start.
  std::optional<BatchSchedule> schedule_;  ///< Of the whole stream.
  std::optional<StreamClock> clock_;
  std::optional<Checker> checker_;
  std::optional<StreamStatistics> statistics_;

  Round resumed_at_ = 0;
  uint64_t sent_again_before_ = 0;  ///< Stripes, by earlier joiners.
  uint64_t sent_again_ = 0;
  Round confirmed_ = 0;  ///< By its last cursor, like the next three.
  uint64_t confirmed_defects_ = 0;
  bool has_confirmed_end_ = false;  ///< It was at the stream's end, or had a failure.
  Time confirmed_at_;
  Time all_saved_at_;
  Time spoke_at_;
  Round acknowledged_ = 0;
  std::string failure_;
  bool is_released_ = false;

  std::mutex mutex_;                    ///< Guards the next three. The checker accepts only under it.
  std::optional<StripeDealer> dealer_;  ///< While it takes findings.
  Time deals_at_ = Time::max();         ///< By `timer_`.
  Round saved_ = 0;                     ///< See `JoinerWord`.

  Bid bid_;
};

}  // namespace seamgrid
