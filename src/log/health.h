#pragma once

#include "log/replication/mender.h"
#include "log/replication/repair.h"

namespace seamgrid::roundlog {

/// Judges whether this node does its part for its streams, for `status`. No vote depends on it.
class Health {
 public:
  Health(NodeId self, Store& store, const Host& host, const Peers& peers, const Repair& repair,
         const Mender& mender)
      : self_(self), store_(store), host_(host), peers_(peers), repair_(repair), mender_(mender) {}

  /// Call it at each tick, and after each write.
  void look_at_disk();
  CatchingUp count_catching_up(std::span<const StreamId> streams) const;
  /// See `EntryCounts::saved`.
  Index saved_entries(const Replica& replica) const;
  /// Empty, or why the disk can't do its part.
  std::string trouble() const;
  bool is_stalled() const;
  Duration write_time() const;
  /// For seconds, as a full disk is.
  bool is_disk_stuck() const;

 private:
  bool is_catching_up(const Replica& replica) const;
  Duration writing_for() const { return writing_since_ ? host_.now() - *writing_since_ : Duration(); }

  const NodeId self_;
  Store& store_;
  const Host& host_;
  const Peers& peers_;
  const Repair& repair_;
  const Mender& mender_;
  // As of the last look.
  uint64_t synced_frame_ = 0;
  std::optional<Time> writing_since_;  ///< The first look that found the next frame under way.
  Duration last_write_{};              ///< 0 if the disk has been idle since.
};

}  // namespace seamgrid::roundlog
