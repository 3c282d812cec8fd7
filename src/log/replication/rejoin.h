#pragma once

#include "log/replication/filler.h"
#include "log/replication/repair.h"

namespace seamgrid::roundlog {

/// Of two histories, the one with more committed entries goes on.
bool outlasts(const Summary& one, const Summary& other);

/// Wins back the vote of replicas that may have forgotten what they promised or saved. Each takes a new
/// incarnation, which voids its votes still in flight, and then copies the best of what its peers hold.
///
/// Once a majority's disks have gone back, a stream may have two histories, and an old disk may come from the
/// one that was given up. So a lost replica has no say, and two whole ones that contradict each other both
/// stop voting. Only an operator overrides either.
class Rejoin {
 public:
  Rejoin(const ServiceOptions& options, Store& store, Peers& peers, Repair& repair, Filler& filler)
      : options_(options), store_(store), peers_(peers), repair_(repair), filler_(filler) {}

  /// Starts afresh, if the replica is a member of its placement and doesn't vote.
  void begin(Replica& replica);
  void forget(StreamId stream);
  void catalog_is_current() { catalog_is_current_ = true; }
  /// Asks again. Call it every so often while the replica doesn't vote.
  void retry(Replica& replica);
  /// Goes as far as the responses so far, and the replica's log, allow.
  void advance(Replica& replica);

  /// For a disk that is found to be old: each vote that was won on its word is lost with it. A twin may have
  /// outdated `all` of them.
  void distrust_votes(bool all);
  bool accepts_losses(StreamId stream) const;
  /// Whether the replica may take the other's promises, cursor and epoch.
  bool heeds(const Replica& replica, const Summary& other) const;
  /// It is lost, and keeps its cursor and rounds as they are until voters or an operator decide.
  bool is_undecided(const Replica& replica) const;
  /// It has restarted, and too few have answered to tell whether their history is its own.
  bool awaits_first_answers(const Replica& replica) const;
  /// Whether that node has answered since the replica stopped voting.
  bool has_answered(const Replica& replica, NodeId node) const;
  /// Those on which it would vote.
  std::vector<Summary> answers(const Replica& replica) const;
  /// Whether the source, or one of its history that has answered, shows that it has all of the replica's log.
  bool is_continued(const Replica& replica, const Summary& source) const;
  /// Whether a quorum said in those answers that its disks have gone back. True only once.
  bool take_news_of_old_disks(const Replica& replica);
  /// The other has committed entries that contradict the replica's.
  void on_fork(Replica& replica, const Summary& other);

  /// Makes a voter ask its peers, as after a restart.
  void stop_voting(Replica& replica);
  /// A quorum has said that it has no cursor as far as the one for which rounds were released.
  void on_cursor_lost(Replica& replica);

  /// The streams that wait although their replicas answer, since too few of those are surely whole, or they
  /// disagree.
  std::vector<StreamId> streams_in_doubt() const;
  /// The nodes whose answers some replica lacks and can't do without, each with one such stream.
  std::map<NodeId, StreamId> awaited() const;
  /// Lets each replica that now waits go on from the best that any replica holds, once all have answered.
  void accept_losses(const FormerHolders& former_holders);

  void on_request(NodeId from, const RecoveryRequest& request, bool is_unused, bool is_disk_stuck);
  /// The replica must have absorbed the response's summary.
  void on_response(NodeId from, Replica& replica, const RecoveryResponse& response);

 private:
  /// A node may be heard and yet never answer, as with a full disk, or without the catalog. This is just over
  /// the 3 s after which it calls its own disk stuck.
  static constexpr uint32_t kMostUnanswered = 22;

  struct Attempt {
    uint64_t nonce = 0;
    Incarnation incarnation = 0;  ///< 0 while it finds out the last.
    std::map<NodeId, RecoveryResponse> responses;
    std::set<NodeId> answered;            ///< Under any nonce.
    std::vector<NodeId> lately_answered;  ///< Since the last retry.
    /// For each replica, how many requests in a row it has left unanswered while a majority answered.
    std::map<NodeId, uint32_t> unanswered;
    bool is_copying =
        false;  ///< Voters' answers have sufficed since the last retry, and it lacks only entries.
    uint32_t quiet_retries = 0;
    uint32_t retries_until_its_turn = 0;  ///< Until then it asks only if its stream can't spare it.
    std::set<NodeId> old_disks;           ///< Those that said so before it took an incarnation.
    bool accepts_losses = false;
    std::vector<NodeId> former_holders;  ///< The operator's order named them, and they are heard too.
    // The replica's, before it asked under this nonce.
    Progress released;
    Index first = 0;
    Round first_round = 0;
    Index end = 0;
    std::array<Epoch, 2> writers;  ///< Of its entries, and of its cursor.
    bool is_at_odds =
        false;            ///< The answers suffice, but the log and the cursor don't fit them or each other.
    bool forked = false;  ///< The replica is whole, and so is another that contradicts it.
    bool gave_up_rounds = false;  ///< Since no disk had some thin entry's bytes.
  };

