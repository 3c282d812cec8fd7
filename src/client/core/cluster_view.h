#pragma once

#include <map>
#include <random>

#include "base/backoff.h"
#include "protocol/messages.h"
#include "runtime/failure_detector.h"

namespace seamgrid {

/// Every figure by which a client chooses among replicas. journal/decisions/routing.md says what each gains.
namespace routing {

using std::chrono::milliseconds;

/// A node gets work that is going well elsewhere only after this long without trouble. Each time that a hedge
/// beats it soon afterwards, the wait doubles.
constexpr Backoff kProbation{milliseconds(1000), milliseconds(32000)};
/// A link that lagged counts as slow for this long, since relaying relieves it and so hides its state.
constexpr Duration kRelayFor = milliseconds(300);
/// Relaying costs a second node every byte, and gains nothing if the replica itself is late. So the direct
/// way must take twice as long as a trial through another node, and this much more. See
/// journal/decisions/late-replicas.md.
constexpr Duration kRelayMustGain = milliseconds(10);
/// The longest that a backlog excuses a lag.
constexpr Duration kLongestDrain = milliseconds(3000);
/// Nothing excuses it for longer, while the node talks. The other links may be slow for good.
constexpr Duration kLongestExcuse = 2 * kLongestDrain;

/// A whole segment may stay undelivered for this long, and twice the stream's usual wait.
constexpr Duration kLeastTimeout = milliseconds(50);
/// A stream that gets nothing for this long is hedged, whatever the other nodes' loads. So it is whatever the
/// budget, unless the node's answers queue for `kLongQueue`.
constexpr Duration kStuck = milliseconds(2000);
/// The budget gives each stream a hedge in this time, and all can be had at once. Leaving a node that is only
/// suspect counts too: busy nodes are suspect in turn, and each move makes them busier.
constexpr Duration kTimePerHedge = milliseconds(5000);
/// What a node has queued for a stream that leaves it is carried for nothing, perhaps on the client's own
/// link. So a stream's hedge takes at least this many times the queue's length from the budget.
constexpr int kQueuesPerHedge = 8;
constexpr Duration kLongQueue = milliseconds(200);

/// A queue this long counts as much as all units being busy. A node with half of it takes no hedges.
constexpr Duration kFullQueue = milliseconds(20);
/// Loads are compared with up to this much added by chance, so that streams don't all choose one node.
constexpr double kLoadNoise = 0.5;
/// A stream moves only if its node would still have more load than the other, by this much and this share.
constexpr double kLeastGap = 0.02;
constexpr double kLeastRelativeGap = 0.1;
/// The share of the gap between two nodes that all clients together move at each report. An idle node gets
/// that from each of the others, and with twice this it overshoots.
constexpr double kGain = 0.03;

/// A client on a node's machine keeps its streams there up to this load. They then suffer one machine's
/// stalls and not two, and their corrections cross no network.
constexpr double kOwnNodeFull = 0.7;
/// Below this, each comes back by this chance at each report.
constexpr double kOwnNodeHasRoom = 0.55;
constexpr double kReturnChance = 0.1;

}  // namespace routing

/// What a client believes about the nodes to which it is connected: the failure detector's verdicts, and the
/// loads that they report. It is told the time.
class ClusterView {
 public:
  explicit ClusterView(uint64_t seed) : random_(seed) {}

  /// The client is a job's generator, on that node's machine.
  void set_own(NodeId node) { own_ = node; }

  /// Any frame counts. The first makes the node connected.
  void heard(NodeId node, Time now);
  /// The frame was a ping. Call it after `heard`.
  void on_ping(NodeId node, const wire::Ping& ping, Time now);
  /// Its connection is gone.
  void lost(NodeId node, Time now);
  /// It answered, but another node had to do its work.
  void blame(NodeId node, Time now);
  /// True if the caller must ping the node now. Only a link that is in use is worth hundreds of pings a
  /// second.
  bool take_ping(NodeId node, Time now, bool in_use = true);
  /// Returns whether any node has become connected or prompt, or ceased to be, since the last call.
  bool review(Time now);

