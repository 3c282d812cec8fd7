#pragma once

// Any of these may be lost, repeated or late. Each variant's order is part of the wire format: only append.

#include <map>
#include <variant>

#include "log/types.h"

namespace seamgrid::roundlog {

/// The running hash after a message's last entry, by which the receiver checks them all.
using EndHash = uint64_t;

// From a writer or a cursor writer to a replica.

/// Fences lesser epochs, and asks for the uncommitted tail.
struct Prepare {
  Epoch epoch;
  /// The sender doesn't own the stream yet, so it must not fence one who has opened it in the same
  /// generation.
  bool is_opening = false;
  SG_FIELDS(epoch, is_opening)
};

/// With no entries, it asks how much the replica holds.
struct Append {
  Epoch epoch;
  uint32_t pass = 0;  ///< Raised each time that the writer goes back, and echoed.
  Mark after;
  std::vector<Entry> entries;
  Index base = 0;    ///< The length of the log that this epoch recovered.
  Index commit = 0;  ///< So many entries are on a quorum.
  Index oldest = 0;  ///< The first entry that the writer can still send.
  EndHash end_hash = 0;
  uint64_t resumption =
      0;  ///< The latest in the promises that won this epoch. Only until the replica counts.
  SG_FIELDS(epoch, pass, after, entries, base, commit, oldest, end_hash, resumption)

