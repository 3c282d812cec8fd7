#pragma once

#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>
#include <thread>
#include <unordered_map>

#include "client/consumer_set.h"
#include "client/questions.h"
#include "client/stream_end.h"
#include "client/user_window.h"
#include "protocol/node_link.h"
#include "protocol/pacer.h"
#include "system/asio_loop.h"

namespace seamgrid {

/// A client's thread, and its one connection to each node. It hands each message to the stream it is for.
class Hub {
 public:
  explicit Hub(const ClusterFile& cluster);
  ~Hub();

  // For any thread.

  SendQueue& queue() { return queue_; }
  Questions& questions() { return questions_; }
  /// Runs `task` on the client's thread, and waits for it.
  void run(const std::function<void()>& task);

  // For the client's thread.

  void add(StreamEnd& stream);
  void remove(StreamEnd& stream);
  std::shared_ptr<UserWindow> window_of(const std::string& user);
  ConsumerSet& consumers() { return consumers_; }

 private:
  void set_members(const std::vector<Member>& members);
  void receive(NodeId from, wire::FromNode& message);
  void on_reply(NodeId replica, const roundlog::Reply& reply, Time now);
  void on_lost(NodeId node);
  /// Returns how many nodes it wrote to.
  size_t send_queued();
  /// Sends the last commit points and releases, which save the nodes some waiting.
  void linger();
  void tick();
  void review_health(Time now);
  /// Tells `queue_` and `questions_` how the nodes stand, and fails the streams if the cluster has rejected
  /// this client.
  void publish_nodes(Time now);
  template <class Use>
  void for_stream(StreamId id, const Use& use);

  const std::string cluster_name_;
  const TlsContext tls_;
  asio::io_context io_{1};
  TcpNetwork network_{io_, tls_};
  asio::steady_timer timer_{io_};
  Pace pace_;
  Pacer pacer_{io_, pace_, [this] { return send_queued(); }};
  SendQueue queue_;
  Health health_;
  Questions questions_;
  ConsumerSet consumers_{queue_, health_};
  std::map<NodeId, NodeLink> links_;
  std::unordered_multimap<StreamId, StreamEnd*> streams_;
  ClientWindow window_;
  std::map<std::string, std::shared_ptr<UserWindow>> windows_;
  Time next_slow_tick_;
  std::thread thread_;
};

}  // namespace seamgrid
