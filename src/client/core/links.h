#pragma once

#include <map>

#include "client/core/health.h"
#include "client/core/pending.h"
#include "client/core/send_queue.h"

namespace seamgrid {

/// A client's one connection to each node, and what it believes of the nodes. It follows the cluster's
/// members.
class Links {
 public:
  struct Handlers {
    std::function<void(NodeId from, wire::FromNode& message, Time now)> on_message;
    std::function<void(NodeId)> on_lost;
    std::function<void(Time now)> on_health_changed;
    /// Something waits for `flush`.
    std::function<void()> on_queued;
  };

  /// `hello` is for all nodes, whatever its `to`.
  Links(Loop& loop, Network& network, const std::vector<Member>& members, wire::Hello hello,
        Handlers handlers);

  /// What can't be sent for want of a connection is dropped.
  template <class Message>
  void send(NodeId node, const Message& message,
            SendQueue::Priority priority = SendQueue::Priority::kUrgent) {
    // The log sends its own messages again.
    constexpr bool kMayBeDropped =
        std::is_same_v<Message, roundlog::Request> || std::is_same_v<Message, wire::Relay>;
    const auto found = nodes_.find(node);
    if (found == nodes_.end() || (kMayBeDropped && found->second.unsent() >= wire::kMaxQueuedLogBytes))
      return;
    found->second.outbox.push(message, priority);
    handlers_.on_queued();
  }
  /// The same, but through another node if the stream needs a detour.
  void send_soonest(NodeId node, const roundlog::Request& request, const roundlog::Placement& placement,
                    SendQueue::Priority priority);
  void flush();
  /// Whether all that is meant for usable nodes has been handed to the system.
  bool all_sent() const;

  /// Moves a model to or from a node that has answered.
  Pending transfer(NodeId node, wire::Request::Body request, const Timeout& timeout,
                   ModelTransfer::Done done);

  /// Pings and redials. The more often it is called, the sooner a pause is noticed.
  void tick(Time now);

  Health& health() { return health_; }
  /// In order of id.
  std::vector<NodeId> usable() const;
  /// Those whose last connection hasn't failed.
  std::vector<NodeId> reachable() const;
  /// What is wrong with each node that isn't usable, for a message.
  std::string troubles() const;

  struct Rejection {
    std::string reason;
    bool by_majority = false;
  };
  /// Why the cluster won't serve this client, if no node does and some have long refused to.
  std::optional<Rejection> rejection(Time now) const;

 private:
  struct Node {
    Node(Network& network, const Address& address, const wire::Hello& hello, NodeLink::Handlers handlers)
        : link(network, address, hello, std::move(handlers)) {}

    size_t unsent() const { return outbox.size() + link.queued_bytes(); }

    SendQueue outbox;
    NodeLink link;
  };

  wire::Hello hello_to(NodeId node) const;
  void set_members(const std::vector<Member>& members);
  void receive(NodeId from, wire::FromNode& message);
  void on_lost(NodeId node);
  void review_health(Time now);

  Loop& loop_;
  Network& network_;
  const wire::Hello hello_;
  const Handlers handlers_;
  Health health_;
  Detours detours_;
  std::map<NodeId, Node> nodes_;
  std::map<NodeId, Address>
      addresses_;  ///< Of all nodes that ever had a link, since one may leave as it answers.
};

}  // namespace seamgrid