  /// What the replicas that answered amount to, this one included.
  struct Tally {
    size_t answered = 0;
    size_t whole = 0;
    size_t voters = 0;
    bool all_blank = true;
    bool rest_are_absent = true;
  };

  uint64_t fresh_nonce();
  void ask_afresh(const Replica& replica, Attempt& attempt);
  /// Any peer that has more of the best one's log, so that no one machine sends all that a node has missed.
  static NodeId spread(const Replica& replica, const Attempt& attempt, NodeId best);
  /// The replicas, and the former holders.
  static std::vector<NodeId> witnesses(const Replica& replica, const Attempt& attempt);
  void count_unanswered(const Replica& replica, Attempt& attempt) const;
  Tally tally(const Replica& replica, const Attempt& attempt) const;
  /// Whether the other replicas seem to have a quorum of voters, even if one more fails.
  bool can_be_spared(const Replica& replica) const;
  void send_requests(const Replica& replica, const Attempt& attempt);
  /// False while it lacks the bytes of a thin entry. It may have had any of them, and have lost them.
  bool gather_bytes(Replica& replica, Attempt& attempt);
  bool suffices(const Replica& replica, const Attempt& attempt) const;
  /// Whether no better evidence can be had, as after a power loss everywhere, and a majority says so itself.
  static bool has_heard_all_it_can(const Replica& replica, const Tally& found);
  /// Whether its disk may have gone back, so that only the other replicas, or an operator, can vouch for it.
  static bool needs_the_rest(const Replica& replica, const Tally& found);
  bool has_enough_voters(const Replica& replica, const Attempt& attempt) const;
  /// Whether it is lost, and goes on from what voters say.
  bool defers_to_voters(const Replica& replica, const Attempt& attempt) const;
  /// For a lost replica that all have answered, and whose clients opened after a resumption that an intact
  /// one missed. They outrank that one's if their history goes on, and otherwise its producer is forgotten.
  void choose_owners(Replica& replica, const Attempt& attempt);
  static bool yield_to_owners_of(const std::vector<Summary>& voters, const std::array<Epoch, 2>& when_asked,
                                 Replica& replica);
  void give_up_claims(Replica& replica, const Attempt& attempt);
  void discard(Replica& replica, Attempt& attempt);
  /// Whether the latest cursor among the answers is behind what was released or discarded before they were
  /// asked for. One history never has that.
  bool has_lost_cursor(const Replica& replica, const Attempt& attempt) const;
  /// Whether another replica has the rounds from `needed` on, as far as this one's log goes.
  static bool has_fuller_peer(const Replica& replica, const Attempt& attempt, Round needed);
  /// Whether a later writer has gone on from a log that ends before the replica's starts. One history never
  /// has that, and no mark can show that there are two.
  bool voters_went_on(const Replica& replica, const Attempt& attempt) const;
  /// Before it takes another resumption's number.
  static void note_past(Replica& replica, const Attempt& attempt);
  /// For a cursor whose rounds are gone: it goes on from the first shot that can be decoded, without its
  /// state.
  void restart_cursor(Replica& replica, const Progress& released);
  void skip_to_cursor(Replica& replica);
  /// The replica's `Votes::resumption` once it votes on these answers.
  std::optional<uint64_t> resumption_after(const Replica& replica, const Attempt& attempt) const;

  const ServiceOptions& options_;
  Store& store_;
  Peers& peers_;
  Repair& repair_;
  Filler& filler_;
  std::map<StreamId, Attempt> attempts_;
  std::set<StreamId> on_disks_word_;  ///< Voters that didn't have enough other voters to go by.
  std::set<NodeId> also_rejoining_;   ///< Have answered without a vote, since there was last no attempt.
  uint64_t nonces_ = 0;
  bool catalog_is_current_ = false;
};

}  // namespace seamgrid::roundlog
