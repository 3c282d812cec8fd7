#pragma once

// What an operator may ask of the catalog. Variants and structs may only grow at their ends.

#include <optional>
#include <variant>

#include "catalog/catalog.h"

namespace seamgrid {

// A node that is paused may carry out a change long after another has, and after later commands. So a change
// to a user or a machine names the revision that its sender has just read, as `as_of`. If another such change
// has come since, it is refused with this, and a sender who still waits asks again.
constexpr const char* kOvertaken = "another command has come meanwhile";

/// Gives a user a new certificate, which ends the last one's validity.
struct AddUser {
  std::string name;
  std::string key_id;
  /// The key that the user had when this was asked. A node that wakes late then undoes no later change.
  std::optional<std::string> replaces;
  uint64_t as_of = kAnyRevision;
  SG_FIELDS(name, key_id, replaces, as_of)
};
struct LimitUser {
  std::string name;
  std::optional<uint64_t> undecoded_bytes;
  std::optional<uint64_t> unread_bytes;
  std::optional<uint32_t> streams;
  std::optional<uint64_t> model_bytes;
  std::optional<uint32_t> weight;
  std::optional<double> cores;
  uint64_t as_of = kAnyRevision;
  uint64_t time_ms = 0;  ///< The node that is asked fills it in, so it isn't sent.
  SG_FIELDS(name, undecoded_bytes, unread_bytes, streams, model_bytes, weight, cores, as_of)
};
struct RevokeUser {
  std::string name;
  uint64_t as_of = kAnyRevision;
  SG_FIELDS(name, as_of)
};
struct DeleteStreams {
  std::map<StreamId, uint64_t> acknowledged;  ///< The streams, each with its count of rounds.
  SG_FIELDS(acknowledged)
};
/// Makes a machine a member that holds no streams yet.
struct RegisterNode {
  Member member;
  uint64_t as_of = kAnyRevision;
  SG_FIELDS(member, as_of)
};
/// Lets a member hold streams: those of the node that it replaces, or else all if every node holds all.
struct AdmitNode {
  NodeId id = 0;
  std::optional<NodeId> replaces;
  uint64_t as_of = kAnyRevision;
  bool is_repeat = false;  ///< As in `DrainNode`.
  SG_FIELDS(id, replaces, as_of, is_repeat)
};
struct DrainNode {
  NodeId id = 0;
  uint64_t as_of = kAnyRevision;
  /// Its command has been confirmed, and only carries on. It overtakes no other, which might never get a
  /// turn.
  bool is_repeat = false;
  SG_FIELDS(id, as_of, is_repeat)
};
struct RemoveNode {
  NodeId id = 0;
  /// The serial number of its certificate, which is revoked if it has left already.
  std::string certificate;
  uint64_t as_of = kAnyRevision;
  SG_FIELDS(id, certificate, as_of)
};
/// Queues a run, in a new job or after the others of one that exists.
struct AddRun {
  std::string name;
  bool extends = false;
  JobRun run;
  /// A new job isn't added if one of its id may have been deleted after this revision.
  uint64_t as_of = kAnyRevision;
  SG_FIELDS(name, extends, run, as_of)
};
struct CancelJob {
  uint32_t runs = 0;  ///< Those after so many are spared, unless it is 0.
  SG_FIELDS(runs)
};
struct DeleteJob {
  SG_FIELDS()
};
/// For nodes, like the next. It does nothing unless the run is the job's current one, and is short of `to`.
/// But an opening run that has no stream yet can go back to `kQueued`.
struct AdvanceRun {
  RunTag run = 0;
  RunState to = RunState::kOpening;
  int64_t start_ms = 0;
  JobFile result;
  std::string failure;
  std::optional<int64_t> ran_ms;  ///< At its end: how long ago its clocks started.
  std::optional<uint64_t> shots;  ///< In `result`.
  RunUsage usage;                 ///< At its end.
  /// If it is set, the run must be at `to` already. It now waits for this, or with "" for nothing.
  std::optional<std::string> waits_for;
  SG_FIELDS(run, to, start_ms, result, failure, ran_ms, shots, usage, waits_for)
};
/// It does nothing unless the run is opening.
struct CreateRunStreams {
  RunTag run = 0;
  std::vector<StreamRecord> streams;
  std::optional<RunRoom> room;  ///< As a generator has worked it out from the models.
  SG_FIELDS(run, streams, room)
};
/// Puts an empty stream in the place of each of these. It does nothing unless the run is running.
struct RenewRunStreams {
  RunTag run = 0;
  std::vector<StreamId> streams;
  SG_FIELDS(run, streams)
};
/// Tells the generators that a lead can't reach that it has a majority.
struct SignOfMajority {
  uint64_t number = 0;  ///< It does nothing unless the job has had fewer.
  SG_FIELDS(number)
};
/// The seven above are steps of this.
struct JobChange {
  std::string id;
  std::variant<AddRun, CancelJob, DeleteJob, AdvanceRun, CreateRunStreams, RenewRunStreams, SignOfMajority>
      step;
  // The node that is asked fills these in, so they aren't sent.
  Caller caller;
  int64_t time_ms = 0;
  SG_FIELDS(id, step)
};
/// Changes nothing, and so reads the present catalog.
struct NoChange {
  bool without_streams = false;  ///< The answer may leave them out.
  SG_FIELDS(without_streams)
};

/// Needs cluster version 3. Nodes then move the streams and voters that share a rack.
struct SetRacks {
  std::map<NodeId, std::string> racks;
  uint64_t as_of = kAnyRevision;
  SG_FIELDS(racks, as_of)
};

/// A node's own request, never an operator's: it starts to move a stream, if its placement is still this one.
struct ReplaceReplica {
  StreamId stream = 0;
  uint64_t placement = 0;
  NodeId leaving = 0;
  NodeId spare = 0;
  /// Otherwise the move must make the stream less crowded, so no such move is ever undone by another.
  bool is_dead = true;
  bool sheds = false;  ///< Or no more crowded, if its cell is short of machines.
  SG_FIELDS(stream, placement, leaving, spare, is_dead, sheds)
};

/// Each can be repeated without harm. It is answered with the catalog that results.
using CatalogChange = std::variant<NoChange, AddUser, LimitUser, RevokeUser, DeleteStreams, RegisterNode,
                                   AdmitNode, DrainNode, RemoveNode, JobChange, SetRacks>;

}  // namespace seamgrid
