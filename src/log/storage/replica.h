#pragma once

#include <deque>
#include <map>
#include <set>

#include "base/clock.h"
#include "log/disk.h"
#include "log/messages.h"

namespace seamgrid::roundlog {

// So many of `Votes::committed_under` and `resumed_tails` are kept. A replica that is away may need one from
// long ago.
constexpr size_t kResumptionsRemembered = 8;
constexpr size_t kResumptionsForTheAbsent = 128;

/// The owners of a history that displaces another leap so many generations. One that is left half as far
/// behind is disowned.
constexpr uint32_t kGenerationLeap = uint32_t{1} << 20;

/// What a replica has promised and learned, apart from its entries.
struct Votes {
  Placement placement;
  Incarnations incarnations;
  Epoch promised;
  /// The log is a prefix of this epoch's, and holds all that the epoch recovered. Entries committed under a
  /// later epoch may follow or replace its uncommitted ones. Never above `promised`.
  Epoch accepted;
  CursorCopy cursor;
  /// Like the cursor, it is never taken from a log that has committed more, unless this one has the rounds
  /// before it. A position has no mark, so it would pass for one in whichever history the replica copied
  /// next.
  Progress released;
  /// The `ClusterInfo::recovered_until` of a catalog that lacked this placement. Else 0.
  uint64_t missed_by = 0;
  /// The `ClusterInfo::recovered_until` of the last recovery after which the log was seen to be the voters'.
  /// Earlier releases saved none, and `Service::set_cluster` supplies it.
  std::optional<uint64_t> checked_after;
  /// Names the last time that the stream went on without enough voters, which is the only way to a second
  /// history. Later ones are greater. Nothing if it isn't known, as from an earlier release.
  std::optional<uint64_t> resumption;
  /// The nodes whose disks were found old since the log was last seen to be the voters'.
  std::vector<NodeId> gone_back;
  /// The replicas as they were then. Empty if they still are.
  std::vector<NodeId> earlier_replicas;
  /// For the last few resumptions: so many of the log's entries are those that were committed under each.
  std::map<uint64_t, Index> committed_under;
  /// Set while `released` may be another history's. Only the rounds before this are discarded meanwhile.
  std::optional<Round> kept_from;
  /// A copy may be of any age. It lasts until the replica has won back its vote.
  bool copied = false;
  // The `resumption` at the last opening by a producer, and by a consumer, that this replica took part in.
  uint64_t opened_under = 0;
  uint64_t claimed_under = 0;
  /// The owners that it has made leap. One that is idle never learns of that, and yet has lost nothing.
  std::vector<uint64_t> leapt_owners;
  /// Where the uncommitted tails ended with which the stream last resumed. Invariant: each is a mark of this
  /// log, though its entries may be discarded.
  std::map<Index, EndHash> resumed_tails;
  SG_FIELDS(placement, incarnations, promised, accepted, cursor, released, missed_by, checked_after,
            resumption, gone_back, earlier_replicas, committed_under, kept_from, copied, opened_under,
            claimed_under, leapt_owners, resumed_tails)

  Votes without_claims() const {
    return {.placement = placement,
            .incarnations = incarnations,
            .missed_by = missed_by,
            .checked_after = checked_after};
  }
};

/// The id of the model (rounds/named_model.h) that the entries from each index on name, or an empty one.
/// Those past a log's end stay, for its stranded entries.
using ModelRuns = std::map<Index, std::string>;

/// One entry of a replica. Only its payload is ever dropped from memory.
struct Slot {
  Extent extent;
  bool closes = false;
  uint64_t hash = 0;          ///< Of the mark after it.
  uint64_t cost_through = 0;  ///< Of this entry and those before it, from an arbitrary origin.
  Location location;          ///< Of the payload.
  uint64_t frame = 0;         ///< The journal frame that holds it.
  /// Present at least while the entry is uncommitted or its frame is unsynced.
  std::optional<Blob> payload;
  std::optional<Omitted> omitted;  ///< If it is set, the payload is empty, and always present.

  Entry entry() const { return {{extent, *payload}, closes, omitted}; }
};

/// A committed entry whose payload the disk didn't give back.
struct Unreadable {
  bool lasts() const { return failures >= 40; }

  uint32_t failures = 0;
  /// What the disk gives, once it has been read wrong so often that it must be wrong there.
  std::optional<Blob> garbled;
};

/// One node's copy of one stream, in memory. It has no gaps. `Store` makes every change to it.
class Replica {
 public:
  explicit Replica(StreamId stream, const Checkpoint& start = {})
      : id(stream), start_(start), committed_(start), end_(start) {}

  StreamId id;
  Votes votes;
  Blob label;  ///< See `Host::label_of`.
  ModelRuns model_runs;
  Standing standing = Standing::kLost;
  /// The catalog has placed the stream elsewhere. Its summary then says that it is lost, so it has no say.
  bool is_left_out = false;
  uint64_t last_frame = 0;      ///< What it says must wait until this frame is followed.
  uint64_t state_segment = 0;   ///< Holds its latest `StateRecord`.
  bool state_is_stale = false;  ///< It has trimmed or committed since, which needn't be saved at once.
  bool change_noted = false;
  /// An operator has let its peers go on from old disks, and its log hasn't been seen to be theirs since.
  bool awaits_outcome = false;
  /// It hasn't voted since the node started, under `ServiceOptions::resumes_with_all`.
  bool awaits_all = false;
  /// The latest resumption of which a peer has told, and the log's end when it first did.
  std::pair<std::optional<uint64_t>, Index> heard_resumption;
  /// The latest resumption of which a writer has told, and for which it has asked its peers.
  uint64_t resumption_asked_for = 0;
  Mark early_commit;              ///< Committed, by a message that overtook its entries.
  std::optional<Time> opened_at;  ///< Only if this run saw the stream open.
  /// A commit point that a peer had before this replica, and when it said so. It may have been reached since.
  std::pair<Index, Time> peers_commit;
  /// Invariant: each is from `first` to before `commit`, and has no payload in memory.
  std::map<Index, Unreadable> unreadable;
  /// Payloads that couldn't be read when their segment left the journal. Its file stays for them.
  std::map<Index, Location> left_behind;

