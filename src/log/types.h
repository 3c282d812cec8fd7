#pragma once

// The vocabulary of the replicated log. docs/internals/log.md describes the protocol.

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "rounds/batch.h"

namespace seamgrid::roundlog {

using NodeId = uint32_t;
/// The catalog's revision when the stream was created.
using StreamId = uint64_t;
/// Random, and never 0, which stands for none.
using ClusterId = uint64_t;
/// Tells a stream from any other with its id, in another cluster or after a restore. It is 0 only in a
/// journal of version 0.1.0, until the node has placed the stream.
using Token = uint64_t;
/// Counts a stream's entries from 0.
using Index = uint64_t;

constexpr size_t kMaxCursorBytes = 4096;
/// What an entry is charged beyond its payload, wherever bytes are bounded.
constexpr size_t kEntryOverhead = 160;
/// A writer sends no entry that starts this far past its commit point.
constexpr size_t kWindowBytes = size_t{8} << 20;
/// It takes no new entry while this much is unacknowledged: 0.3 s of a million large rounds a second.
constexpr size_t kMostUnacknowledgedBytes = size_t{32} << 20;

inline bool contains(const std::vector<NodeId>& nodes, NodeId node) {
  return std::ranges::find(nodes, node) != nodes.end();
}

template <class Predicate>
bool is_majority(const std::vector<NodeId>& nodes, Predicate agrees) {
  return 2 * static_cast<size_t>(std::ranges::count_if(nodes, agrees)) > nodes.size();
}

inline size_t meeting_every_majority(size_t replicas) { return replicas - replicas / 2; }

/// Which stream has an id, and which nodes keep it.
struct Placement {
  /// The catalog's revision when the lists last changed. At first it equals the stream's id.
  uint64_t version = 0;
  std::vector<NodeId> replicas;
  /// Not empty while the stream moves. A quorum is then a majority of each list.
  std::vector<NodeId> moving_to;
  Token token = 0;
  SG_FIELDS(version, replicas, moving_to, token)
  bool operator==(const Placement&) const = default;

  /// Both lists, without repeats.
  std::vector<NodeId> members() const;
  bool has(NodeId node) const { return contains(replicas, node) || contains(moving_to, node); }
  /// Whether the members for which `agrees` is true make a quorum.
  template <class Predicate>
  bool has_quorum(Predicate agrees) const {
    return is_majority(replicas, agrees) && (moving_to.empty() || is_majority(moving_to, agrees));
  }
};

/// The right to write a stream's entries, or its cursor. A greater epoch fences a lesser.
struct Epoch {
  uint32_t generation = 0;  ///< Raised by each new producer or consumer.
  uint64_t owner = 0;       ///< Its identity.
  uint32_t attempt = 0;     ///< Raised when the owner reopens, or a node acts in its place.
  uint32_t proposer = 0;    ///< Tells apart those who chose the same attempt.
  SG_FIELDS(generation, owner, attempt, proposer)
  auto operator<=>(const Epoch&) const = default;

  bool same_owner(const Epoch& other) const { return generation == other.generation && owner == other.owner; }
};

/// What a *thin* entry has in place of its batch's bytes. Invariant: a thin entry is committed.
struct Omitted {
  uint32_t bytes = 0;  ///< Their number.
  /// Gives the mark after the entry from the one before it, so damage to the entry shows as in any other.
  uint64_t link = 0;
  SG_FIELDS(bytes, link)
  bool operator==(const Omitted&) const = default;
};

struct Entry {
  RoundBatch batch;
  /// Ends the stream. The batch is empty, and readers never see it.
  bool closes = false;
  std::optional<Omitted> omitted;  ///< If it is set, `batch.defects` is empty.
  SG_FIELDS(batch, closes, omitted)
  bool operator==(const Entry&) const = default;

  /// A thin entry costs as much as the whole one, since its bytes may follow.
  size_t cost() const { return (omitted ? omitted->bytes : batch.defects.size()) + kEntryOverhead; }
};

/// Names a prefix of a log by its length and running hash. Equal marks mean equal entries.
struct Mark {
  Index index = 0;
  uint64_t hash = 0;
  SG_FIELDS(index, hash)
  bool operator==(const Mark&) const = default;

  Mark after(const Entry& entry) const;
};

/// The thin entry that leads from one mark to the other, as `whole` does.
Entry without_bytes(const Entry& whole, const Mark& before, const Mark& after);

/// All that is needed to continue a log from a mark, without the entries before it.
struct Checkpoint {
  Mark mark;
  std::optional<Extent> last;
  bool closed = false;
  SG_FIELDS(mark, last, closed)
  bool operator==(const Checkpoint&) const = default;

  Position position() const { return last ? last->end() : Position{}; }
  bool in_mid_shot() const { return position().round_in_shot != 0; }
  /// By the nodes, once the writer has long been silent.
  bool may_be_sealed() const { return in_mid_shot() && !last->resumable; }
  /// Whether `entry` starts here and is within the limits on size.
  bool is_followed_by(const Entry& entry) const;
  Checkpoint after(const Entry& entry) const;
};

/// How far a consumer has got.
struct Progress {
  Position position;
  /// The first round on which the corrections from `position` on depend. Earlier ones may be discarded.
  Round first_needed = 0;
  SG_FIELDS(position, first_needed)
  auto operator<=>(const Progress&) const = default;
};

struct SavedCursor {
  Progress progress;
  Blob state;  ///< At most kMaxCursorBytes.
  /// All of `state` is a C++ program's own. Python's client starts its states with a shot's observables.
  bool is_bare = false;
  SG_FIELDS(progress, state, is_bare)
  bool operator==(const SavedCursor&) const = default;
};

struct CursorVersion {
  Epoch epoch;
  uint64_t sequence = 0;
  SG_FIELDS(epoch, sequence)
  auto operator<=>(const CursorVersion&) const = default;
};

/// One replica's copy of a stream's cursor.
struct CursorCopy {
  Epoch promised;
  CursorVersion version;
  SavedCursor cursor;
  SG_FIELDS(promised, version, cursor)
  bool operator==(const CursorCopy&) const = default;
};

struct Refused {
  Round first_round = 0;  ///< Filled in by the log.
  std::string bound;
  uint32_t retry_after_ms = 0;
  /// The room is taken by rounds that can't be decoded without more, so no reading will free it.
  bool is_hopeless = false;
  /// The replica would still take a batch that seals the shot. Those of release 0.4.0 never would.
  bool spares_seal = false;
  SG_FIELDS(first_round, bound, retry_after_ms, is_hopeless, spares_seal)
};

/// Grows each time that a replica rejoins a stream.
using Incarnation = uint64_t;

/// Of a stream's replicas. A vote cast before a replica rejoined is void, since it may have been forgotten.
struct Incarnations {
  std::vector<std::pair<NodeId, Incarnation>> counts;  ///< Sorted by node. A missing count is 0.
  SG_FIELDS(counts)
  bool operator==(const Incarnations&) const = default;

  Incarnation of(NodeId node) const;
  /// These two return whether any count grew.
  bool raise(NodeId node, Incarnation count);
  bool merge(const Incarnations& other);
};

}  // namespace seamgrid::roundlog
