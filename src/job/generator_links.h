#pragma once

#include <array>
#include <set>

#include "job/job_catalog.h"
#include "protocol/node_link.h"
#include "runtime/loop.h"

namespace seamgrid {

/// A generator's lasting links to other generators, and to its own node. Use it on its loop, on which it also
/// calls back, never from inside one of its own methods.
///
/// A link is a connection to a node's own port, made with this node's certificate. That node passes the mail
/// on to its generator, and says at once when that comes or goes. Mail arrives in order, or not at all. An
/// answer takes the other generator's own link.
class GeneratorLinks {
 public:
  struct Policy {
    using Ms = std::chrono::milliseconds;

    static constexpr Duration kTick = Ms(50);
    static constexpr Duration kPingAfter = Ms(1000);
    /// A link that no topic keeps goes once nothing has been sent on it for this long.
    static constexpr Duration kDropAfter = Ms(30'000);
    /// Mail is dropped while a link has this much waiting.
    static constexpr size_t kMostQueuedBytes = size_t{16} << 20;
    static_assert(kTick < kPingAfter && kPingAfter < kHangUpAfter && kHangUpAfter < kDropAfter);
  };

  /// Whose mail it is. Each has its own type of message. The numbers are part of the wire format.
  enum class Topic : uint8_t {
    kHost = wire::JobMail::kOfHost,
    kStreams,
    kClocks,
    kLead,
    kFollower,
    kStripes,
    kCount
  };

  struct Handlers {
    /// An `Error` from this, as from `unpack`, only drops that mail.
    std::function<void(NodeId from, ByteView mail)> on_mail;
    /// `is_up` has become true. Earlier mail may have been lost, and that generator may be a new one.
    std::function<void(NodeId)> on_up;
    /// It has become false: the generator or its node has ended, or the link has failed or long been silent.
    std::function<void(NodeId)> on_down;
  };

  /// It dials its own node at once. `on_news` gets what that pushes.
  GeneratorLinks(Loop& loop, Network& network, std::string cluster, Member self,
                 std::function<void(const NodeNews&)> on_news);

  void set_members(const std::map<NodeId, Member>& members) { members_ = members; }
  void listen(Topic topic, Handlers handlers) { topics_[size_t(topic)].handlers = std::move(handlers); }
  /// These links stay open, for as long as they are in the topic's last call.
  void keep(Topic topic, std::set<NodeId> nodes);

  /// The link is open, and that node has a generator. For this generator itself, the link to its node is.
  bool is_up(NodeId node) const;
  /// The same, and it dials a link that doesn't exist.
  bool reaches(NodeId node) { return dial(node) != nullptr && is_up(node); }
  /// False if it is dropped, since the link isn't up or is full. It dials a link that doesn't exist. Mail to
  /// this generator itself comes in a later turn, but that of `kHost` goes to its node.
  template <class Message>
  bool send(Topic topic, NodeId to, const Message& message) {
    return send_packed(topic, to, Blob(pack(message)));
  }
  bool send_packed(Topic topic, NodeId to, Blob mail);

 private:
  struct Link {
    std::optional<NodeLink> wire;
    bool is_up = false;
    Time used_at;
  };
  struct Listener {
    Handlers handlers;
    std::set<NodeId> kept;
  };

  /// Null unless it is a member.
  Link* dial(NodeId node);
  void receive(NodeId node, wire::FromNode& message);
  void deliver(uint8_t topic, NodeId from, const Blob& mail);
  void set_up(NodeId node, bool is_up);
  void tick();

  Loop& loop_;
  Network& network_;
  const std::string cluster_;
  const Member self_;
  const std::function<void(const NodeNews&)> on_news_;
  std::map<NodeId, Member> members_;
  std::array<Listener, size_t(Topic::kCount)> topics_;
  /// Invariant: it has the link to its own node. Only `tick` removes others.
  std::map<NodeId, Link> links_;
  const std::unique_ptr<Timer> timer_;
  const std::shared_ptr<int> alive_ = std::make_shared<int>();
};

}  // namespace seamgrid
