#pragma once

#include <functional>
#include <map>
#include <mutex>

#include "client/detours.h"
#include "protocol/frames.h"

namespace seamgrid {

/// Carries messages for the nodes from any thread to the client's own, in order. The streams' windows bound
/// what it holds.
class SendQueue {
 public:
  /// `wake` is called when a message arrives and no `drain` is yet called for.
  explicit SendQueue(std::function<void()> wake) : wake_(std::move(wake)) {}

  template <class Message>
  void send(NodeId node, const Message& message) {
    push(Lock(mutex_), node, message);
  }

  /// The same, but by a detour if the stream needs one.
  void send_soonest(NodeId node, const roundlog::Request& request, const roundlog::Placement& placement) {
    Lock lock(mutex_);
    const std::optional<NodeId> via = detours_.via(node, request.stream, placement);
    via ? push(std::move(lock), *via, wire::Relay{node, request}) : push(std::move(lock), node, request);
  }

  void set_detours(Detours detours) {
    const Lock lock(mutex_);
    detours_ = std::move(detours);
  }

  /// Calls `send(node, frames)` for each node that has messages. That must take the frames, and return how
  /// many bytes now wait on the node's connection. Returns the number of calls. For one thread only.
  template <class Send>
  size_t drain(const Send& send) {
    const Lock lock(mutex_);
    size_t calls = 0;
    for (auto& [node, lane] : lanes_) {
      if (!std::exchange(lane.wanted, false)) continue;
      lane.waiting_bytes = send(node, lane.frames);
      calls++;
    }
    awake_ = false;
    return calls;
  }

 private:
  using Lock = std::unique_lock<std::mutex>;
  struct Lane {
    FrameQueue frames;
    size_t waiting_bytes = 0;  ///< On the connection, as of the last drain.
    bool wanted = false;
  };

  template <class Message>
  void push(Lock lock, NodeId node, const Message& message) {
    // The log sends its own messages again.
    constexpr bool kMayBeDropped =
        std::is_same_v<Message, roundlog::Request> || std::is_same_v<Message, wire::Relay>;
    Lane& lane = lanes_[node];
    if (!kMayBeDropped || lane.waiting_bytes + lane.frames.size() < wire::kMaxQueuedLogBytes)
      wire::encode<wire::ToNode>(message, lane.frames);
    lane.wanted = true;
    const bool was_awake = std::exchange(awake_, true);
    lock.unlock();
    if (!was_awake) wake_();
  }

  const std::function<void()> wake_;
  std::mutex mutex_;  ///< Guards all below.
  Detours detours_;
  std::map<NodeId, Lane> lanes_;
  bool awake_ = false;
};

}  // namespace seamgrid