  /// Hashes the entries, which the thread that has just read them can do more cheaply than the log's.
  void check_hash() {
    Mark mark = after;
    for (const Entry& entry : entries) mark = mark.after(entry);
    is_checked = mark.hash == end_hash;
  }
  bool is_checked = false;  ///< The entries lead to `end_hash`. Never sent.
};

/// A quorum of the request's placement has saved this prefix. There is no reply.
struct Commit {
  Mark mark;
  /// The stream's move may not end yet, since too few of the new replicas have all its bytes.
  bool holds_up_move = false;
  SG_FIELDS(mark, holds_up_move)
};

/// Fences lesser epochs of the cursor, and asks for it.
struct ClaimCursor {
  Epoch epoch;
  bool is_opening = false;  ///< As in `Prepare`.
  Mark read;                ///< As in `SaveCursor`.
  SG_FIELDS(epoch, is_opening, read)
};

struct SaveCursor {
  CursorVersion version;
  SavedCursor cursor;
  /// A committed prefix that covers all that the consumer has read. A replica without it disowns the sender,
  /// whose rounds may not be this log's.
  Mark read;
  SG_FIELDS(version, cursor, read)
};

/// A quorum of the request's placement has saved a cursor that got this far. There is no reply.
struct Release {
  Progress progress;
  SG_FIELDS(progress)
};

struct Request {
  StreamId stream = 0;
  uint64_t placement = 0;  ///< Its version.
  std::variant<Prepare, Append, Commit, ClaimCursor, SaveCursor, Release> body;
  Token token = 0;
  SG_FIELDS(stream, placement, body, token)
};

// From a replica, back.

struct Promise {
  Epoch epoch;
  Epoch accepted;  ///< The log is a prefix of this epoch's, and holds all that the epoch recovered.
  Checkpoint committed;
  std::vector<Entry> tail;
  EndHash end_hash = 0;
  uint64_t resumption = 0;  ///< See `Votes`.
  SG_FIELDS(epoch, accepted, committed, tail, end_hash, resumption)
};

struct Appended {
  Epoch epoch;
  uint32_t pass = 0;
  Index held = 0;                  ///< It has this many of the writer's entries.
  bool counts = false;             ///< They are on its disk under this epoch, and count toward a majority.
  bool missing = false;            ///< It lacks something before or in the Append. Send again from `held`.
  std::optional<Refused> refused;  ///< Of the entry at `held`.
  std::optional<Refused> full;     ///< It refused nothing, but would refuse the entry at `held`.
  /// Unasked, after `refused` or `full`: the writer may go on. Only `epoch` is set beside this.
  bool has_room = false;
  uint32_t disk_ms = 0;  ///< How long this answer waited for the disk.
  /// Of the mark at `held`. After a restore, an epoch no longer tells whose entries a replica has. Earlier
  /// releases send none.
  std::optional<uint64_t> held_hash;
  bool lacks_bytes = false;  ///< Some unreleased entry is thin. It says so only during a move.
  SG_FIELDS(epoch, pass, held, counts, missing, refused, full, has_room, disk_ms, held_hash, lacks_bytes)
};

/// A writer and a cursor writer never share an epoch, since their identities differ.
struct Fenced {
  Epoch epoch;  ///< The request's.
  Epoch promised;
  Epoch accepted;  ///< The log's or the cursor's: an epoch that won a quorum.
  SG_FIELDS(epoch, promised, accepted)
};

struct CursorClaimed {
  Epoch epoch;
  CursorVersion version;
  SavedCursor cursor;
  Mark read;  ///< A committed prefix that covers the cursor's rounds, if the replica has them.
  SG_FIELDS(epoch, version, cursor, read)
};

struct CursorSaved {
  CursorVersion version;
  SG_FIELDS(version)
};

/// The request's placement is out of date.
struct Moved {
  Placement placement;
  SG_FIELDS(placement)
};

/// The node doesn't keep the stream: not yet, or no longer.
struct NotHere {
  /// It does keep it, but never saw this epoch's owner open it, or lacks what that has read.
  std::optional<Epoch> stranger;
  bool lacks_read = false;  ///< It is the latter.
  /// As in `Fenced`, for the former. It shows a successor whose epoch the stranger has outbid.
  Epoch accepted;
  SG_FIELDS(stranger, lacks_read, accepted)
};

struct Reply {
  StreamId stream = 0;
  Incarnations incarnations;
  std::variant<Promise, Appended, Fenced, CursorClaimed, CursorSaved, Moved, NotHere> body;
  SG_FIELDS(stream, incarnations, body)
};

// Between nodes.

/// How far a node's disk had got, as of one of its runs.
struct Stamp {
  uint64_t run = 0;
  uint64_t count = 0;
  SG_FIELDS(run, count)
  bool operator==(const Stamp&) const = default;
};

/// The heartbeat. Nodes remember each other's stamps, which exposes a disk that has gone back in time.
struct Hello {
  Stamp mine;  ///< The count is 0 until the sender has checked its disk against the receiver's memory.
  uint64_t your_run = 0;  ///< From the last Hello that the sender got.
  Stamp yours;
  ClusterId cluster = 0;   ///< 0 while the sender doesn't know it.
  bool hears_you = false;  ///< Lately, and not through a third node.
  /// The sender's peers to which it can't forward a message.
  std::vector<NodeId> unreached;
  /// The sender shares neither a cell nor a stream with the receiver, and only answers its heartbeats.
  bool only_answers = false;
  /// Those of the receiver's `unreached` to which the sender can forward. With cells, it may not know the
  /// others.
  std::vector<NodeId> bridged;
  /// The sender's stamp when its disk was last found old, or 0. Any count up to this may be a lost one.
  uint64_t found_old_at = 0;
  SG_FIELDS(mine, your_run, yours, cluster, hears_you, unreached, only_answers, bridged, found_old_at)
};

/// How far a replica's word can be taken.
enum class Standing : uint8_t {
  kLost,       ///< It knows that it may have lost data.
  kRestarted,  ///< Its disk seems whole, but may be an old copy.
  kVoter,
};

/// A replica's state, without its entries.
struct Summary {
  Placement placement;
  Standing standing = Standing::kLost;
  Incarnations incarnations;
  Epoch promised;
  Epoch accepted;
  Mark commit;
  Mark end;
  Progress released;
  std::optional<CursorCopy> cursor;           ///< Gossip has it only for a replica that may lack it.
  uint64_t checked_after = 0;                 ///< See `Votes`.
  std::optional<uint64_t> resumption;         ///< See `Votes`.
  std::map<uint64_t, Index> committed_under;  ///< See `Votes`. Without the cursor, only the last.
  // With these, logs that have no mark in common may yet be told apart. Earlier releases send 0.
  Index first = 0;
  Round first_round = 0;                   ///< The rounds before `first`.
  Round commit_round = 0;                  ///< The rounds before `commit`.
  std::map<Index, EndHash> resumed_tails;  ///< See `Votes`. Without the cursor, only the last.
  SG_FIELDS(placement, standing, incarnations, promised, accepted, commit, end, released, cursor,
            checked_after, resumption, committed_under, first, first_round, commit_round, resumed_tails)
};

/// Sent while a stream changes, and until its replicas agree.
struct Gossip {
  StreamId stream = 0;
  Summary summary;
  uint32_t writer_silent_ms = 0;
  bool wants_reply = false;
  uint32_t cursor_writer_silent_ms = UINT32_MAX;
  /// Lets the two compare cursors without sending them. Earlier releases don't say.
  std::optional<CursorVersion> cursor_version;
  SG_FIELDS(stream, summary, writer_silent_ms, wants_reply, cursor_writer_silent_ms, cursor_version)
};

/// From a replica that may not vote yet.
struct RecoveryRequest {
  StreamId stream = 0;
  uint64_t nonce = 0;
  Incarnation incarnation = 0;  ///< The sender's new one, or 0 while it finds out its last.
  Token token = 0;
  Stamp yours;  ///< So that an old disk answers as one.
  std::optional<Index> mark_wanted;
  bool accepts_losses = false;  ///< On an operator's order, so that a lost replica's answer is of use.
  SG_FIELDS(stream, nonce, incarnation, token, yours, mark_wanted, accepts_losses)
};

struct RecoveryResponse {
  StreamId stream = 0;
  uint64_t nonce = 0;
  Summary summary;
  Stamp yours;
  std::vector<NodeId> unheard;  ///< The stream's replicas that have long been silent to the sender.
  bool is_unused = false;       ///< See `Host::is_unused`.
  /// At `mark_wanted`, or at the end of a log that is shorter. Nothing if that part is discarded.
  std::optional<Mark> mark;
  bool known_old = false;     ///< See `DiskAge`.
  uint64_t found_old_at = 0;  ///< See `Hello`.
  SG_FIELDS(stream, nonce, summary, yours, unheard, is_unused, mark, known_old, found_old_at)
};

struct Fetch {
  StreamId stream = 0;
  Index from = 0;
  Token token = 0;
  uint64_t most_bytes = UINT64_MAX;  ///< Of committed entries, though it gets one at least.
  SG_FIELDS(stream, from, token, most_bytes)
};

/// Some committed entries, or all the rest of the log.
struct Copy {
  StreamId stream = 0;
  Summary summary;
  Checkpoint after;
  bool trimmed = false;  ///< Nothing before `after` is needed any more.
  std::vector<Entry> entries;
  EndHash end_hash = 0;
  SG_FIELDS(stream, summary, after, trimmed, entries, end_hash)
};

/// A message that goes round a cut link, through one other node. All three must have sent a `Hello::cluster`.
struct Forwarded {
  NodeId from = 0;
  NodeId to = 0;
  Blob message;  ///< A packed `PeerMessage`.
  SG_FIELDS(from, to, message)
};

/// A node that acts for a silent writer sends requests too.
using PeerMessage =
    std::variant<Hello, Gossip, RecoveryRequest, RecoveryResponse, Fetch, Copy, Request, Reply, Forwarded>;

}  // namespace seamgrid::roundlog
