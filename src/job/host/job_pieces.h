#pragma once

#include "base/guarded.h"
#include "job/files/job_files.h"
#include "job/job_catalog.h"

namespace seamgrid {

/// Sees to it that a node has a sound copy of every piece that it keeps or its generator wants, and says what
/// it lacks. One thread calls `step`, and any may call the others.
class JobPieces {
 public:
  /// `files` and `peers` must outlive this. `down` gives the nodes that aren't worth asking.
  JobPieces(NodeId self, size_t device_keepers, const JobFiles& files, const ControlClient& peers,
            std::function<std::set<NodeId>()> down)
      : self_(self), device_keepers_(device_keepers), files_(files), peers_(peers), down_(std::move(down)) {}

  /// Fetches for a few seconds at most, and checks a few pieces. `catalog` needs only its members and jobs.
  void step(const Catalog& catalog, bool has_changed, bool is_current);
  /// In place of those of the last call. Returns whether they differ.
  bool want(const WantedPieces& wanted) { return wanted_.exchange(wanted) != wanted; }

  struct Lack {
    uint32_t awaited = 0;  ///< Pieces that it has yet to fetch, or to look for.
    std::string problem;
    std::set<RunTag> results;  ///< The runs whose results it doesn't hold.
  };
  Lack lack(const Catalog& catalog) const;
  /// The unfinished runs that need a piece which every member has said that it lacks.
  std::set<RunTag> hopeless_runs() const;
  /// Whether it failed to save a piece that it still lacks.
  bool is_stuck() const;

 private:
  using Piece = std::pair<RunTag, std::string>;
  struct Missing {
    Time excused_until;
    int urgency = 0;           ///< Small files come first, and then the devices that the generator wants.
    std::set<NodeId> lacking;  ///< Those that said so when it was last asked for, and this node.
  };

  bool keeps(const std::map<NodeId, Member>& members, const std::string& device_piece) const;
  void review(const Catalog& catalog, bool is_current);
  /// False if it got none.
  bool fetch(const std::map<NodeId, Member>& members);
  void scrub();

  const NodeId self_;
  const size_t device_keepers_;
  const JobFiles& files_;
  const ControlClient& peers_;
  const std::function<std::set<NodeId>()> down_;
  Guarded<WantedPieces> wanted_;

  mutable std::mutex mutex_;  ///< Guards the six below, which only `step` changes.
  std::set<Piece> held_;
  std::map<Piece, Missing> missing_;
  std::set<Piece> needless_;  ///< Absent, and left to other nodes.
  /// It has had all of a current catalog's pieces. So none that is new to it is one that it has lost.
  bool was_whole_ = false;
  std::set<RunTag> hopeless_;
  std::string failure_;  ///< Why it couldn't save a piece.

  WantedPieces reviewed_;  ///< `wanted_`, as of the last step.
  Time next_review_;
  std::vector<Piece> unscrubbed_;
  Time next_scrub_;
  Time next_pass_;
};

}  // namespace seamgrid
