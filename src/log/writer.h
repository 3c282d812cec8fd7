#pragma once

#include <deque>
#include <map>

#include "log/holders.h"
#include "log/proposer.h"
#include "log/punctuality.h"

namespace seamgrid::roundlog {

/// The one writer of a stream. It fences earlier writers, recovers their tail, sends each entry to the
/// replicas, and acknowledges it when a quorum has it on disk. Look at its state after each call.
class Writer final : public Proposer {
 public:
  enum class State : uint8_t {
    kOpening,
    kOpen,     ///< Through reopening too, which the caller doesn't see.
    kSealing,  ///< Until `seal` or `close` is acknowledged.
    kClosed,
    kSuperseded,  ///< For good: a newer producer has opened the stream, or see `found_loss`.
    /// The nodes sealed the shot during a long silence. What was unacknowledged is dropped. Only `seal` and
    /// `close` lead on from here.
    kInterrupted,
  };

  /// An entry that a quorum has synced.
  struct Committed {
    Mark mark;      ///< After it.
    Round end = 0;  ///< Of its rounds.
  };

  /// `on_commit` must not call back.
  Writer(ProposerOptions options, Time now, std::function<void(const Committed&)> on_commit = {});

  State state() const;
  /// The end of all that was taken: `position()` is where the next batch starts, and `last` is for
  /// `check_follows`. Meaningless while opening or sealing.
  const Checkpoint& end() const { return end_; }
  /// What is before this is on a quorum.
  Position acknowledged() const { return acknowledged_; }
  bool all_acknowledged() const { return goal_ == Goal::kAppend ? commit_ == end_.mark.index : settled(); }
  /// Whether that is the mark after an entry which it is still trying to commit.
  bool is_pending(const Mark& mark) const;
  /// Of the rounds taken, those that the nodes refused at least once.
  Round refused_rounds() const { return refused_rounds_; }
  /// What `offer` answers while the nodes refuse.
  const std::optional<Refused>& refusal() const { return refusal_; }

  /// Only when `kOpen`. Takes the batch, or says why not. Throws `Error` if it doesn't start at `end`.
  [[nodiscard]] std::optional<Refused> offer(RoundBatch batch, Time now);
  /// Asks the replicas again. From now on, only their answers to that make a refusal.
  void forget_refusals(Time now);
  /// Whether a replica has said that no more of the shot can fit.
  bool expects_hopeless_refusal() const;
  /// Why the nodes would refuse a further batch until there is room, if they have said so. For as long as
  /// this is called after each other call, it asks them again, since their word of room may be lost.
  std::optional<Refused> lack_of_room(Time now);
  /// Abandons what is unacknowledged, of which a prefix may yet be saved, and seals an unfinished shot.
  void seal(Time now);
  /// Abandons the same, but leaves the shot unfinished. It is `kOpening` until a quorum has answered anew, so
  /// being open again also proves that no newer producer had opened the stream before this call.
  void rewind(Time now);
  /// For a recovery coordinator, as soon as it is made: seals the shot only if no more has been written.
  void seal_if_ends_at(const Mark& end) { idle_end_ = end; }
  /// Keeps in touch between shots too, for a stream that lasts only while it has a client.
  void stay_in_touch() { stays_in_touch_ = true; }
  /// Tells every replica the commit point. From now on only the `readers`, which decode the stream, are told
  /// each at once. The others may wait a little for the next append. With no readers, none waits.
  void share_commits(const std::vector<NodeId>& readers, Time now);
  /// From now on only a majority and the readers get each batch's bytes. The other replicas get thin entries,
  /// so their nodes must take those. It holds while the stream has `least_replicas`. `punctuality` must
  /// outlive the writer.
  void send_thin_entries(Punctuality& punctuality, size_t least_replicas = 0);
  /// Seals, and ends the stream.
  void close(Time now);

 private:
  /// A replica that owes an answer for this long gets nothing but probes. Nodes wait longer for a writer.
  static constexpr Duration kResponseTimeout = std::chrono::milliseconds(200);
  /// Of committed entries, which are kept so that a replica repaired by its peers can get back in.
  static constexpr size_t kRetainBytes = size_t{4} << 20;

  enum class Goal : uint8_t { kOpen, kAppend, kSeal, kClose, kInterrupted };
  struct Slot {
    Entry entry;
    Mark before;
    uint64_t cost_before = 0;
    Time offered_at;
    Time committed_at;
  };
  /// What the writer knows of one replica, in this epoch.
  struct Follower {
    NodeId node = 0;
    Index sent = 0;
    std::optional<Index> held;  ///< Set once the replica's copy counts toward a quorum.
    uint32_t pass = 0;
    bool lacks_commit = false;  ///< It hasn't been sent `commit_`. Invariant: if so, `commits_due_` is set.
    /// It is sent uncommitted entries while less than this is in flight. A refusal cuts it to one entry, as
    /// does a lack of room while it has no real limit, and
    /// it then grows by a small part of what the replica takes. That part bounds what is sent in vain.
    uint64_t allowance = 2 * kWindowBytes;
    /// It gets only probes, being silent or too far behind, until it says where to go on.
    bool paused = false;
    std::optional<Index> went_back_to;  ///< On its last answer.
    uint32_t unanswered_probes = 0;
    bool is_full = false;            ///< Until it has room, it is sent only what it can't refuse.
    std::optional<Refused> refusal;  ///< Its last. Invariant: set if `is_full`.
    Time due = Time::max();          ///< Of the next probe.
    Time awaited_since;              ///< Its next answer, while it owes one.
    bool is_filled = false;          ///< In a move, it has had the recovered log with all its bytes.
  };

