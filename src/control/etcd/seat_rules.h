#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/clock.h"
#include "control/cluster_file.h"
#include "control/cluster_version.h"

namespace seamgrid {

constexpr size_t kMaxVoters = 5;

constexpr size_t majority_of(size_t count) { return count / 2 + 1; }

/// What a node says of its own etcd when it is asked directly.
struct Standing {
  bool running = false;
  /// Its etcd has just answered with a quorum behind it.
  bool serving = false;
  /// It has seen no quorum since it started, or none for longer than an election takes.
  bool lost_quorum = false;
  bool has_data = false;
  /// etcd lately failed to start from that data.
  bool data_damaged = false;
  /// Of its copy of the catalog, which is as old as the rest of its disk.
  uint64_t revision = 0;
  ClusterVersion program = ClusterVersion::k1;
  SG_FIELDS(running, serving, lost_quorum, has_data, data_damaged, revision, program)
};

struct Seat {
  uint64_t id = 0;
  std::optional<NodeId> node;  ///< Nothing if its machine has left the cluster.
  bool learner = false;
  auto operator<=>(const Seat&) const = default;
};

/// All that one node has just found out.
struct Observation {
  Time now;
  std::set<NodeId> members;
  /// The members that answered, this node included. Silence says nothing.
  std::map<NodeId, Standing> answers;
  /// etcd's membership, if a quorum stood behind it.
  std::optional<std::vector<Seat>> seats;
};

struct SeatAction {
  enum class Kind : uint8_t {
    kNone,     ///< All is as it should be.
    kWait,     ///< Look again soon.
    kFound,    ///< Start a new etcd cluster of one.
    kResume,   ///< Start etcd from its data.
    kStop,     ///< Stop etcd, and keep its data.
    kRemove,   ///< Remove `seat`.
    kWipe,     ///< Discard the data, which belongs to no seat.
    kJoin,     ///< Add a learner's seat, and start an empty etcd in it.
    kPromote,  ///< Make `seat`, our own, a voter.
  };
  Kind kind = Kind::kNone;
  uint64_t seat = 0;
  bool operator==(const SeatAction&) const = default;
};

/// Decides what a node does about its etcd member. It does no input or output.
///
/// A member that votes with an old or empty disk can undo acknowledged writes, and a node can't tell that its
/// own disk is old. So an etcd that has stopped never starts from its data while the rest have a quorum: it
/// gives up its seat and comes back as a learner. Only when a majority say that they have no quorum do the
/// freshest of them resume.
class SeatRules {
 public:
  /// How long absent members get to arrive before a resumption, so that the freshest disks are among those
  /// used.
  static constexpr Duration kArrivalGrace = std::chrono::seconds(2);
  /// After this, the freshest having failed to make a quorum, every member with data resumes.
  static constexpr Duration kResumeAllAfter = std::chrono::seconds(10);
  /// How long a voter may go without serving, or a learner's node without answering, while there is a quorum.
  static constexpr Duration kStuckAfter = std::chrono::seconds(10);
  /// How long a learner may take to start before a voter that isn't serving is blamed.
  static constexpr Duration kBlockedAfter = std::chrono::seconds(4);
  /// How long any learner may hold the one place for learners.
  static constexpr Duration kLearnerLimit = std::chrono::seconds(60);
  /// How long a voter may be away before a spare node takes its seat.
  static constexpr Duration kAbandonedAfter = std::chrono::seconds(20);
  /// Nodes take turns at a vacancy, since etcd leaves the second of two changes at once unanswered.
  static constexpr Duration kJoinStagger = std::chrono::milliseconds(300);

  explicit SeatRules(NodeId self) : self_(self) {}

  SeatAction decide(const Observation& seen);

 private:
  SeatAction without_quorum(const Observation& seen);
  SeatAction in_seat(const Observation& seen, const Seat& own);
  SeatAction as_learner(const Observation& seen, const Seat& own);
  SeatAction without_seat(const Observation& seen) const;
  bool among_freshest(const Observation& seen) const;
  void track_seats(const Observation& seen);
  Duration idle_for(const Observation& seen, const Seat& seat) const;

  const NodeId self_;
  /// Since when a majority have said that they lost their quorum.
  std::optional<Time> all_lost_since_;
  /// For each seat that isn't serving, since when it hasn't, while there was a quorum throughout. A
  /// promotion starts the count again.
  std::map<Seat, Time> idle_since_;
  /// Since when a voter has been wanted, and no learner on the way.
  std::optional<Time> vacant_since_;
  /// The seat that we chose to remove while our present etcd was starting.
  std::optional<uint64_t> blocked_by_;
};

}  // namespace seamgrid
