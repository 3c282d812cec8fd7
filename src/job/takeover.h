#pragma once

#include "job/hand_overs.h"

namespace seamgrid {

/// Decides which of the jobs' streams one generator has. It has no clock or socket of its own.
///
/// A stream stays where it is until its generator hands it over, or the generators of a majority of its
/// replicas see no progress in it. Progress is its generator's word, or new rounds on the voter's own
/// replica. A generator withholds its word from a stream that is held up, unless most others are as late.
///
/// The vote is Raft's pre-vote: a generator that is cut off never bids, and so evicts nobody. Views that
/// differ can only cost a second bid, since the log's epochs decide who has the stream.
class Takeover {
 public:
  struct Run {
    Share* share = nullptr;  ///< Null while this generator can take none of its streams.
    bool has_started = false;
  };

  Takeover(NodeId self, SendTakeoverMail send, Time now);
  Takeover(const Takeover&) = delete;
  Takeover& operator=(const Takeover&) = delete;

  /// The streams of those runs that are placed on this node. The shares must last until the next call.
  void follow(const std::vector<StreamRecord>& streams, std::map<RunTag, Run> runs, Time now);
  /// The generators that it must have links to.
  std::vector<NodeId> peers() const { return crew_.peers(); }

  /// What this node's replica of a stream has. `unused` is the time since a client last spoke of it there.
  void on_replica(StreamId stream, Round committed, bool is_done, Duration unused, Time now);
  void on_disk(bool is_stalled) { disk_is_stalled_ = is_stalled; }
  void on_mail(NodeId from, const TakeoverMail& mail, Time now);
  /// The link to that generator has closed.
  void on_down(NodeId node, Time now);
  /// A share has something to tell that can't wait for the next beat.
  void look_at_shares();
  /// Call it every `kTick`.
  void tick(Time now);

  Health health() const { return crew_.health(); }
  bool is_slow() const { return health() >= Health::kLate || crew_.has_slow_disk(); }

 private:
  struct HeardClaim {
    Time progress_at;
    bool is_withheld = false;
  };
  /// What this generator has seen of a stream. Times are by `awake`.
  struct Watch {
    std::map<NodeId, HeardClaim> claims;  ///< Invariant: those of each peer's last beat, while it is up.
    std::optional<NodeId> heir;           ///< By the last claim, which may be this generator's.
    Time progress_at;                     ///< By all but `claims`.
    Time closed_at = Time::min();         ///< When the link to its last generator did.
    std::optional<Round> committed;       ///< Nothing until its own node has shown the replica.
    Blob baton;                           ///< The last spare one.
    bool is_done = false;
    bool votes = false;
    std::optional<Time> outvoted_since;

    /// Returns whether that node had one.
    bool end_claim(NodeId node);
  };

  /// The time, less this generator's own stalls. Nobody else is to blame for what it missed in those.
  Time awake(Time now);
  void on_beat(NodeId from, const Beat& beat, Time now);
  static Time last_progress(const Watch& watch);
  /// Returns whether the others should hear of it at once.
  bool consider(KnownStream& stream, Watch& watch, Time now);
  size_t count_votes(const StreamRecord& stream, Time now) const;
  /// How long those get that should take it before this generator does.
  Duration turns_before(const KnownStream& stream, const Watch& watch, Time now) const;
  void name_heirs(Time now);
  void send_beats(Time now);

  const NodeId self_;
  const SendTakeoverMail send_;
  std::map<RunTag, Run> runs_;
  KnownStreams streams_;
  std::map<StreamId, Watch> watches_;  ///< Invariant: one for each of `streams_`.
  std::map<NodeId, Beat> beats_;       ///< Each peer's last, while it is up.
  Crew crew_;
  HandOvers hand_overs_{streams_, crew_, send_};
  double streams_lateness_ = 0;  ///< At the last look.
  bool disk_is_stalled_ = false;

  Time ticked_at_;
  Time called_at_;
  Duration stalled_{};
  // By `awake`.
  Time next_beat_;
  Time next_heirs_;
  bool has_news_ = false;  ///< A link has closed, or votes have changed.
};

}  // namespace seamgrid
