#pragma once

#include "client/core/links.h"

namespace seamgrid {

/// Sends the cluster requests that any node can answer, and retries them through nodes' failures.
class Requests {
 public:
  struct Request {
    wire::Request::Body body;
    Timeout timeout;
    size_t affinity = 0;            ///< Chooses the first node to try,
    std::vector<NodeId> preferred;  ///< after these.
  };
  struct Response {
    NodeId from = 0;
    wire::Response answer;
  };

  /// `on_request` is called when one starts.
  Requests(Loop& loop, Links& links, std::function<void()> on_request)
      : loop_(loop), links_(links), on_request_(std::move(on_request)) {}

  /// Tries one node after another. The first answer counts, and is `kDone` or `kLacksModel`. A refusal gives
  /// `Error`, and the deadline `Unavailable`.
  Pending ask_any(Request request, Callback<Response> done);
  /// The answers that come by the deadline. It doesn't wait for nodes that are known to be down.
  Pending ask_all(const wire::Request::Body& body, Time deadline, Callback<std::vector<Response>> done);
  /// The same, of some nodes, until `enough` have answered.
  Pending ask_each(std::vector<NodeId> nodes, const wire::Request::Body& body, Time deadline,
                   Callback<std::vector<Response>> done, size_t enough = SIZE_MAX);

  /// The catalog's revision in the latest answer, or 0.
  uint64_t revision_heard() const { return revision_heard_; }
  bool empty() const { return waiting_.empty(); }

  void on_answer(NodeId from, wire::Response answer);
  /// Call it when the view of the nodes has changed.
  void review();

 private:
  class Waiter;
  class AnyNode;
  class AllNodes;

  Loop& loop_;
  Links& links_;
  const std::function<void()> on_request_;
  uint64_t revision_heard_ = 0;
  uint64_t last_number_ = 0;
  std::map<uint64_t, Waiter*> waiting_;
};

}  // namespace seamgrid
