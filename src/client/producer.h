#pragma once

#include <deque>

#include "client/client.h"
#include "client/core/striped_producer.h"
#include "client/stream_handle.h"
#include "runtime/latest.h"

namespace seamgrid {

/// The users' side of a `ProducerCore` or a `StripedProducer`. It checks each batch, and bounds what is
/// unacknowledged.
class ProducerHandle final : public StreamHandle {
 public:
  /// See `StreamOptions::shot_length`.
  ProducerHandle(std::shared_ptr<ClientState> client, const StreamRecord& record,
                 std::shared_ptr<const Model> model, std::optional<Round> shot_length = {});
  ~ProducerHandle() override;

  /// Waits until it has fenced earlier producers and found the stream's end. False on a timeout.
  bool wait_until_open(Duration timeout);
  /// See `StreamOptions::on_acknowledged`.
  void watch(const std::function<void(Round)>& on_acknowledged);
  /// The stream's own, which may be of an older version than the one that it was resumed with.
  const Model& model() const { return *model_; }

  // As in `Producer`.

  Position next();
  std::optional<Refusal> offer(const RoundBatch& batch);
  Round acknowledged();
  Round refused();
  bool flush(Duration timeout);
  void abandon();
  std::optional<Position> seal(bool and_close, Duration timeout);
  /// Drops what isn't saved, as a seal after `abandon` does, but leaves the shot unfinished. It never waits:
  /// call it until it returns true.
  bool drop_unsaved();
  /// Throws `Error` if a newer producer had opened the stream before this call. Call it before appending.
  /// False on a timeout.
  bool prove_latest(Duration timeout);

  /// A user who was told that the shot can't fit may have had the limit raised since. So call this before
  /// `flush` or `seal`: it asks the nodes again, and waits for their word. False on a timeout, after which
  /// the next call goes on waiting.
  bool recheck_room(Duration timeout);

  // For a caller that encodes the rounds itself, and must hand over several batches at once.

  /// The last batch that the stream has or that was taken. It is unchanged until a seal is acknowledged.
  std::optional<Extent> last();
  /// Unlike `acknowledged`, it also moves with a seal that adds no round.
  Position acknowledged_until();
  /// Whether it is known that the corrections up to `end` are of this producer's rounds, and not of a
  /// successor's. Throws `Error` if that will never be so.
  bool vouches_for(const Position& end);
  /// Whether a seal was asked for and isn't yet acknowledged, as after a timeout.
  bool is_sealing();
  /// Whether the next seal will drop what is unacknowledged.
  bool abandoned(bool and_close = false);
  /// For a seal that has added its rounds: whether the nodes have yet to save them, or to find them hopeless,
  /// after a call that was refused ahead.
  bool may_yet_abandon();
  /// Waits until `offer` would take a batch. On a timeout, says why it wouldn't.
  std::optional<Refusal> wait_for_room(Duration timeout);
  /// For a caller that waits until each `take` is saved, since rounds can't be taken back. From now on
  /// `wait_for_room` also waits while the nodes say that they would refuse, and the batches of a `take`
  /// travel as one if they fit. The nodes admit a batch whole, so they then seldom refuse what was taken. For
  /// a striped stream, this and the next do nothing.
  void refuse_ahead();
  /// Asks the replicas to admit these batches, which are to be taken next, as if they were one.
  /// Says why if no majority will just now, and throws `Error` if none ever would.
  std::optional<Refusal> reserve_room(const std::deque<RoundBatch>& batches);
  /// Like `flush` with no timeout, but it gives the nodes' refusal once that has let no round through for
  /// kSaveTimeout. The rounds stay taken.
  std::optional<Refusal> flush_unless_stuck();
  /// Takes all the batches whatever the bounds, or throws `Error` and takes none. Each code must hold just
  /// its batch's rounds. The caller still has `held_back` detection events that it can't send yet.
  void take(const std::deque<RoundBatch>& batches, uint64_t held_back,
            ProducerCore::Code code = ProducerCore::Code::kExact);
  /// The notes (rounds/notes.h) of the stream's batches, from the one that holds round `from`, which no
  /// cursor has passed. Call it before appending. It throws as `Client`'s methods do.
  std::vector<Blob> read_notes(Round from);

 private:
  using State = ProducerCore::State;
  using Ending = ProducerCore::Ending;
  struct Status : ProducerCore::Status {
    std::string failure;
  };

  // These two are called on the loop.
  void publish();
  decltype(auto) with_core(const auto& use) { return striped_ ? use(*striped_) : use(*core_); }

  std::optional<Position> finish(Ending ending, Duration timeout);

  // These are called with the lock.

  /// The latest, with `last_` brought up to date.
  const Status& status();
  /// The same, but throws unless rounds can be appended, now or later.
  const Status& status_for_appending() { return for_appending(status()); }
  const Status& for_appending(const Status& status);
  bool sealing(const Status& status) const { return status.seals != seals_; }
  bool is_hopeless(const Status& status) const {
    return status.refusal && status.refusal->is_hopeless && !sealing(status);
  }
  bool drops_unsaved(const Status& status, bool and_close) const;
  void ask_to_finish(Ending ending);
  void check_open(const Status& status) const;
  Position end() const { return last_ ? last_->end() : Position{}; }
  std::optional<Refusal> refusal();
  void check_batch(const std::optional<Extent>& previous, const RoundBatch& batch);
  void send(const RoundBatch& batch, ProducerCore::Code code, bool ends_call);
  Unsaved unsaved() override;
  std::string take_held_back() override;

  const std::shared_ptr<const Model> model_;
  std::optional<StreamWindow> window_;
  Latest<Status> status_;

  // The loop's.
  std::unique_ptr<ProducerCore> core_;  ///< It has either this or the next.
  std::unique_ptr<StripedProducer> striped_;
  std::function<void(Round)> on_acknowledged_;
  uint64_t released_cost_ = 0;  ///< From the window.

  // The users'.
  std::optional<Extent> last_;
  bool knows_last_ = false;  ///< False while opening or sealing.
  uint64_t taken_cost_ = 0;  ///< Invariant: at least the status's `settled_cost`.
  uint64_t seals_ = 0;
  /// Those under way. Each waits for all that is taken, so other threads may add nothing.
  std::atomic<uint32_t> calls_of_seal_ = 0;
  std::optional<Round> fitting_length_;  ///< Shots of this length are known to fit the decoder.
  bool closing_ = false;
  /// The user knows that what is unacknowledged now may be lost, so the next seal needn't wait for it.
  bool abandoned_ = false;
  /// What had been taken when the user was told that it can't fit. While that holds, a mere seal drops it.
  /// After a call that was refused ahead, that goes for the held rounds which a seal adds.
  uint64_t hopeless_cost_ = 0;
  uint64_t doubted_cost_ = 0;  ///< What had been taken once a seal had added those.
  uint64_t rechecks_ = 0;
  bool is_rechecking_ = false;
  uint64_t held_back_ = 0;
};

}  // namespace seamgrid
