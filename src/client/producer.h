#pragma once

#include <deque>

#include "client/client.h"
#include "client/hub.h"
#include "log/writer.h"

namespace seamgrid {

/// Gives the log's writer a lock, a clock and the client's connections.
class StreamProducer final : public Producer, public StreamEnd {
 public:
  StreamProducer(std::shared_ptr<Hub> hub, const StreamRecord& record, std::shared_ptr<const Model> model);
  ~StreamProducer() override;

  /// Waits until it has fenced earlier producers and found the stream's end. False on a timeout.
  bool wait_until_open(Duration timeout);

  Position next() const override;
  std::optional<Refusal> offer(const RoundBatch& batch) override;
  Round acknowledged() const override;
  Round refused() const override;
  bool flush(Duration timeout) override;
  std::optional<Position> seal(Duration timeout) override;
  std::optional<Position> close(Duration timeout) override;

 private:
  using State = roundlog::Writer::State;
  struct Unsaved {
    Round end;
    int64_t bytes;
  };

  roundlog::Session& session() override { return *writer_; }
  std::string_view role() const override { return "producer"; }
  void on_session_changed() override;
  void on_failed() override;
  void count_in_window(int64_t bytes);
  /// Throws `Error` if the nodes have sealed the shot.
  void check_not_interrupted() const;
  std::optional<Position> wait_until_sealed(Lock& lock, Duration timeout);

  const std::shared_ptr<Hub> hub_;
  const std::shared_ptr<const Model> model_;
  std::optional<roundlog::Writer> writer_;  ///< Made once its replies can reach it.
  std::shared_ptr<UserWindow> window_;
  std::deque<Unsaved> unsaved_;
  int64_t in_window_ = 0;  ///< The bytes of `unsaved_`, or 0 once the stream has failed.
};

}  // namespace seamgrid
