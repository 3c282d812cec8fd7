#pragma once

#include "catalog/stripe_sets.h"
#include "client/core/producer_core.h"
#include "stripes/splitter.h"

namespace seamgrid {

/// The producer of a striped stream, on a loop. Its methods and its status are those of `ProducerCore`.
///
/// It writes only to a set of substreams that it has added itself. Closing a set is the fence, and fixes
/// where it ends. Opening, a seal, the end of an endless shot and a new shot length all take the same steps:
/// close the last set, add the next at its joint end, and open that. So each needs the catalog, and starts a
/// shot.
class StripedProducer {
 public:
  using Status = ProducerCore::Status;

  struct Options {
    std::shared_ptr<const Model> model;
    /// Of the first shots, if it is known. Otherwise their first batch may have to wait for another set.
    std::optional<Round> shot_length;
    Round least_width = 0;            ///< See `Striping::of`.
    std::function<void()> on_change;  ///< It must not destroy this.
  };

  StripedProducer(ClientCore& core, StreamRecord head, Options options);

  const Status& status() const { return status_; }
  const std::string& failure() const { return failure_; }

  void append(RoundBatch batch, ProducerCore::Code code, bool ends_call = true);
  /// It seals even for `Ending::kNothing`.
  void finish(ProducerCore::Ending ending);
  void recheck();

 private:
  enum class Stage : uint8_t { kAsking, kClosing, kOpening, kWriting, kOver };

  struct Substream {
    StreamRecord record;
    std::unique_ptr<ProducerCore> core;
    bool is_told_to_close = false;
    uint64_t rechecks = 0;
    Time reopens_at;
  };
  struct Queued {
    RoundBatch batch;
    ProducerCore::Code code;
  };
  struct Unsettled {
    Position end;
    bool is_sealed = false;  ///< Only closing the set makes sure of that.
    uint64_t cost = 0;
  };

  /// Has `step` called soon. No substream may be destroyed from inside its own callback.
  void wake() { timer_->set(core_.loop().now()); }
  void step();
  void find();
  void on_found(const wire::Response& answer);
  void use(const StripeSet& set, Stage stage);
  void open(Substream& substream);
  void close_set();
  void add_set(const Position& start);
  void await_opening();
  void write();
  /// Whether a batch may go to the present set.
  bool fits(const Extent& extent) const;
  void on_substream_change();
  Round joint_end() const;
  void settle(const Position& until, bool is_closed);
  void note_refusals();
  /// The set is open, or the stream closed. So the opening and the seals that were asked for are done.
  void come_to_rest(ProducerCore::State state);
  /// Finds out whether a newer producer is the cause, and otherwise fails for this one.
  void give_up(std::string cause);
  void fail(std::string reason);

  ClientCore& core_;
  const StreamRecord head_;
  const Options options_;
  uint64_t added_id_ = 0;  ///< Of the last set that it has asked for.
  Stage stage_ = Stage::kAsking;
  std::optional<SubstreamPlace> set_;  ///< The last that it has used: its own, or one that it has closed.
  std::string obstacle_;               ///< Why it can't go on with that one, or add the next.
  Round shot_length_;                  ///< For the next set.
  std::vector<Substream> substreams_;
  std::optional<StripeSplitter> splitter_;
  Position sent_until_;   ///< To the present set.
  bool is_full_ = false;  ///< Its last batch has ended a shot that no other can follow there.
  std::deque<Queued> queued_;
  std::deque<Unsettled> unsettled_;  ///< One for each batch in `queued_` or unacknowledged.
  uint64_t seals_asked_ = 0;
  bool closes_ = false;
  uint64_t rechecks_asked_ = 0;
  Round refused_until_ = 0;
  Status status_;
  std::string failure_;
  Pending request_;
  Pending creation_;  ///< It sees to the model until the set is open.
  const std::unique_ptr<Timer> timer_;
};

}  // namespace seamgrid
