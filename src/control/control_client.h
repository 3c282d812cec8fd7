#pragma once

#include <future>

#include "base/pack.h"
#include "control/control_messages.h"
#include "control/http.h"

namespace seamgrid {

// A control request is a POST of a packed `ControlRequest`. A reply that isn't 200 is the reason, as text.
constexpr const char* kControlContentType = "application/x-seamgrid";
constexpr int kHttpRefused = 400;
constexpr int kHttpUnavailable = 503;

/// One node's answer, or why there is none.
template <class Reply>
struct Answer {
  std::optional<Reply> reply;
  std::string failure;
  bool refused = false;  ///< The node itself gave the reason.
};

/// Asks nodes on their control ports. Any number of threads may use it.
class ControlClient {
 public:
  /// A connection that stays open between requests, since one with TLS costs each end milliseconds. It holds
  /// one of the node's few threads, so keep it only to ask every second or so. For one thread at a time.
  class Link {
   public:
    Link(const ControlClient& client, const Member& node)
        : cluster_(client.cluster_),
          known_nodes_(client.known_nodes_),
          cluster_id_(client.cluster_id_),
          node_(node.id),
          http_({node.host, node.control_port}, client.tls_) {}

    /// As `ControlClient::ask`.
    template <class Reply, class Request>
    Reply ask(const Request& request, Duration timeout) {
      auto reply = unpack<Reply>(bytes_of(post({cluster_, request, known_nodes_, cluster_id_}, timeout)));
      if constexpr (std::is_same_v<Reply, EtcdReport>) check_release(reply);
      if constexpr (std::is_same_v<Reply, NodeStatus>) check_release(reply.etcd);
      return reply;
    }

   private:
    std::string post(const ControlRequest& request, Duration timeout);
    /// Every caller asks for a report or a status first. So a node that is too old counts as refusing it.
    static void check_release(const EtcdReport& report);

    std::string cluster_;
    uint32_t known_nodes_;
    uint64_t cluster_id_;
    NodeId node_;
    HttpClient http_;
  };

  ControlClient(const ClusterFile& cluster, TlsIdentity tls)
      : cluster_(cluster.name),
        known_nodes_(cluster.nodes.size()),
        cluster_id_(cluster.id.value_or(0)),
        tls_(std::move(tls)) {}

  /// Throws `Error` if the node refuses, and `Unavailable` if it is worth asking again or elsewhere.
  template <class Reply, class Request>
  Reply ask(const Member& node, const Request& request, Duration timeout) const {
    return Link(*this, node).ask<Reply>(request, timeout);
  }

  /// Asks them all at once.
  template <class Reply, class Request>
  std::map<NodeId, Answer<Reply>> ask_all(const std::map<NodeId, Member>& nodes, const Request& request,
                                          Duration timeout) const {
    std::map<NodeId, std::future<Reply>> pending;
    for (const auto& node : nodes) {
      pending[node.first] =
          std::async(std::launch::async, [&] { return ask<Reply>(node.second, request, timeout); });
    }
    std::map<NodeId, Answer<Reply>> answers;
    for (auto& [id, reply] : pending) {
      try {
        answers[id].reply = reply.get();
      } catch (const Error& error) {
        answers[id].failure = error.what();
        answers[id].refused = dynamic_cast<const Unavailable*>(&error) == nullptr;
      }
    }
    return answers;
  }

  /// The reports of those that answer within a second.
  std::map<NodeId, EtcdReport> survey(const std::map<NodeId, Member>& nodes) const;

  /// Tries the nodes in turn until one has made the change. Returns the catalog that results.
  Catalog change(const std::map<NodeId, Member>& nodes, const CatalogChange& change) const;

 private:
  std::string cluster_;
  uint32_t known_nodes_;
  uint64_t cluster_id_;
  TlsIdentity tls_;
};

}  // namespace seamgrid
