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
  NodeRequests(const ControlClient& client, bool keeps_links) : client_(client), keeps_links_(keeps_links) {}

  bool is_asking(NodeId node) const { return pending_.contains(node); }
  /// Does nothing if it `is_asking`.
  void ask(const Member& node, JobRequest request) {
    if (is_asking(node.id)) return;
    auto& kept = links_[node.id];
    pending_[node.id] = std::async(std::launch::async, [this, node, &kept, request = std::move(request)] {
      try {
        auto link = kept ? std::move(kept) : std::make_unique<ControlClient::Link>(client_, node);
        std::optional reply = link->template ask<Reply>(request, JobPolicy::kRequestTimeout);
        if (keeps_links_) kept = std::move(link);
        return reply;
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
  const bool keeps_links_;
  std::map<NodeId, std::unique_ptr<ControlClient::Link>> links_;  ///< Each belongs to its node's request.
  std::map<NodeId, std::future<std::optional<Reply>>> pending_;
};

}  // namespace seamgrid
