#pragma once

#include "control/control_client.h"
#include "job/policy.h"

namespace seamgrid {

/// Requests to many nodes, at most one to each at a time, so that a node that hangs holds up no other. For
/// one thread.
template <class Reply>
class NodeRequests {
 public:
  /// `client` must outlive this, which waits for the requests under way when it goes.
  explicit NodeRequests(const ControlClient& client) : client_(client) {}

  bool is_asking(NodeId node) const { return pending_.contains(node); }
  /// Does nothing if it `is_asking`.
  void ask(const Member& node, JobRequest request) {
    if (is_asking(node.id)) return;
    pending_[node.id] = std::async(std::launch::async, [this, node, request = std::move(request)] {
      try {
        return std::optional(client_.ask<Reply>(node, request, JobPolicy::kRequestTimeout));
      } catch (const Error&) {
        return std::optional<Reply>();
      }
    });
  }
  /// Those that have ended since the last call, with nothing for one that failed.
  std::map<NodeId, std::optional<Reply>> take_replies() {
    std::map<NodeId, std::optional<Reply>> replies;
    for (auto& [node, reply] : pending_) {
      if (is_ready(reply)) replies[node] = reply.get();
    }
    std::erase_if(pending_, [](const auto& entry) { return !entry.second.valid(); });
    return replies;
  }

 private:
  static bool is_ready(const auto& future) {
    return future.wait_for(Duration::zero()) == std::future_status::ready;
  }

  const ControlClient& client_;
  std::map<NodeId, std::future<std::optional<Reply>>> pending_;
};

}  // namespace seamgrid
