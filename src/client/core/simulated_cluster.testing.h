#pragma once

#include "client/core/client_core.h"
#include "runtime/simulated_loop.testing.h"

namespace seamgrid {

/// A `ClientCore` whose nodes the test plays, in simulated time. They answer `Hello` and `Ping`, and promise
/// and save what the log asks, unless `hears` says otherwise.
class SimulatedCluster final : public Network {
 public:
  struct Received {
    Time time;
    NodeId node;
    wire::ToNode message;
  };

  /// The nodes are numbered from 0.
  explicit SimulatedCluster(NodeId nodes, HomeCells home = {}, Duration delay = {});

  std::shared_ptr<Connection> connect(const Address& address) override;
  /// On the node's first connection that is open.
  void send(NodeId from, const wire::FromNode& message);
  /// A connection takes nothing more from its queue while its node is choked.
  void choke(NodeId node, bool choked);

  /// The nodes that have got a message of this type, in order.
  template <class Message>
  std::vector<NodeId> receivers_of() const {
    std::vector<NodeId> nodes;
    for (const Received& each : received) {
      if (std::holds_alternative<Message>(each.message)) nodes.push_back(each.node);
    }
    return nodes;
  }

  SimulatedLoop loop;
  std::function<bool(NodeId, const wire::ToNode&)> hears = [](NodeId, const wire::ToNode&) { return true; };
  std::map<NodeId, std::string>
      rejects;                     ///< These answer whatever they hear with `Rejected`, for this reason.
  std::vector<Received> received;  ///< Heard or not.
  size_t dials = 0;
  Duration delay;  ///< Of all that the nodes send.

 private:
  class Wire;

  void on_message(Wire& wire, const wire::ToNode& message);

  std::vector<Member> members_;
  std::vector<std::weak_ptr<Wire>> wires_;

 public:
  ClientCore core;
};

}  // namespace seamgrid
