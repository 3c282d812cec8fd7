#pragma once

#include <map>
#include <set>

#include "client/core/cluster_view.h"
#include "client/core/pending.h"
#include "client/core/send_queue.h"

namespace seamgrid {

/// Which two cells a client keeps to. Its loops should agree.
struct HomeCells {
  size_t cell_size = 0;  ///< The cluster file's `replicas`.
  uint64_t seed = 0;
};

/// A client's connections: one to each node of its two home cells, and to any other for as long as it sends
/// something there. It follows the cluster's members.
class Links {
 public:
  struct Handlers {
    std::function<void(NodeId from, wire::FromNode& message, Time now)> on_message;
    std::function<void(NodeId)> on_lost;
    std::function<void(Time now)> on_view_changed;
    /// Something waits for `flush`.
    std::function<void()> on_queued;
  };

  /// `hello` is for all nodes, whatever its `to`.
  Links(Loop& loop, Network& network, const std::vector<Member>& members, wire::Hello hello, HomeCells home,
        Handlers handlers);

  /// What can't be sent for want of a connection is dropped.
  template <class Message>
  void send(NodeId id, const Message& message, SendQueue::Priority priority = SendQueue::Priority::kUrgent) {
    // The log sends its own messages again.
    constexpr bool kMayBeDropped =
        std::is_same_v<Message, roundlog::Request> || std::is_same_v<Message, wire::Relay>;
    Node* const node = use(id);
    if (node == nullptr || (kMayBeDropped && !node->takes_log())) return;
    node->outbox.push(message, priority);
    if constexpr (std::is_same_v<Message, wire::Subscribe>)
      node->rests_until = {};  // A hedge is late already.
    handlers_.on_queued();
  }
  /// The same, but through another node if the stream can't do without a slow link.
  void send_soonest(NodeId node, const roundlog::Request& request, const roundlog::Placement& placement,
                    SendQueue::Priority priority);
  /// Makes or keeps a link, as sending does.
  void keep(NodeId node) { use(node); }
  void keep_all();
  /// Writes to the links that aren't resting. Returns when to call it again for the others.
  ///
  /// A packet costs far more than its bytes. So a link rests after a write, for its last ping's round trip or
  /// `longest_rest`, and many streams share the next packet. A network or a node that chokes then gets fewer.
  /// The link to a generator's own node has no packets, and no rest.
  std::optional<Time> flush(Time now, Duration longest_rest);
  /// Whether all that is meant for usable nodes has been handed to the system.
  bool all_sent() const;

  /// Moves a model to or from a node that has answered.
  Pending transfer(NodeId node, wire::Request::Body request, const Timeout& timeout,
                   ModelTransfer::Done done);

  /// Pings and redials. The more often it is called, the sooner a pause is noticed.
  void tick(Time now);

  /// It is called with each list of members that a node gives, changed or not.
  void watch_members(std::function<void(const std::vector<Member>&)> on_members) {
    on_members_ = std::move(on_members);
  }

  ClusterView& view() { return view_; }
  /// As `NodeLink::round_trip`.
  Duration round_trip(NodeId node) const;
  /// The prompt nodes, or if there are none the connected ones, in order of id.
  std::vector<NodeId> usable() const;
  /// Those of them that can serve the catalog. If none can, it gives all, and greets the rest of the cluster.
  std::vector<NodeId> usable_for_catalog();
  /// Those with a link whose last connection hasn't failed.
  std::vector<NodeId> reachable() const;
  /// For the node that places a new stream.
  std::vector<NearNode> near(Time now) const;
  /// What is wrong with each node that isn't prompt, for a message.
  std::string troubles() const;

  /// Why the cluster won't serve this client, if no node does and most have long refused to. Fewer may be
  /// cut off, with an old catalog.
  std::optional<std::string> rejection() const;

 private:
  struct Node {
    Node(Network& network, const Address& address, const wire::Hello& hello, NodeLink::Handlers handlers)
        : link(network, address, hello, std::move(handlers)) {}

    size_t unsent() const { return outbox.size() + link.queued_bytes(); }

    bool takes_log() const { return unsent() < wire::kMaxQueuedLogBytes; }

    SendQueue outbox;
    NodeLink link;
    std::optional<wire::Welcome> welcome;  ///< The last on its present connection.
    Time welcomed;
    Time rests_until;
    bool used = false;  ///< Since the last tick.
    Time last_used;     ///< As of the last tick.
  };

  /// Null if it is no member.
  Node* use(NodeId id);
  bool is_down(NodeId id, Time now) const;
  /// The cluster's. A node of an older program has gone back, and can't read the catalog.
  ClusterVersion possible_version() const;
  wire::Hello hello_to(NodeId node) const;
  void set_members(const std::vector<Member>& members);
  /// Among the nodes that are still connected. One that hangs up may have left the cluster, with an old list.
  void follow_latest_welcome();
  /// Also brings `last_used` up to date.
  void drop_unused(Time now);
  void ping_if_due(NodeId id, Node& node, Time now);
  void receive(NodeId from, wire::FromNode& message);
  void on_lost(NodeId node);
  void review(Time now);

  Loop& loop_;
  Network& network_;
  const wire::Hello hello_;
  const HomeCells home_cells_;
  const Handlers handlers_;
  std::function<void(const std::vector<Member>&)> on_members_;
  ClusterView view_{loop_.random()};
  std::map<NodeId, Member> members_;
  std::set<NodeId> home_;
  std::map<NodeId, Node> nodes_;
  bool was_welcomed_ = false;
  bool has_lost_link_ = false;  ///< Since the last tick.
  /// Of all nodes that ever had a link, since one may leave as it answers.
  std::map<NodeId, Address> addresses_;
};

}  // namespace seamgrid
