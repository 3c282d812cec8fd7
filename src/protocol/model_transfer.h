#pragma once

#include "protocol/messages.h"
#include "protocol/model_pieces.h"
#include "runtime/loop.h"
#include "runtime/network.h"

namespace seamgrid {

/// The `timeout` for a transfer of a model.
constexpr Duration kTransferTimeout = std::chrono::seconds(15);
/// The `silence` to start with, while another node may do instead.
constexpr Duration kBriefTimeout = std::chrono::milliseconds(500);

/// One `PutModel` or `GetModel`, on a connection of its own so that the model holds up no rounds. It cuts or
/// joins the model's pieces. Destroying it ends the transfer.
class ModelTransfer {
 public:
  struct Options {
    Address address;
    wire::Hello hello;
    Duration timeout = kTransferTimeout;  ///< For each step of progress, so a slow link isn't a failure.
    Duration silence = kBriefTimeout;     ///< A node that says nothing for this long is given up.
  };
  /// A failure or a timeout gives `kUnavailable`. It may destroy the transfer.
  using Done = std::function<void(wire::Response)>;

  ModelTransfer(Loop& loop, Network& network, const Options& options, wire::Request::Body request, Done done);
  ModelTransfer(const ModelTransfer&) = delete;
  ModelTransfer& operator=(const ModelTransfer&) = delete;

 private:
  void on_frame(ByteView frame);
  void note_progress(Time now);
  void ping();
  void fail(const std::string& reason);
  void finish(wire::Response response);

  Loop& loop_;
  const Duration timeout_;
  const Duration silence_;
  Time deadline_;
  uint64_t received_at_step_ = 0;  ///< When the last step of a download was counted.
  uint64_t received_ = 0;          ///< When `heard_` was set.
  Time heard_;
  Done done_;
  wire::ModelPieces pieces_;
  std::unique_ptr<Timer> timer_;
  std::shared_ptr<Connection> connection_;
};

}  // namespace seamgrid
