#pragma once

// An *envelope* is one frame with many appends, or many answers to appends. Nearly all of a busy link's
// messages are these. It has a directory of fixed-size lines, which takes no parsing, and then all the
// batches' bytes in a row. It means exactly what its messages would mean
// as frames of their own. docs/internals/protocol.md has the layout.

#include "protocol/frames.h"

namespace seamgrid::wire {

/// Programs from this version on read envelopes of appends. Only one who has sent such gets answers so.
constexpr ClusterVersion kEnvelopesFrom = ClusterVersion::k6;

bool is_envelope(ByteView frame);

/// Collects appends for one node. It only refers to their batches' bytes.
class AppendEnvelope {
 public:
  /// Nothing in an envelope is acknowledged before all of it has come. So only one append may pass this.
  static constexpr size_t kMostBytes = size_t{64} << 10;

  /// The request must be an append. If that doesn't fit, the envelope is first sealed into `out`.
  void add(const roundlog::Request& request, FrameQueue& out);
  /// Queues its frame, unless it is empty, and starts anew.
  void seal(FrameQueue& out);
  size_t size() const { return size_; }

 private:
  Bytes directory_;
  std::vector<Blob> payloads_;
  size_t size_ = 0;  ///< Of both.
};

/// Collects a node's answers for one client.
class AnswerEnvelope {
 public:
  /// Takes it only if it says no more than that the replica has saved an append.
  [[nodiscard]] bool add(const roundlog::Reply& reply);
  /// Queues its frame, unless it is empty, and starts anew.
  void seal(FrameQueue& out);
  size_t size() const { return directory_.size(); }

 private:
  Bytes directory_;
  std::vector<roundlog::Incarnations> incarnations_;  ///< Its lines name these. Most streams have the same.
};

// Each gives the messages of any frame, in order. The frame may come from anyone: they throw `Error` when
// they come to something malformed.

/// With the number of the frame's bytes that each stands for.
void read_frame_to_node(ByteView frame, const std::function<void(ToNode&& message, size_t bytes)>& take);
void read_frame_from_node(ByteView frame, const std::function<void(FromNode& message)>& take);

}  // namespace seamgrid::wire
