#pragma once

#include <map>
#include <set>
#include <span>

#include "base/id_map.h"
#include "log/service.h"
#include "log/storage/replay.h"

namespace seamgrid::roundlog {

/// A node's replicas, kept in step with its journal. Every change takes effect in memory at once, and what
/// depends on it waits in `when_saved`.
class Store {
 public:
  struct Handlers {
    std::function<void()> after_disk;  ///< The disk has finished something, and the store has acted on it.
    std::function<void(const std::string& reason)> on_failure;
    std::function<bool()> may_pause;  ///< See `Journal::Handlers`. A `flush` must follow `after_disk`.
  };

  /// An entry that was written again because its read failed.
  struct Rewritten {
    StreamId stream = 0;
    Index index = 0;
    uint32_t failures = 0;  ///< Of reads since.
  };

  Store(const ServiceOptions& options, Disk& disk, Handlers handlers)
      : Store(options, disk, std::move(handlers), replay_journal(disk)) {}

  Replica* find(StreamId stream) { return pointer_in(index_, stream); }
  /// See `Service::prefetch`.
  void prefetch(std::span<const StreamId> streams) const;
  std::map<StreamId, Replica>& replicas() { return replicas_; }
  Replica& create(StreamId stream, const Placement& placement, Standing standing, Blob label = {});
  void drop(Replica& replica);
  /// No replica may have that id. Its entries stay where they are on the disk.
  void renumber(Replica& replica, StreamId to);

  /// Call it after changing a replica's votes.
  void save_state(Replica& replica);
  /// `mark` is the one after the entry, and `commit` may be beyond it.
  void append(Replica& replica, const Entry& entry, const Mark& mark, Index commit);
  // Follow these two with `save_state`, before the journal is next submitted.
  void truncate(Replica& replica, Index end);
  void restart_at(Replica& replica, const Checkpoint& start);
  void commit(Replica& replica, Index index);
  void release(Replica& replica, const Progress& progress);
  /// Frees the committed rounds before one that a peer has released, and claims no position.
  void make_room(Replica& replica, Round first_needed);
  /// The releases from now on may be of a consumer that read other rounds, so they discard nothing.
  void doubt_releases(Replica& replica);
  /// A consumer of this log has got so far. That ends the doubt, unless more has been released.
  void trust_releases(Replica& replica, const Progress& progress);
  /// Extends the log with its stranded entries, if it has reached them.
  void take_stranded(Replica& replica);
  void drop_stranded(StreamId stream) { stranded_.erase(stream); }
  /// Their segments must stay.
  const std::map<StreamId, Stranded>& stranded() const { return stranded_; }
  /// Before committed entries are given up: the journal as it is outlives them, where no run will find it.
  void keep_copy();
  /// The same, only in case one of these peers' disks proves to be old. See `NodeRecord::copy_awaits`.
  void keep_copy_for_now(const std::vector<NodeId>& awaited);
  /// None has, so that copy goes.
  void release_copy();
  /// The same without an operator's order, so the stream is also noted among the node's `given_up`.
  void give_up(const Replica& replica);
  /// For rounds that were set aside before.
  void note_given_up(GivenUp::Stream stream);
  /// For a peer whose disk was found old. A stream may have moved there unseen, so all take note.
  void note_gone_back(NodeId node);
  /// Every stream on which an earlier run may have voted now has a replica. Later ones owe nothing to the
  /// disk.
  void note_all_placed();
  /// For a disk that has lost something: marks lost every replica that doesn't vote yet.
  void distrust();

