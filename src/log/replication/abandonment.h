#pragma once

#include "log/replication/peers.h"

namespace seamgrid::roundlog {

/// Finds out whether a stream's clients have gone. A node that hears none may be the one that is cut off, so
/// a quorum must have just said that each hears nothing, and no replica otherwise.
class Abandonment {
 public:
  Abandonment(const ServiceOptions& options, Host& host, Peers& peers)
      : self_(options.self), host_(host), peers_(peers), last_nonce_(~options.run) {}

  /// Whether the answers to the last call say so. It asks again.
  bool check(const Replica& replica);
  void on_response(NodeId from, const RecoveryResponse& response);
  void forget(StreamId stream) { polls_.erase(stream); }

 private:
  struct Poll {
    uint64_t nonce = 0;
    Time asked;
    std::vector<NodeId> unused_at;
    bool is_used = false;
  };

  const NodeId self_;
  Host& host_;
  Peers& peers_;
  uint64_t last_nonce_;
  std::map<StreamId, Poll> polls_;
};

}  // namespace seamgrid::roundlog