  const Checkpoint& start() const { return start_; }
  Index first() const { return start_.mark.index; }
  Index commit() const { return committed_.mark.index; }
  Index end() const { return end_.mark.index; }
  /// Of two logs, the greater is the one to recover.
  std::pair<Epoch, Index> rank() const { return {votes.accepted, end()}; }

  /// Null unless the entry is here.
  Slot* find(Index index) { return index >= first() && index < end() ? &slots_[index - first()] : nullptr; }
  const Slot& slot(Index index) const { return slots_[index - first()]; }
  /// Whether it is in `left_behind`, and has been neither dropped nor written again since.
  bool is_left_behind(Index index) const;
  // These take an index from `first` to `end`, both included.
  Mark mark_at(Index index) const {
    if (index == end()) return end_.mark;
    if (index == commit()) return committed_.mark;
    return index == first() ? start_.mark : Mark{index, slot(index - 1).hash};
  }
  Checkpoint checkpoint_at(Index index) const;
  uint64_t cost_from(Index index) const { return cost_before(end()) - cost_before(index); }

  bool holds(const Mark& mark) const {
    return mark.index >= first() && mark.index <= end() && mark_at(mark.index) == mark;
  }
  /// Whether its log goes on from what a consumer has read, if that says. No consumer releases more than it
  /// has read, so a mark that is discarded isn't its present consumer's.
  bool reaches(const Mark& read) const { return read.index == 0 || holds(read); }
  /// Whether it has committed other entries than those that lead to this mark.
  bool contradicts(const Mark& mark) const {
    return mark.index >= first() && mark.index <= commit() && mark_at(mark.index) != mark;
  }
  /// The same for another replica's log. Where one has discarded the other's last committed entry, they
  /// differ if fewer entries have more rounds.
  bool contradicts(const Summary& other) const;
  /// Whether that recovery may have given the stream another history, unseen by this replica.
  bool is_unchecked(uint64_t recovered_until) const {
    return end() != 0 && votes.checked_after.value_or(0) < recovered_until;
  }
  /// Whether the other's log has resumed, and this one hasn't been seen to be part of it since.
  bool has_missed_resumption(const Summary& other) const {
    return other.resumption && *other.resumption != votes.resumption.value_or(0);
  }
  /// Whether the other's log is known to have reached this one's end before it resumed.
  bool is_continued_by(const Summary& other) const;
  /// For a log that agrees with this one as far as both have committed.
  void learn_past_of(const Summary& other);
  void forget_past_beyond(size_t resumptions);
  /// A majority of these had each of its entries that was acknowledged.
  const std::vector<NodeId>& holders() const {
    return votes.earlier_replicas.empty() ? votes.placement.replicas : votes.earlier_replicas;
  }
  bool has_quorum_gone_back() const {
    return votes.placement.has_quorum([&](NodeId node) { return contains(votes.gone_back, node); });
  }
  /// Whether old disks may have given the other another history, unseen by this replica.
  bool may_be_forsaken_by(const Summary& other) const;
  /// Whether rounds that its cursor needs have been released or discarded. Some majority then had a later
  /// one.
  bool has_outrun_cursor() const {
    const Progress& saved = votes.cursor.cursor.progress;
    return saved < votes.released || saved.first_needed < start_.position().round;
  }
  /// Where the first shot starts of which it has discarded nothing, or else the log's end.
  Position first_whole_shot() const;
  /// Whether these are the bytes of that entry, which must be here.
  bool is_payload(Index index, const Blob& bytes) const;
  /// The first thin entry from this one on that isn't released, or else `end`.
  Index first_thin(Index from = 0) const;
  bool lacks_bytes() const { return first_thin() != end(); }
  /// The first committed entry that ends after `round`, or else `commit`.
  Index index_of(Round round) const;
  /// The first committed mark with so many rounds before it, or else the empty log's.
  Mark mark_covering(Round rounds) const;
  /// The ids of those that its entries name.
  std::set<std::string> named_models() const;
  /// Without the cursor.
  Summary summary() const;
  Summary full_summary() const;

  void push(Slot slot);
  /// For the batch that was pushed last. False if `model_runs` needn't be saved again.
  bool note_model_of(const RoundBatch& batch);
  void commit_to(Index index);
  void truncate(Index new_end);
  /// Drops the committed entries that `votes.released` no longer needs.
  void trim() { trim_before(votes.kept_from.value_or(votes.released.first_needed)); }
  void trim_before(Round needed);
  /// Drops all entries, and goes on from `start`.
  void restart_at(const Checkpoint& start);

 private:
  uint64_t cost_before(Index index) const {
    return index == first() ? cost_before_start_
           : index == end() ? cost_before_end_
                            : slot(index - 1).cost_through;
  }

  Checkpoint start_;
  std::deque<Slot> slots_;
  // The slots are seldom in the processor's cache, so what each message needs of them is repeated here.
  Checkpoint committed_;  ///< Invariant: `first` <= `commit` <= `end`.
  Checkpoint end_;
  uint64_t cost_before_start_ = 0;
  uint64_t cost_before_end_ = 0;
  mutable Index whole_until_ = 0;  ///< No entry before this is thin. It only shortens `first_thin`.
};

}  // namespace seamgrid::roundlog