  bool connected(NodeId node) const { return detector_.watches(node); }
  bool is_own(NodeId node) const { return own_ == node; }
  /// Connected, neither suspect nor absent, and not stalled by its own account. Its own node is never
  /// suspect.
  bool prompt(NodeId node) const { return state(node).prompt; }
  /// Prompt, and off probation.
  bool trusted(NodeId node, Time now) const { return prompt(node) && now >= state(node).trusted_from; }
  bool is_down(NodeId node, Time now) const { return !connected(node) || detector_.is_absent(node, now); }
  /// By its own account.
  bool is_unfit(NodeId node) const { return state(node).load && state(node).load->is_unfit; }

  /// About 1 when it is full. Nothing from a node of the first release.
  std::optional<double> load(NodeId node) const;
  /// The same for choosing among nodes, with some chance in it.
  double draw_load(NodeId node);
  bool is_overloaded(NodeId node) const;
  /// By more than chance would make it seem. Full nodes always differ a little, and a move between them only
  /// wastes work.
  bool is_less_loaded(NodeId node, NodeId than) const;
  /// Whether a stream with this much `wire::work_of` a second should move now. Each says yes by chance, so
  /// that clients who can't see each other together move no more than evens the loads.
  bool should_move(double work_per_s, NodeId from, NodeId to);

  /// Never 0. A node may still be answering a stream's earlier consumer, so the client uses no number again.
  uint32_t new_subscription() { return last_subscription_ = last_subscription_ % UINT32_MAX + 1; }

  void set_streams(size_t count) { streams_ = count; }
  /// For a stream that would leave this node. False if the budget is spent.
  bool take_hedge(NodeId from, Time now);
  bool has_long_queue(NodeId node) const { return detector_.queueing(node) >= routing::kLongQueue; }

  /// A majority usually does without a replica that lags, but not once others are down. Then this gives a
  /// node through which its appends could go.
  std::optional<NodeId> relay_for(NodeId replica, StreamId stream,
                                  const roundlog::Placement& placement) const;
  /// Whether a trial has shown that they should.
  bool is_relay_quicker(NodeId replica) const { return state(replica).is_relayed; }
  /// The number of a trial to send through a relay now, if one is due. It races the next answer to a ping.
  std::optional<uint16_t> take_trial(NodeId replica, Time now);
  void on_trial_answered(NodeId replica, uint16_t number, Time now);

 private:
  struct Trial {
    uint16_t number = 0;
    Time sent;
    Time wins_at = Time::max();  ///< Set by its answer.
  };
  struct Node {
    bool prompt = false;
    bool slow = false;  ///< It lags, or `is_relayed`.
    bool is_relayed = false;
    Time relayed_until;
    Time drains_until;           ///< Until then its lag is put down to the backlog that a stall has left.
    Time late_since;             ///< It has been suspect, though lively, ever since.
    std::optional<Trial> trial;  ///< Until a ping is answered.
    bool has_trial_won = false;  ///< The last to be decided since it began to lag.
    Time trusted_from;
    Duration probation{};  ///< The last one for blame.
    std::optional<wire::Load> load;
  };

  const Node& state(NodeId node) const;
  double chance() { return std::uniform_real_distribution<>()(random_); }

  FailureDetector detector_;
  std::map<NodeId, Node> nodes_;
  std::minstd_rand random_;
  std::optional<NodeId> own_;
  size_t streams_ = 0;
  uint32_t last_subscription_ = 0;
  Time hedges_paid_;      ///< When the hedges so far will be within the budget.
  Time all_drain_until_;  ///< What a stalled node or client held up goes to every replica.
  uint16_t trials_ = 0;
  bool any_slow_ = false;
  bool changed_ = false;
};

}  // namespace seamgrid
