#pragma once

#include "node/model_search.h"
#include "node/ready_models.h"
#include "protocol/node_link.h"

namespace seamgrid {

/// A node's connections to the other nodes. The log's messages go one way, and are answered on the other
/// node's own.
class Peers {
 public:
  Peers(Loop& loop, Network& network, std::string cluster_name, NodeId self, TlsContext tls)
      : loop_(loop),
        network_(network),
        cluster_name_(std::move(cluster_name)),
        self_(self),
        tls_(std::move(tls)) {}

  void set_members(const std::map<NodeId, Member>& members);
  /// Drops the message if the node is unreachable or far behind.
  void send(NodeId node, const roundlog::PeerMessage& message);
  /// The same for a client's request, which the node takes as if this one were the client. Its replies about
  /// the stream go to the latest `on_reply`, for the next few seconds.
  void relay(const wire::Relay& relay, std::function<void(const wire::Relayed&)> on_reply);
  void tick(Time now);

  /// Its connection has failed, or it is no member.
  bool is_down(NodeId node) const;
  /// The few nodes whose spare units this one may use.
  std::vector<LenderAddress> lenders() const;
  /// Fetches a stream's model from whichever node has it.
  ReadyModels::Source source_of_model(const StreamRecord& stream);

 private:
  struct Relaying {
    Time until;
    std::function<void(const wire::Relayed&)> on_reply;
  };

  bool is_lively(NodeId node) const;
  template <class Message>
  void send_unless_behind(NodeId node, const Message& message);
  void receive(NodeId from, wire::FromNode& message);

  Loop& loop_;
  Network& network_;
  const std::string cluster_name_;
  const NodeId self_;
  const TlsContext tls_;
  ModelSearch search_{loop_, network_, kBriefTimeout, [this](NodeId node) { return is_lively(node); }};
  std::map<NodeId, NodeLink> links_;
  std::map<StreamId, Relaying> relaying_;
};

}  // namespace seamgrid
