#pragma once

#include "job/placement/shedding.h"

namespace seamgrid {

/// Decides which of the jobs' streams one generator has. It has no clock or socket of its own.
///
/// A stream stays where it is until its generator hands it over, or the generators of a majority of its
/// replicas see no progress in it. Progress is its generator's word, or new rounds on the voter's own
/// replica. A generator withholds its word from a stream that is held up, if it hears no majority, or is late
/// and can't hand the stream over, or has long been stuck with it while the voter keeps up. A stream that
/// commits is taken only if it is *stranded*: a shunned generator has long held it up, while the voters' own
/// links are prompt.
///
/// The vote is Raft's pre-vote: a generator that is cut off never bids, and so evicts nobody. Views that
/// differ can only cost a second bid, since the log's epochs decide who has the stream.
///
/// A beat renews all of its sender's claims, so another generator's stream costs nothing while that one is
/// well.
class Takeover {
 public:
  struct Run {
    Share* share = nullptr;  ///< Null while this generator can take none of its streams.
    bool has_started = false;
  };

  Takeover(NodeId self, SendTakeoverMail send, Shedding::MoveReplica move, Time now);
  Takeover(const Takeover&) = delete;
  Takeover& operator=(const Takeover&) = delete;

  /// The streams of those runs that are placed on this node. The shares must last until the next call.
  void follow(const std::vector<StreamRecord>& streams, const std::map<RunTag, Run>& runs, Time now);
  /// See `Vitals::forgone`.
  void forgo(std::vector<RunTag> runs) { forgone_ = std::move(runs); }
  /// While its node doesn't, it would hear of no replica that it was given, and so stands in for nobody.
  void set_follows_catalog(bool follows) { follows_catalog_ = follows; }
  /// The generators that it must have links to.
  std::set<NodeId> peers() const;
  void set_cells(Cells cells) { shedding_.set_cells(std::move(cells)); }

  /// What this node's replica of a stream has.
  struct Replica {
    Round committed = 0;
    bool is_done = false;
    Duration unused{};  ///< Since a client last spoke of it there.
    bool is_cold = false;
  };
  void on_replica(StreamId stream, const Replica& replica, Time now);
  void on_node(const NodeGauges& gauges) { gauges_ = gauges; }
  void on_mail(NodeId from, const TakeoverMail& mail, Time now);
  /// The link to that generator has closed.
  void on_down(NodeId node, Time now);
  /// A share has something to tell that can't wait for the next beat.
  void look_at_shares();
  /// Call it every `kTick`. It takes any longer gap for a stall.
  void tick(Time now);
  /// Acts on votes and closed links, which would otherwise wait for the next tick.
  void hurry(Time now) { review(awake(now)); }
  bool has_news() const { return has_news_; }

  Health health() const { return crew_.health(); }
  bool is_slow() const {
    return health() >= Health::kLate || crew_.gauge().has_slow_disk() || crew_.has_slow_units();
  }

 private:
  /// What this generator has seen of a stream. Times are by `awake`.
  struct Watch {
    std::vector<NodeId> claimants;  ///< Invariant: the peers whose `Peer::claims` have it, the newest last.
    std::optional<NodeId> heir;     ///< By the last claim, which may be this generator's.
    std::optional<NodeId> second_heir;
    Time progress_at;                ///< By all but `claimants`.
    Time closed_at = Time::min();    ///< When the link to its last generator did.
    std::optional<Round> committed;  ///< Nothing until its own node has shown the replica.
    Blob baton;                      ///< The last spare one, which may be its own.
    bool is_done = false;
    bool votes = false;
    std::optional<Time> outvoted_since;
  };
  struct Peer {
    Beat beat;  ///< Its last, without the claims. Empty while it is down, like the next two.
    std::vector<Claim> claims;
    uint64_t claims_sum = 0;
    bool vouches = false;           ///< It was present at the last look.
    std::vector<Claim> own_claims;  ///< For it.
    uint64_t own_sum = 0;
  };
  struct FollowedRun : Run {
    std::vector<KnownStream*> streams;  ///< By index, and null where unknown.
    std::set<uint32_t> resting;
  };

  /// The time, less this generator's own stalls. Nobody else is to blame for what it missed in those.
  Time awake(Time now);
  void review(Time now);
  void on_beat(NodeId from, const Beat& beat, Time now);
  /// Those that end count as progress until the peer's last beat.
  void set_claims(NodeId node, std::vector<Claim> claims, std::optional<Time> closed_at);
  static Duration hold_up(const Peer& peer, StreamId stream);
  Time last_progress(StreamId stream, const Watch& watch) const;
  /// These two return whether the others should hear of it at once.
  bool consider_doubtful(Time now);
  bool consider(KnownStream& stream, Watch& watch, Time now);
  size_t count_votes(const StreamRecord& stream, Time now) const;
  /// How long those get that should take it before this generator does.
  Duration turns_before(const KnownStream& stream, const Watch& watch, Time now) const;
  /// Returns the sum of its clocked streams' lateness, and their number.
  std::pair<double, size_t> look_at(FollowedRun& run);
  /// Its heirs get its spare baton at the next look.
  void bequeath(const KnownStream& stream);
  void name_heirs(Time now);
  /// `bequeathed` is the work that each first heir gets.
  void name_second_heirs(const std::vector<KnownStream*>& held, std::map<NodeId, double> bequeathed,
                         Time now);
  void make_claims();
  std::vector<RunTag> ready_runs() const;
  void send_beats(Time now);

  const NodeId self_;
  const SendTakeoverMail send_;
  std::map<RunTag, FollowedRun> runs_;
  std::vector<RunTag> forgone_;
  bool follows_catalog_ = true;
  KnownStreams streams_;
  std::unordered_map<StreamId, Watch> watches_;  ///< Invariant: one for each of `streams_`.
  std::map<NodeId, Peer> peers_;                 ///< Invariant: one for each of the crew's.
  /// Invariant: any other stream is held here, done, or claimed without a hold-up by a peer that `vouches`.
  std::set<StreamId> doubtful_;
  size_t cold_ = 0;  ///< Of `streams_`.
  std::map<NodeId, SpareBatons> unsent_batons_;
  PeerHealth peer_health_{self_};
  Crew crew_;
  HandOvers hand_overs_{streams_, crew_, send_};
  Shedding shedding_;
  double streams_lateness_ = 0;  ///< At the last look.
  double work_ = 0;              ///< At the last beat.
  NodeGauges gauges_;

  Time ticked_at_;
  Time called_at_;
  Duration stalled_{};
  // By `awake`.
  Time looked_at_;
  Time next_beat_;
  Time next_heirs_;
  Time next_vote_ = Time::max();  ///< When its patience with a stream may next end.
  bool has_news_ = false;         ///< A link has closed, or votes have changed.
};

}  // namespace seamgrid
