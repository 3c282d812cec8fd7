#pragma once

#include <optional>
#include <set>

#include "catalog/spread.h"
#include "control/etcd/policy.h"

namespace seamgrid {

/// One of etcd's members, and the node that runs it.
struct RaftMember {
  uint64_t id = 0;
  std::optional<NodeId> node;  ///< Nothing if its machine has left the cluster.
  bool learner = false;
  auto operator<=>(const RaftMember&) const = default;
};

/// The result of reading all that this node's etcd holds, since it last started.
enum class StoreCheck : uint8_t { kPending, kSound, kDamaged };

/// All that one node has just found out.
struct Observation {
  Time now;
  /// The cluster's. Without a quorum, also any that the cluster file names and this disk never knew.
  std::set<NodeId> nodes;
  /// The nodes of this cluster that answered, this one included. Silence says nothing.
  std::map<NodeId, EtcdReport> answers;
  /// etcd's membership, if a quorum stood behind it whose catalog has all that this node has seen.
  std::optional<std::vector<RaftMember>> membership;
  /// This node's etcd data is older than what it once held, or from before a recovery.
  bool data_is_old = false;
  StoreCheck store = StoreCheck::kPending;
  std::set<NodeId> strangers;  ///< Those of `nodes` that this disk never knew.
  Topology topology;
  bool awaits_newcomer =
      false;  ///< One of `nodes` is silent, and as far as anyone knows has only been registered.
  size_t most_voters = kUsualVoters;
  std::set<NodeId> draining;  ///< Those of `nodes` that are yet to be admitted, or may be about to leave.
  /// This node exchanges no stamps with these. Its neighbours speak for them.
  std::set<NodeId> spoken_for;
  bool needs_more_voters = false;  ///< The members call for more than `most_voters`, which is about to rise.
};

/// The order in which nodes see to etcd's membership: the candidates, and then the rest by id.
std::vector<NodeId> in_turn(std::vector<NodeId> nodes, const Topology& topology);
/// The voter whose place this node should take, since fewer would then be drained, and so liable to be
/// switched off, or else they would be less crowded.
std::optional<RaftMember> voter_displaced_by(NodeId node, const std::vector<RaftMember>& membership,
                                             const Topology& topology, const std::set<NodeId>& draining);

struct MembershipAction {
  enum class Kind : uint8_t {
    kNone,     ///< All is as it should be.
    kWait,     ///< Look again soon.
    kFail,     ///< The same, but waiting alone won't help.
    kFound,    ///< Start a new etcd cluster of one.
    kResume,   ///< Start etcd from its data, to make a quorum.
    kRestart,  ///< Have the quorum commit a write, and then start etcd from its data.
    kStop,     ///< Stop etcd, and keep its data.
    kRemove,   ///< Remove `member`.
    kWipe,     ///< Discard the data, which belongs to no member.
    kJoin,     ///< Add a learner, and start an empty etcd as it.
    kPromote,  ///< Make `member`, our own, a voter.
  };
  Kind kind = Kind::kNone;
  uint64_t member = 0;
  /// For `kWait` and `kFail`: for an operator to read. Empty for a wait that is part of a normal start.
  std::string reason;
  uint64_t displaced =
      0;  ///< For `kPromote`: a voter to remove first, since there are never more than wanted.
  bool operator==(const MembershipAction&) const = default;
};

/// Decides what a node does about its etcd member. It does no input or output.
///
/// Raft assumes that a member's disk never goes back, and a node can't tell that its own has. So etcd starts
/// from its data only after a majority of the nodes have compared the disk with what they remember of it.
/// A disk that is suspect needs a quorum of the others, or else all nodes: see `ResumesWith`.
/// Data that is old or damaged is replaced: the node removes its member, and joins as a learner. That needs a
/// quorum of the others, and without one the node waits, with its data untouched.
class MembershipRules : public MembershipPolicy {
 public:
  explicit MembershipRules(NodeId self) : self_(self) {}

  MembershipAction decide(const Observation& seen);
  /// For a look that found every voter serving, and so needed no decision.
  void reset();
  /// See `EtcdReport::missed_voters`.
  std::vector<NodeId> missed_voters() const;

 private:
  MembershipAction without_quorum(const Observation& seen);
  MembershipAction as_stopped_member(const Observation& seen, const RaftMember& own) const;
  MembershipAction as_voter(const Observation& seen, const RaftMember& own) const;
  MembershipAction as_learner(const Observation& seen, const RaftMember& own);
  MembershipAction as_spare(const Observation& seen);
  bool is_abandoned(const Observation& seen, const RaftMember& member) const;
  bool should_spread(const Observation& seen) const;
  bool among_freshest(const Observation& seen) const;
  void track_members(const Observation& seen);
  Duration idle_for(const Observation& seen, const RaftMember& member) const;

  NodeId self_;
  /// Since when a majority have said that they lost their quorum.
  std::optional<Time> all_lost_since_;
  /// For each member that isn't serving, since when it hasn't, while there was a quorum throughout. A
  /// promotion or a start of our own etcd starts the count again.
  std::map<RaftMember, Time> idle_since_;
  bool was_running_ = false;
  /// Since when each start of our own etcd has failed.
  std::optional<Time> failing_since_;
  /// How many members this node has lost after they had long been idle, since it last served.
  uint32_t idle_memberships_ = 0;
  /// Since when a voter has been wanted, and no learner on the way.
  std::optional<Time> short_since_;
  /// The member that we chose to remove while our present etcd was starting.
  std::optional<uint64_t> blocked_by_;
  /// Since when this node could have made the voters less crowded, and has been looking throughout.
  std::optional<Time> could_spread_since_;
  Time last_look_;
  uint32_t spreadings_ = 0;  ///< That this run of the node has begun.
};

}  // namespace seamgrid