  /// Runs `action` once all changes to the replica so far are on the disk, where their loss would show.
  void when_saved(const Replica& replica, std::function<void()> action) {
    journal_.when_followed(replica.last_frame, std::move(action));
  }
  /// Brings payloads into memory from this entry on, or marks them unreadable. `done` may find that the entry
  /// has gone.
  void load(Replica& replica, Index from, std::function<void()> done);
  /// Checks what the disk holds of some entries from this one on, and returns the entry after them.
  Index scrub(Replica& replica, Index from, std::function<void()> done);
  /// Takes another copy of an unreadable entry's payload, if it is the right one.
  void mend(Replica& replica, Index index, const Blob& payload);
  /// One such entry, until the disk has given it back. Mending alone would hide a disk that gives nothing.
  const std::optional<Rewritten>& unconfirmed() const { return unconfirmed_; }
  /// Asks the disk for that entry.
  void read_back(std::function<void()> done);
  /// Gives a thin entry its bytes. False if there is no such entry, or they aren't its own.
  bool fill(Replica& replica, Index index, const Blob& payload);
  /// The streams that have unreadable entries.
  const std::set<StreamId>& damaged();
  /// Writes an entry again, so that its old segment can go.
  void rewrite(Replica& replica, Index index, const Blob& payload);
  /// The same without its payload, which stays where it is. Save the state before retiring that segment.
  void leave_behind(Replica& replica, Index index);

  NodeRecord& node() { return node_; }
  void save_node() { journal_.add(node_); }

  /// Ends a turn: starts the disk's write, and brings the cache within its bound.
  void flush();
  /// The streams that have changed since it was last called. Valid until the next call.
  std::span<const StreamId> take_changes();
  void note_change(Replica& replica);

  Journal& journal() { return journal_; }
  const Journal& journal() const { return journal_; }
  bool backlogged() const { return journal_.unsynced_bytes() > options_.unsynced_bytes; }
  /// The latest frame with a record of any stream.
  uint64_t last_vote_frame() const { return last_vote_frame_; }
  uint64_t held_bytes() const { return held_bytes_; }
  uint64_t rounds_saved() const { return rounds_saved_; }
  uint64_t bytes_saved() const { return bytes_saved_; }

 private:
  struct Cached {
    StreamId stream;
    Index index;
    size_t cost;
  };

  /// Nothing that is set aside will be released, nor what this run sets aside later.
  void keep_for_good();

  Store(const ServiceOptions& options, Disk& disk, Handlers handlers, Replayed replayed);
  Location add(Replica& replica, const Record& record, const Blob& payload = {});
  /// Reads the entries that `wanted` accepts, up to a bound, and hands each that is still there to `take`.
  Index read(Replica& replica, Index from, ReadFrom source, const std::function<bool(const Slot&)>& wanted,
             void (Store::*take)(Replica&, Index, Blob), std::function<void()> done);
  void take_loaded(Replica& replica, Index index, Blob bytes);
  void take_scrubbed(Replica& replica, Index index, Blob bytes);
  void take_read_back(Replica& replica, Index index, Blob bytes);
  void mark_unreadable(Replica& replica, Index index, Blob bytes);
  void keep_in_memory(Replica& replica, Index index, Blob payload);
  void replace_on_disk(Replica& replica, Index index);
  void cache(const Cached& cached);
  /// Runs `change`, and accounts for what it drops from the replica.
  template <class Change>
  void shrink(Replica& replica, Change change);

  const ServiceOptions& options_;
  Disk& disk_;
  Handlers handlers_;
  Journal journal_;
  NodeRecord node_;
  std::map<StreamId, Stranded> stranded_;
  std::map<StreamId, Replica> replicas_;
  /// The same. Each message looks one up, and a tree's nodes are seldom in the processor's cache.
  IdMap<Replica*> index_;
  std::vector<StreamId> changes_;
  std::vector<StreamId> taken_changes_;
  std::set<StreamId> damaged_;  ///< At least those that are.
  std::optional<Rewritten> unconfirmed_;
  /// Payloads in the order in which they came into memory. Those trimmed since are counted until their turn.
  std::deque<Cached> cached_;
  size_t cached_bytes_ = 0;
  bool keeps_for_good_ = false;
  bool awaits_all_ = options_.resumes_with_all;  ///< For each new `Replica::awaits_all`.
  uint64_t last_vote_frame_;
  uint64_t held_bytes_ = 0;
  uint64_t rounds_saved_ = 0;
  uint64_t bytes_saved_ = 0;
};

}  // namespace seamgrid::roundlog
