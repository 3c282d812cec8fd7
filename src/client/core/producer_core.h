#pragma once

#include <deque>

#include "client/core/requests.h"
#include "client/core/stream_end.h"
#include "log/writer.h"

namespace seamgrid {

/// A producer on a loop: the log's writer, and a queue of the batches that it hasn't yet taken.
class ProducerCore final : public StreamEnd {
 public:
  using State = roundlog::Writer::State;

  /// How a batch is coded.
  enum class Code : uint8_t {
    kUnchecked,
    kExact,  ///< It holds just the batch's rounds, so it can be joined to its neighbours' without harming
             ///< them.
    kExactApart,  ///< The same, but not to the one before.
  };

  /// What follows the last saved round, once the unsaved ones are dropped.
  enum class Ending : uint8_t { kNothing, kSeal, kClose };

  struct Status {
    State state = State::kOpening;
    /// The end of the stream when it was opened or last sealed. The caller knows what it has appended since.
    std::optional<Extent> last;
    uint64_t seals = 0;     ///< The calls of `finish` that are acknowledged.
    uint64_t rechecks = 0;  ///< The calls of `recheck` that have their answer.
    Round acknowledged = 0;
    Position acknowledged_until;  ///< The same, but it also moves with a seal that adds no round.
    Round refused = 0;
    /// The `cost_of` all batches that were saved, or dropped by a seal.
    uint64_t settled_cost = 0;
    /// While the nodes refuse.
    std::optional<roundlog::Refused> refusal;
    /// While they would, after `refuse_ahead`.
    std::optional<roundlog::Refused> lack_of_room;
  };

  static uint64_t cost_of(const RoundBatch& batch) { return batch.defects.size() + roundlog::kEntryOverhead; }

  ProducerCore(ClientCore& core, StreamRecord record, std::function<void()> on_change);

  /// Replicas answer nothing while they lack the model. With this, they get it again if every disk loses it.
  void keep_model(Blob model) { model_ = std::move(model); }

  /// See `ProducerHandle::refuse_ahead`.
  void refuse_ahead();

  const Status& status() const { return status_; }
  Position acknowledged() const override { return writer_.acknowledged(); }
  bool may_commit(const roundlog::Mark& mark) const override;
  void share_commits(const std::vector<NodeId>& readers) override;

  /// Takes any batch that follows the last. The caller bounds them, by `settled_cost`.
  void append(RoundBatch batch, Code code, bool ends_call = true);
  /// Drops what is unacknowledged, of which a prefix may yet turn out to be saved. Append nothing until
  /// `seals` counts it.
  void finish(Ending ending);
  /// Finds out whether the nodes refuse under the limits that hold now. It has its answer once they say that
  /// the shot can't fit, or save more of it.
  void recheck();
  /// The nodes have room for the next call, whatever they said as they saved the last.
  void on_grant();

  std::vector<NodeId> replicas() const { return writer_.placement().members(); }
  /// Asks the replicas in turn.
  Pending ask_for_notes(Round from, Callback<Requests::Response> done);

 private:
  struct Queued {
    RoundBatch batch;
    Code code;
  };
  struct Unsettled {
    Position end;
    uint64_t cost;
  };

  roundlog::Proposer& proposer() override { return writer_; }
  bool advance(Time now) override;
  void on_silence(Time now) override;

  /// The owner hears of an acknowledgement before the consumer delivers what follows from it.
  void tell_of_change();
  /// Small batches that came in one turn, or that wait behind a refusal, travel as one.
  void join_first_batches();

  const std::function<void()> tell_owner_;
  std::vector<roundlog::Writer::Committed> untold_;  ///< Committed in this turn.
  roundlog::Writer writer_;
  std::deque<Queued> queued_;
  std::deque<Unsettled> unsettled_;  ///< One for each batch in `queued_` or unacknowledged, before joining.
  uint64_t seals_asked_ = 0;
  uint64_t rechecks_asked_ = 0;
  Pending refresh_;        ///< The first step of a recheck.
  Position rechecked_at_;  ///< What was acknowledged when that ended.
  bool refuses_ahead_ = false;
  bool awaits_rest_of_call_ = false;
  Status status_;
  Blob model_;
  Pending supply_;
  Time next_supply_;
};

}  // namespace seamgrid
