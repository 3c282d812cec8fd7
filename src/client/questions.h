#pragma once

#include <atomic>
#include <condition_variable>
#include <optional>

#include "base/clock.h"
#include "client/patience.h"
#include "client/send_queue.h"

namespace seamgrid {

/// Lets the user's threads ask the cluster questions, and wait for the answers through nodes' failures.
class Questions {
 public:
  struct Node {
    NodeId id = 0;
    Address address;
    bool usable = false;
    std::string trouble;
    bool operator==(const Node&) const = default;
  };
  struct Nodes {
    std::vector<Node> all;
    std::string rejection;  ///< Why the cluster won't serve this client, if it won't.
    bool operator==(const Nodes&) const = default;
  };
  struct Answered {
    NodeId by = 0;
    wire::Answer answer;
  };

  Questions(SendQueue& queue, std::string cluster_name, TlsContext tls)
      : queue_(queue), cluster_name_(std::move(cluster_name)), tls_(std::move(tls)) {}

  /// Asks one node after another, starting from one chosen by `affinity`, but any `preferred` ones before
  /// that. The first answer counts, and is `kDone` or `kLacksModel`. Throws `Error` on a refusal, and at the
  /// deadline.
  Answered ask_any(const wire::Question::Body& question, size_t affinity, const Patience& patience,
                   std::vector<NodeId> preferred = {});
  /// The answers that come by the deadline. It doesn't wait for nodes that are known to be down.
  std::vector<Answered> ask_all(const wire::Question::Body& question, Time deadline);
  /// On a connection of its own. Throws `Error` on a refusal.
  wire::Answer ask_apart(NodeId node, wire::Question::Body question, const Patience& patience);
  /// The catalog's revision in the latest answer, or 0.
  uint64_t revision_heard() const { return revision_heard_; }
  /// What is wrong with each node that isn't usable, for a message.
  std::string troubles() const;

  // For the client's thread.

  void set_nodes(Nodes nodes);
  void on_answer(NodeId from, wire::Answer answer);

 private:
  /// A question's place in `waiting_`. Make and destroy it with the lock held.
  struct Waiter {
    explicit Waiter(Questions& questions);
    ~Waiter();

    Questions& questions;
    const uint64_t number;
    std::vector<Answered> answers;
    std::condition_variable changed;
  };

  std::vector<NodeId> usable_nodes() const;
  std::string describe_troubles() const;

  SendQueue& queue_;
  const std::string cluster_name_;
  const TlsContext tls_;
  std::atomic<uint64_t> revision_heard_ = 0;
  mutable std::mutex mutex_;
  Nodes nodes_;
  uint64_t last_number_ = 0;
  std::map<uint64_t, Waiter*> waiting_;
};

}  // namespace seamgrid
