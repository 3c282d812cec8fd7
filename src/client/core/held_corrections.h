#pragma once

#include "base/small_queue.h"
#include "log/writer.h"
#include "protocol/messages.h"

namespace seamgrid {

/// The corrections that have come for a consumer, until they may be delivered. See
/// journal/decisions/early-corrections.md.
///
/// Invariant: an early correction leaves only once this client's own writer has seen its very mark on a
/// majority. Equal marks mean equal entries, so its rounds are synced, and are not ones that a fence or a
/// seal has replaced.
class HeldCorrections {
 public:
  struct Arrival {
    NodeId from = 0;
    wire::Corrections corrections;
  };
  struct Source {
    NodeId node = 0;
    uint32_t subscription = 0;
    bool operator==(const Source&) const = default;
  };

  /// For a consumer that doesn't read. Its corrections then come long after their commits, and aren't early.
  static constexpr size_t kMostMarks = 4096;

  void on_committed(const roundlog::Writer::Committed& entry);
  bool is_committed(const roundlog::Mark& mark) const;

  /// It drops what the node's earlier subscriptions have sent.
  void push(NodeId from, wire::Corrections corrections);
  bool empty() const;
  /// The next of some subscription, if it may be delivered. No subscription waits for another.
  std::optional<Arrival> pop();
  /// A batch that ends at that round is delivered, which has cancelled the other nodes' subscriptions.
  void on_delivered(NodeId from, Round end);
  /// Once `pop` has no more: drops and names a subscription that waits for a mark in vain.
  std::optional<Source> drop_hopeless(const std::function<bool(const roundlog::Mark&)>& may_be_committed);

 private:
  struct Lane {
    Source source;
    SmallQueue<wire::Corrections, 1> waiting;  ///< Bounded by the subscription's credit.
  };

  std::vector<Lane> lanes_;  ///< At most one for a node.
  /// Those on which an undelivered correction may depend. Invariant: their indexes rise.
  SmallQueue<roundlog::Writer::Committed, 4> committed_;
};

}  // namespace seamgrid
