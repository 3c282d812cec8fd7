#pragma once

#include "catalog/stripe_sets.h"
#include "client/core/consumer_core.h"
#include "client/core/producer_core.h"
#include "stripes/merger.h"

namespace seamgrid {

/// The whole stream's cursor, from the one that its head has. It names no `first_needed` round. Throws
/// `Error` if that is malformed.
roundlog::SavedCursor cursor_in_head(const roundlog::SavedCursor& of_head);

/// The consumer of a striped stream, on a loop. Its methods and its status are those of `ConsumerCore`.
///
/// The head has the one cursor that counts, and claiming that is the fence. The substreams' cursors only let
/// the nodes discard rounds, and never pass what the head has saved.
///
/// `recover` can leave a *break*: rounds are missing, or the cursor is one that the sets don't fit. The
/// consumer stops there and says so, as `undecodable`. Once its user has heard that, a cursor at the break is
/// saved as one past it.
class StripedConsumer {
 public:
  using Status = ConsumerCore::Status;

  /// It neither `waits` nor `needs_leave`.
  StripedConsumer(ClientCore& core, StreamRecord head, std::shared_ptr<const Model> model,
                  ConsumerCore::Options options);

  const Status& status() const { return status_; }
  const std::string& failure() const { return failure_; }

  void make_room(int64_t cost);
  void confirm(const roundlog::SavedCursor& cursor);
  /// The user has been told of the break, if there is one. It counts as a call of `confirm`.
  void pass_break();

 private:
  struct Substream {
    StreamRecord record;
    std::unique_ptr<ConsumerCore> core;
    bool is_reading = false;
    std::deque<CorrectionBatch> unmerged;
    int64_t merged_cost = 0;  ///< That the nodes haven't been told of.
    Position received;
    Position trimmed;
    /// The save of the head's cursor that must succeed before its failure is acted on, or 0.
    uint64_t awaited_save = 0;
  };

  struct Break {
    Position next;  ///< Where the next consumer goes on.
    uint64_t set_before = 0;
    /// The cursor isn't of this history, or is an old one. So its state is dropped, wherever it is.
    bool has_lost_cursor = false;
    bool is_told = false;
  };

  /// Has `step` called soon. No substream may be destroyed from inside its own callback.
  void wake() { timer_->set(core_.loop().now()); }
  void step();
  void follow_head();
  /// See `set_before`, for a position from the saved cursor up to the last correction.
  uint64_t read_set_before(const Position& at) const;
  void save_in_head(const roundlog::SavedCursor& cursor);
  void find();
  void on_found(const wire::Response& answer);
  /// The set after the one that it reads, or null.
  const SubstreamPlace* next_set() const;
  void stop_at(const Break& found);
  std::string describe(const Break& found) const;
  /// For a set of which the nodes have discarded rounds that the cursor hasn't passed.
  Break break_after_discarded() const;
  /// A set that another follows was closed, but `recover` may have brought back a copy from before that.
  void close_if_stuck();
  void open(uint32_t index);
  void tend(uint32_t index);
  void merge();
  void trim(uint32_t index);
  void delete_passed_set();
  void fail(std::string reason);

  ClientCore& core_;
  const StreamRecord head_record_;
  const std::shared_ptr<const Model> model_;
  const ConsumerCore::Options options_;
  ConsumerCore head_;
  roundlog::SavedCursor last_cursor_;  ///< That the head has been given.
  /// For each of the head's saves that isn't done: how many calls of `confirm` it covers.
  std::deque<uint64_t> saving_;
  uint64_t saves_ = 0;
  uint64_t confirms_ = 0;
  std::deque<StripeSet> sets_;  ///< As last found, less those that it has deleted since.
  std::optional<SubstreamPlace> set_;
  /// By their starts: that set, and the earlier ones in which a cursor may yet lie.
  std::map<Position, SubstreamPlace> read_sets_;
  uint64_t set_before_start_ = 0;  ///< As the cursor that it found has it.
  std::vector<Substream> substreams_;
  std::optional<StripeMerger> merger_;  ///< Unset once the set is over.
  Position position_;                   ///< After the last correction.
  int64_t credit_ = ConsumerCore::kRoom;
  bool wants_sets_ = true;
  Time next_find_;
  Duration find_wait_{};
  std::optional<Break> break_;
  std::optional<Position> stuck_at_;  ///< `position_` at the last `close_if_stuck`.
  std::unique_ptr<ProducerCore> closer_;
  bool is_told_to_close_ = false;
  Status status_;
  std::string failure_;
  Pending request_;
  Pending deletion_;
  const std::unique_ptr<Timer> timer_;
  const std::unique_ptr<Timer> closing_timer_;
};

}  // namespace seamgrid