  decltype(Request::body) bid() const override { return Prepare{epoch(), is_opening()}; }
  void on_reply(NodeId from, const Reply& reply, Time now) override;
  void on_rejoined(NodeId node, Time now) override;
  void on_deadline(Time now) override;

  void recover(Time now);
  void note_own_marks();
  /// Whether a log that ends there is one that this writer wrote, or that with the nodes' seal.
  bool is_own(const Checkpoint& end) const;
  /// Whether the replica has other entries than this writer's under its epoch.
  bool is_foreign(const Appended& appended) const;
  void on_appended(Follower& follower, const Appended& appended, Time now);
  void finish(Goal goal, Time now);
  void pursue_goal();
  void push(Entry entry);
  void feed_all(Time now);
  void feed(Follower& follower, Time now);
  void send_append(Follower& follower, Index from, Index to) const;
  void send_commit(Follower& follower) const;
  void send_waiting_commits(Time now);
  void send_sign_of_life(Follower& follower, Index at) const;
  /// `unqueued` is how long the last answer would have taken on empty links.
  void advance_commit(Duration unqueued, Time now);
  void forget_old_entries(Time now);
  void commit_to(Index index, Time now);
  void probe(Follower& follower, Time now);
  void keep_alive(Time now);
  void expect_answer(Follower& follower, Time due);

  // In writer_refusals.cc.
  /// Whether the replica has said that it has no room for this entry, which may be the next to come.
  bool lacks_room_for(const Follower& follower, Index index) const;
  bool is_refusing(const Follower& follower) const;
  void check_refusals();

  // In writer_thin.cc.
  /// How much of the log the replica should have been sent.
  Index share_of(const Follower& follower) const;
  /// After each commit. The marks `may_wait` if the commit point may.
  void follow_commit_with_marks(bool may_wait, Time now);
  void choose_holders(Time now);
  /// Has every replica get the uncommitted entries, if the holders take too long with them.
  void cover_late_holders(Time now);
  /// Lets the replicas that aren't holders have all that is committed.
  void release_marks(Time now);

  bool settled() const { return !campaigning() && established_ && commit_ == end_.mark.index; }
  bool is_thin() const {
    return punctuality_ != nullptr && placement().moving_to.empty() &&
           followers_.size() >= least_thin_replicas_;
  }
  bool holds_up_move() const;
  Index oldest() const { return end_.mark.index - slots_.size(); }
  Mark mark_at(Index index) const;
  /// For an entry that is forgotten, that of the oldest.
  uint64_t cost_before(Index index) const;
  /// How much may be sent and uncommitted.
  uint64_t window() const;
  Index end_of_next_append(const Follower& follower) const;
  const Follower& follower_of(NodeId node) const {
    return *std::ranges::find(followers_, node, &Follower::node);
  }

  const std::function<void(const Committed&)> on_commit_;
  Goal goal_ = Goal::kOpen;
  std::map<NodeId, Promise> promises_;
  std::vector<Follower> followers_;
  /// Every uncommitted entry, after the committed ones that a slow replica may still want.
  std::deque<Slot> slots_;
  Checkpoint end_;
  std::optional<Mark> idle_end_;
  /// Where its log may end, by index and hash, while no quorum holds what it has recovered. Until then a tail
  /// that it has abandoned may come back.
  std::map<std::pair<Index, uint64_t>, Position> own_marks_;
  uint64_t resumption_ = 0;  ///< See `Append`.
  Index base_ = 0;           ///< The length of the log that this epoch recovered.
  Index commit_ = 0;
  bool established_ = false;  ///< A quorum holds the recovered log under this epoch.
  bool stays_in_touch_ = false;
  Position acknowledged_;
  uint64_t total_cost_ = 0;  ///< Of all entries that ever had a slot.
  Time last_heard_by_all_;   ///< When it last sent something to every replica that listens.
  std::optional<Refused> refusal_;
  double lately_committed_ = 0;  ///< Bytes, which fade with `kWindowTime`.
  Duration stretch_{};           ///< What the last commit would have taken on empty links.
  Time last_commit_;
  std::vector<NodeId> readers_;         ///< See `share_commits`.
  Time commits_due_ = Time::max();      ///< For the replicas that no append has told by then.
  Punctuality* punctuality_ = nullptr;  ///< Set if it sends thin entries.
  uint64_t punctuality_changes_ = 0;    ///< When it last chose its holders.
  size_t least_thin_replicas_ = 0;
  Holders holders_;
  Index marks_until_ = 0;  ///< The other replicas are sent so many entries. Invariant: at most `commit_`.
  Time marks_released_at_;
  Round refused_rounds_ = 0;
  Round refused_until_ = 0;  ///< Rounds below this are not counted again.
};

}  // namespace seamgrid::roundlog
