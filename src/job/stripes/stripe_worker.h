#pragma once

#include "job/streams/held_stream.h"
#include "job/stripes/sent_stripe.h"
#include "sweep/run/in_order.h"
#include "sweep/run/run_workers.h"

namespace seamgrid {

/// One generator's spell with a substream. It draws each stripe that a joiner orders, appends it to the
/// substream's log, examines the corrections, and mails the findings. It is done when its head is.
///
/// It never reads what an earlier spell has left, since the joiner orders that again. The two ends are won
/// apart, so it examines a segment only once its own producer has had the whole window acknowledged.
class StripeWorker final : public HeldStream {
 public:
  /// As for a `JobStream`, but `open` must give a consumer that waits.
  StripeWorker(std::string name, StreamPlan plan, Origin origin, Open open, RunWorkers& workers,
               CoreBudget& budget, SendStripeMessage send);
  ~StripeWorker() override { tasks_.stop(); }

  bool on_stripe_message(NodeId from, StripeMail::Message message) override;
  Time rests_until(Time now, Duration /*longest_rest*/) const override { return now; }
  void drop() override;
  void release(Time now) override;
  Blob spare_baton() override { return {}; }
  Spell spell(Time now) const override;
  StreamsPace take_pace() override { return {}; }
  bool is_moving() const override;
  Checker& checker() override { return *checker_; }
  bool has_started() const override { return checker_.has_value(); }
  bool has_delivered() const override { return has_delivered_; }

 private:
  using Sent = std::shared_ptr<SentStripe>;
  struct Order {
    std::optional<NodeId> joiner;
    Time came_at;
  };
  /// The stripe whose batches are being claimed.
  struct Sending {
    Sent stripe;
    Order order;
    BatchSchedule schedule;
    Round next = 0;
  };
  struct Made {
    RoundBatch batch;  ///< Local.
    Sent stripe;
    std::optional<SentBatch> for_ledger;
    uint64_t defects = 0;
    Time due;
  };
  /// A segment that a stripe corrects, within a local batch.
  struct Piece {
    Sent stripe;
    Round offset = 0;
    Round rounds = 0;
    Round needs = 0;  ///< The local end of its window.
  };

  Bid& bid() override { return bid_; }
  const Bid& bid() const override { return bid_; }
  void start(Time now, const RunClock& clock) override;
  void step(Time now) override;

  // Tasks.
  void make_next(uint64_t plan_number);
  void notify();
  void read();
  SegmentFindings examine(const CorrectionBatch& batch, const Piece& piece, Time arrived);

  // These need the lock.
  BatchSchedule schedule_of(uint64_t stripe, const Order& order) const;
  void rehearse(Time now, const RunClock& clock);
  void plan_next();
  /// Seals the stripe that is being sent, if it waits for the clock while an earlier one is ordered.
  void give_way(Time now);
  std::optional<std::pair<Extent, Made>> claim(Time now);
  void offer_made();
  /// Nothing while it must wait for an acknowledgement.
  std::optional<std::vector<Piece>> pieces_of(const CorrectionBatch& batch) const;
  void tell(std::optional<NodeId> joiner, std::vector<uint64_t> ended = {},
            std::vector<SegmentFindings> segments = {});
  /// Takes no more orders, and gives back those that it hasn't begun.
  void stop_taking();
  Cursor make_cursor();

  Workers tasks_;
  CoreBudget& budget_;
  const SendStripeMessage send_;
  AckTimer acks_;
  std::atomic<Round> acknowledged_ = 0;  ///< Local.
  std::atomic<bool> will_read_ = false;
  std::atomic<bool> has_delivered_ = false;
  std::atomic<bool> is_head_done_ = false;

  // They are made at the start.
  std::optional<Checker> checker_;  ///< Only for its sample of the reference.
  std::optional<BatchSchedule> schedule_;
  std::optional<BatchSchedule> rehearsal_;  ///< By which the first stripes are due at once.
  StripeLayout layout_;
  Time run_start_;

  Time all_saved_at_;
  Time confirmed_at_;
  Time acknowledged_at_;
  std::optional<Time> released_at_;

  mutable std::mutex mutex_;  ///< Guards all below, and the ends' use.
  StreamFigures figures_;
  std::optional<NodeId> joiner_;  ///< That spoke last.
  bool takes_orders_ = false;
  std::map<uint64_t, Order> orders_;  ///< By stripe, until it begins.
  std::optional<Sending> sending_;
  std::deque<Sent> sent_;  ///< In the log's order, until they are read.
  Extent last_;            ///< Local, of the last batch that was claimed.
  uint64_t plan_number_ = 0;
  Time planned_for_ = Time::max();
  Time rests_until_;
  InOrder<Made> made_;
  bool is_refused_ = false;
  Round refused_before_ = 0;
  std::deque<std::pair<Round, Time>>
      owed_;  ///< The local ends of unacknowledged batches, and when they were due.
  std::optional<std::pair<CorrectionBatch, Time>> arrived_;
  Position read_until_;  ///< Local, like the next.
  Position confirmed_;
  uint64_t unconfirmed_defects_ = 0;
  std::string read_error_;          ///< It is a `failure_` unless the consumer proves to be fenced.
  std::string failure_;             ///< The cluster's word, which the joiner is told.
  std::exception_ptr own_trouble_;  ///< It lets go for this.

  Bid bid_;  ///< Last, since it uses the others at once.
};

}  // namespace seamgrid
