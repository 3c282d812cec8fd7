#pragma once

#include <functional>
#include <map>
#include <mutex>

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
    std::unique_lock lock(mutex_);
    const bool was_empty = filling_.frames.empty();
    wire::encode<wire::ToNode>(message, filling_.bytes);
    filling_.frames.push_back({node, filling_.bytes.size(), std::is_same_v<Message, roundlog::Request>});
    lock.unlock();
    if (was_empty) wake_();
  }

  /// Calls `use(node, frame, may_be_dropped)` for each message. For one thread only.
  template <class Use>
  void drain(const Use& use) {
    {
      const std::lock_guard lock(mutex_);
      std::swap(filling_, draining_);
    }
    size_t begin = 0;
    for (const Frame& frame : draining_.frames) {
      use(frame.node, ByteView(draining_.bytes).subspan(begin, frame.end - begin), frame.may_be_dropped);
      begin = frame.end;
    }
    draining_.frames.clear();
    draining_.bytes.clear();
  }

 private:
  struct Frame {
    NodeId node;
    size_t end;
    bool may_be_dropped;
  };
  struct Buffer {
    Bytes bytes;
    std::vector<Frame> frames;
  };

  const std::function<void()> wake_;
  std::mutex mutex_;  ///< Guards `filling_`.
  Buffer filling_;
  Buffer draining_;
};

}  // namespace seamgrid
