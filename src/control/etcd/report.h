#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "catalog/cluster_version.h"
#include "control/cluster_file.h"

namespace seamgrid {

constexpr size_t majority_of(size_t count) { return count / 2 + 1; }

/// Whether the others are a quorum meanwhile, or never could be.
constexpr bool can_restart_a_voter(size_t serving, size_t voters) {
  return serving > majority_of(voters) || serving == voters;
}

/// Major and minor: 305 is 3.5. 0 is unknown.
using EtcdVersion = uint32_t;

/// What a node knows of its own disk's age. See "Restarts" in docs/internals/log.md.
struct DiskAge {
  bool known_old = false;
  std::vector<NodeId> compared_with;
  bool is_suspect = false;
  bool operator==(const DiskAge&) const = default;
};

/// Whom a node must hear before it starts etcd from its data, while there is no quorum to catch it up.
enum class ResumesWith : uint8_t {
  kMajority,
  kAll,        ///< The cluster file says so, and the node has yet to rejoin since it started.
  kAllIntact,  ///< Its disk is suspect. A peer that has lost its own data can't confirm it.
};

/// A place in etcd's log. Raft elects no member whose log ends before that of one who votes for it.
struct RaftPosition {
  uint64_t term = 0;
  uint64_t index = 0;
  SG_FIELDS(term, index)
  auto operator<=>(const RaftPosition&) const = default;
};

/// What a node says of its own etcd when it is asked. Version 1 of the program ends at `revision`.
struct EtcdReport {
  bool running = false;
  /// Its etcd has just answered with a quorum behind it, and its store has been checked.
  bool serving = false;
  /// It has seen no quorum since it started, or none for longer than an election takes.
  bool lost_quorum = false;
  bool has_data = false;
  /// The data is known to be old, or etcd lately failed to start from it.
  bool data_unusable = false;
  /// Of its copy of the catalog, like `identity` and `members`.
  uint64_t revision = 0;
  ClusterVersion program = ClusterVersion::k1;
  uint64_t identity = 0;
  std::map<NodeId, Member> members;
  /// The highest `Lineage::base` that it has heard of. Data from a lower one never votes again.
  uint64_t newest_base = 0;
  /// The peers that have told it, since it started, how far they saw its disk get. `data_unusable` allows for
  /// what they said.
  std::vector<NodeId> compared_with;
  EtcdVersion etcd_version = 0;
  /// How often in a row etcd has ended before it served.
  uint32_t failed_starts = 0;
  /// What it waits for, or what is wrong. Empty if all is well.
  std::string problem;
  /// The problem needs an operator.
  bool failing = false;
  /// Its copy of the catalog has changes that the quorum has lost.
  bool diverged = false;
  /// The nodes that had members of etcd when it last reached a quorum. Empty if it hasn't since it started.
  std::vector<NodeId> voters;
  /// Its disk is full or stuck.
  bool is_full = false;
  /// Random for each run of the node, and not 0. Two machines may have one id and one address.
  uint64_t instance = 0;
  /// The `instance` that it has just found at the address of `EtcdReportRequest::look_for`, or 0.
  uint64_t found_instance = 0;
  /// The `shut_out_names` of its copy of the catalog, and those that it has heard from others.
  std::vector<uint64_t> shut_out;
  /// The serial number of its certificate, if it has one.
  std::string certificate;
  /// The voters that weren't serving when it last looked.
  std::vector<NodeId> missed_voters;
  /// A machine's certificate was revoked while its etcd ran, and that has yet to serve again after a restart.
  bool awaits_restart = false;
  /// Of its copy of the catalog.
  uint64_t most_voters = kUsualVoters;
  /// Its cluster file sets no `replicas`.
  bool copies_to_all = false;
  /// No cluster may be founded with it, until it gets a `FoundCluster`.
  bool awaits_order = false;
  ResumesWith resumes_with = ResumesWith::kMajority;
  /// Only under `resume = "all"`. While the node has a quorum, this is past any other.
  std::optional<RaftPosition> log_end;
  bool is_learner = false;  ///< See `EtcdServer::is_surely_learner`.
  SG_FIELDS(running, serving, lost_quorum, has_data, data_unusable, revision, program, identity, members,
            newest_base, compared_with, etcd_version, failed_starts, problem, failing, diverged, voters,
            is_full, instance, found_instance, shut_out, certificate, missed_voters, awaits_restart,
            most_voters, copies_to_all, awaits_order, resumes_with, log_end, is_learner)

  bool is_blank() const { return !running && !has_data && revision == 0; }
};

}  // namespace seamgrid
