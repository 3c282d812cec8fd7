#pragma once

#include "node/ready_models.h"
#include "protocol/node_link.h"

namespace seamgrid {

/// A node's connections to the other nodes. Each carries messages one way: the answers come on the other
/// node's own.
class Peers {
 public:
  Peers(asio::io_context& io, std::string cluster_name, NodeId self, TlsContext tls)
      : io_(io), cluster_name_(std::move(cluster_name)), self_(self), tls_(std::move(tls)) {}

  void set_members(const std::map<NodeId, Member>& members);
  /// Drops the message if the node is unreachable or far behind.
  void send(NodeId node, const roundlog::PeerMessage& message);
  void tick(Time now);

  /// The few nodes whose spare units this one may use.
  std::vector<LenderAddress> lenders() const;
  /// Fetches a stream's model from whichever node has it.
  ReadyModels::Source source_of_model(const StreamRecord& stream) const;

 private:
  asio::io_context& io_;
  const std::string cluster_name_;
  const NodeId self_;
  const TlsContext tls_;
  std::map<NodeId, NodeLink> links_;
};

}  // namespace seamgrid
