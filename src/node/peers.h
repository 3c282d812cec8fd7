#pragma once

#include "node/model_search.h"
#include "node/ready_models.h"
#include "node/repeat_limit.h"
#include "node/tail_limit.h"
#include "protocol/node_link.h"
#include "runtime/failure_detector.h"

namespace seamgrid {

/// A node's connections to those to which it sends something: its neighbours, and the replicas of its
/// streams. The log's messages go one way, and are answered on the other node's own.
class Peers {
 public:
  using Detector = std::function<const FailureDetector&()>;

  /// On a link from another node, which only needs to know that the connection works.
  static constexpr Duration kSignOfLifeEvery = std::chrono::seconds(1);

  Peers(Loop& loop, Network& network, std::string cluster_name, NodeId self, TlsContext tls,
        Detector detector)
      : loop_(loop),
        network_(network),
        cluster_name_(std::move(cluster_name)),
        self_(self),
        tls_(std::move(tls)),
        detector_(std::move(detector)) {}

  void set_members(const std::map<NodeId, Member>& members);
  /// Drops the message if the node is unreachable or far behind.
  void send(NodeId node, const roundlog::PeerMessage& message);
  /// The same for a client's request, which the node takes as if this one were the client. Its replies about
  /// the stream go to the latest `on_reply`, for the next few seconds.
  void relay(const wire::Relay& relay, std::function<void(const wire::Relayed&)> on_reply);
  /// Drops it if the link is busy, since it would come too late to be true.
  void send_backlog(NodeId node, const wire::Reading& backlog);
  void tick(Time now);

  /// It is absent, its connection has failed, or it is no member. Of a node without a link nothing is known.
  bool is_down(NodeId node) const;
  std::set<NodeId> down() const;
  /// That node has connected to this one. True if it had been absent.
  bool on_call_from(NodeId node);
  /// The few of its neighbours whose spare units this one may use.
  std::vector<LenderAddress> lenders(const std::vector<NodeId>& neighbours) const;
  /// Fetches a stream's model from whichever node has it.
  ReadyModels::Source source_of_model(const StreamRecord& stream) { return source_of(stream, {stream.id}); }
  /// The same for a model that a program's batches name. Its side stream may have gone.
  ReadyModels::Source source_of_named_model(const StreamRecord& program, const std::string& id,
                                            const StreamRecord* side);

 private:
  struct Link {
    Link(Network& network, const Address& address, const wire::Hello& hello, NodeLink::Handlers handlers)
        : link(network, address, hello, std::move(handlers)) {}

    NodeLink link;
    bool used = true;  ///< Since unused links were last dropped.
    TailLimit tails;
    RepeatLimit repeats;
  };
  struct Relaying {
    Time until;
    std::function<void(const wire::Relayed&)> on_reply;
  };

  ReadyModels::Source source_of(const StreamRecord& record, const wire::GetModel& request);
  bool may_be_lively(NodeId node) const;
  std::string own_address() const;
  template <class Message>
  void send_unless_behind(NodeId node, const Message& message);
  void receive(NodeId from, wire::FromNode& message);

  Loop& loop_;
  Network& network_;
  const std::string cluster_name_;
  const NodeId self_;
  const TlsContext tls_;
  const Detector detector_;
  ModelSearch search_{loop_, network_, kBriefTimeout, [this](NodeId node) { return may_be_lively(node); }};
  std::map<NodeId, Member> members_;
  std::map<NodeId, Link> links_;
  Time next_dropping_;
  std::map<StreamId, Relaying> relaying_;
};

}  // namespace seamgrid
