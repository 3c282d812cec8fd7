#pragma once

#include "node/batch_check.h"
#include "node/batch_models.h"
#include "node/channel.h"
#include "node/commit_gate.h"

namespace seamgrid {

/// A user's number in the pool.
inline uint64_t owner_of(const std::string& user) { return std::hash<std::string>()(user); }

/// Feeds a stream's batches to a decoder as they come, and sends each correction to a consumer once its
/// rounds are committed, or at once if the same client wrote them. Without credit it decodes nothing:
/// corrections are never stored.
class Subscription final : public StreamWatcher {
 public:
  /// The stream must have its model. It adds its id to `watched` when it has ended, or has a segment to
  /// decode.
  Subscription(const Parts& parts, Channel& channel, std::vector<StreamId>& watched,
               std::shared_ptr<HeldStream> stream, const wire::Subscribe& request);
  Subscription(const Subscription&) = delete;
  Subscription& operator=(const Subscription&) = delete;
  ~Subscription() override;

  uint32_t number() const { return number_; }
  /// It has told the consumer why, and does nothing more.
  bool ended() const { return ended_; }
  void add_credit(uint32_t more);
  /// The stream's writer has sent this on the consumer's connection.
  void on_own_append(const roundlog::Append& append);
  void on_stream_changed() override;
  double cores() const override { return decoder_ ? decoder_->cores() : 0; }
  /// Sends, and feeds the decoder, all that there is room for.
  void pump();
  /// Call it on taking its id out of `watched`, every 100 ms or so. If the consumer has room and the decoding
  /// is behind, it tells the stream's bounds here, and adds to the `reports` for the other replicas.
  void report_backlog(std::map<NodeId, wire::Reading>& reports, Time now);

 private:
  /// The stream was committed this far at this time, which made the next segment whole.
  struct Timed {
    Position committed;
    Time since;
  };

  /// Drops all that was read, and reads again from `next_`. If early corrections are in doubt, only the
  /// consumer knows where to go on, and it is told to ask again.
  void rewind();
  void feed();
  void close_decoder();
  /// Only what is committed can be held against the stream.
  void on_fault(wire::Declined declined);
  void send_passed();
  void send(CommitGate::Passed passed);
  /// Sends as much of `unsent_` as there is room for.
  void send_pieces();
  void tell_saved();
  void time_segment();
  void watch();
  void decline(wire::Declined declined);
  const Windowing& windowing() const { return model_->model.windowing(); }

  const Parts& parts_;
  Channel& channel_;
  std::vector<StreamId>& watched_;
  const std::shared_ptr<HeldStream> stream_;
  const std::shared_ptr<const ReadyModel> model_;
  const uint32_t number_;
  const std::optional<GridShape> grid_;
  const bool takes_pieces_;
  const bool takes_early_;
  /// The consumer's client has written the log this far, and so will be the first to know of its commit.
  roundlog::Index early_until_ = 0;
  Position next_;        ///< Of the next corrections.
  roundlog::Mark read_;  ///< As the consumer has it, if none was early.
  int64_t credit_;
  std::optional<ReadCheck> check_;
  roundlog::ReadPoint read_point_{.reads_ahead = true};
  CommitGate gate_;
  std::shared_ptr<BatchModels> batch_models_;  ///< Only for a program.
  std::optional<wire::Corrections> unsent_;    ///< With the edges that are left. All else waits for it.
  /// Opened only when the first segment is whole, so that a hedge that is soon cancelled costs nothing.
  std::unique_ptr<StreamDecoder> decoder_;
  std::optional<Timed> timed_;
  std::pair<Position, Time> moved_;  ///< `next_` as `report_backlog` last saw it, and since when it has.
  bool told_closed_ = false;
  bool ended_ = false;
  bool is_watched_ = false;  ///< Invariant: it is, if `ended_` or `timed_`.
};

}  // namespace seamgrid
