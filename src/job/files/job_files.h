#pragma once

#include <deque>
#include <mutex>
#include <set>

#include "control/control_client.h"

namespace seamgrid {

/// The pieces of jobs' files on a node's disk: a folder for each run, and in it a file for each piece, named
/// by its content. Every call blocks, and may come from any thread, the generator's too.
class JobFiles {
 public:
  explicit JobFiles(const Path& data_dir) : directory_(data_dir / "jobs") {}

  const Path& directory() const { return directory_; }
  Path folder_of(RunTag run) const;

  void save(RunTag run, ByteView piece) const;
  bool has(RunTag run, const std::string& id) const;
  /// Nothing if it is absent. A piece that can't be read, or is damaged, is set aside and so absent too.
  std::optional<Blob> load(RunTag run, const std::string& id) const;
  /// The same, but it only gives the size, and needs no memory.
  std::optional<uint64_t> check(RunTag run, const std::string& id) const;
  /// Gives the piece's file its name in that directory too, unless the file system can't.
  void link(RunTag run, const std::string& id, const Path& directory) const;
  /// Takes back a piece that was set aside, if it is sound after all.
  bool take_back(RunTag run, const std::string& id) const;
  /// The whole file. Throws `Unavailable` if a piece is absent.
  Blob load(RunTag run, const JobFile& file) const;
  /// Those that have a folder.
  std::vector<RunTag> runs() const;
  /// Removes all from an ended run's folder that its record doesn't need.
  void tidy(const JobRun& run) const;
  /// The disk's free bytes beyond its reserve.
  uint64_t room() const;

 private:
  void set_aside(RunTag run, const std::string& id) const;

  Path directory_;
};

/// Joins the pieces that `piece` gives for each id.
Blob join_pieces(const JobFile& file, const std::function<Blob(const std::string& id)>& piece);

/// Those of whom jobs need a majority: all but one machine that is being added, and has never served. Any
/// majority of them overlaps any of all members.
std::map<NodeId, Member> counting_members(std::map<NodeId, Member> members);

/// Whether these nodes may act for a majority that is away. What most of etcd's voters hold is as safe as the
/// record that names it. See journal/decisions/jobs-without-a-majority.md.
bool stand_in_for_a_majority(const std::set<NodeId>& nodes, const std::vector<NodeId>& voters);
std::map<NodeId, Member> voters_among(std::map<NodeId, Member> members, const std::vector<NodeId>& voters);
/// Asks the nodes. Returns the voters if those that answer `stand_in_for_a_majority`, and otherwise none.
std::vector<NodeId> find_standing_voters(const ControlClient& client, const std::map<NodeId, Member>& nodes);

/// A node's answer to `GetJobPiece`, where any other failure leaves that open.
constexpr const char* kLacksPiece = "it lacks that piece";

/// With `replicas`, a majority keeps each piece of a run's devices, and at least so many nodes. Others fetch
/// it only to load it. All nodes keep the other files.
constexpr size_t kDeviceKeepers = 9;
inline size_t device_keepers(const ClusterFile& cluster) {
  return cluster.replicas != 0 ? kDeviceKeepers : SIZE_MAX;
}
/// All members, with that piece's keepers first. Those are spread over the racks, and change little with the
/// members.
std::vector<NodeId> keepers_first(const std::map<NodeId, Member>& members, const std::string& id);

/// Asks its keepers and then the others, each in a random order. Throws `Unavailable` if none has it. Those
/// that say so are added to `lacking`.
Blob fetch_job_piece(const ControlClient& client, const std::map<NodeId, Member>& nodes, RunTag run,
                     const std::string& id, std::set<NodeId>* lacking = nullptr);

/// Writes a file to the cluster, a few pieces at a time. Each is saved on a majority of the nodes, its
/// keepers first. Once a record names it, the other keepers fetch it.
class JobFileUpload {
 public:
  /// `client` must outlive this. If `nodes_copy`, each large piece is sent once, and goes on from that node.
  JobFileUpload(const ControlClient& client, std::map<NodeId, Member> nodes, RunTag run,
                bool nodes_copy = false)
      : client_(client), nodes_(counting_members(std::move(nodes))), run_(run), nodes_copy_(nodes_copy) {}

  /// These three throw `Error` if too many nodes refuse, and `Unavailable` if too few answer.
  void append(ByteView bytes);
  /// As a piece of its own, whose number it returns.
  uint32_t append_piece(Blob piece);
  /// It may then be used for another file.
  JobFile finish();

 private:
  void end_piece();
  void send(Blob piece);
  void await_all_but(size_t pieces);
  /// Returns its id. Any thread may call it, and the next.
  std::string save(const Blob& piece);
  /// False if it had failed before.
  bool note_failure(NodeId node);

  const ControlClient& client_;
  const std::map<NodeId, Member> nodes_;
  const RunTag run_;
  const bool nodes_copy_;
  std::mutex mutex_;
  std::set<NodeId> failed_;  ///< They are tried last. `mutex_` guards it.
  bool has_surveyed_ = false;
  Bytes piece_;
  JobFile file_;
  std::deque<std::future<std::string>> sending_;  ///< The pieces that follow those of `file_`.
};

}  // namespace seamgrid
