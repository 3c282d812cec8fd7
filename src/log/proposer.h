#pragma once

#include <functional>
#include <map>
#include <set>
#include <utility>

#include "base/clock.h"
#include "log/messages.h"

namespace seamgrid::roundlog {

/// Must not block or call back. It may drop the request, as when a connection's queue is full.
using SendRequest = std::function<void(NodeId to, const Request&)>;

struct ProposerOptions {
  StreamId stream = 0;
  Placement placement;
  uint64_t identity = 0;  ///< Random, and so different for each proposer.
  SendRequest send;
  /// Set by a node that acts in the owner's place: the greatest epoch that it has seen.
  std::optional<Epoch> coordinates_for;
  /// To a node and back, while nothing is queued.
  std::function<Duration(NodeId)> round_trip = [](NodeId) { return Duration(); };
  /// For the cursor writer of a client that is the stream's producer too: see `wanted_leave`.
  bool needs_leave = false;
};

/// Paxos's proposer, which a writer and a cursor writer both are: winning an epoch from a quorum, and winning
/// another after being fenced by a node or after the stream has moved. Single-threaded, with no clock or
/// socket of its own.
class Proposer {
 public:
  Proposer(const Proposer&) = delete;
  Proposer& operator=(const Proposer&) = delete;
  virtual ~Proposer() = default;

  /// Give it every reply for its stream. It ignores those meant for other proposers.
  void receive(NodeId from, const Reply& reply, Time now);
  /// Call it every 10 ms or so. It returns at once before `deadline`.
  void tick(Time now);
  Time deadline() const { return deadline_; }

  const Placement& placement() const { return options_.placement; }
  /// Takes the catalog's placement, if it is newer, or if the replicas have ceased to answer: a restore may
  /// have undone a move.
  void set_placement(const Placement& placement, Time now);
  /// True, once, after a replica disowned the stream. Ask the catalog whether it has moved or was deleted.
  bool take_doubt() { return std::exchange(doubt_, false); }
  /// A newer owner has opened the stream, perhaps while this proposer was still opening. This is for good.
  bool superseded() const { return superseded_; }
  /// It is `superseded` because the replicas no longer have what they had acknowledged.
  bool found_loss() const { return found_loss_; }

  /// Two clients that each open both ends of a stream could each win one, and both be stopped. So the cursor
  /// goes to whoever has the producer. One that `needs_leave` bids in no generation without it, and yields to
  /// no rival while it opens. This is the generation that it waits for, or 0.
  ///
  /// Give leave only after proving, later than this asked, that its producer is still the latest. A newer
  /// producer then opens after this proposer's survey. So its cursor writer bids in no lower generation, and
  /// once that has opened, this one's bid fences nobody however late it comes.
  uint32_t wanted_leave() const;
  void give_leave(uint32_t generation, Time now);

 protected:
  explicit Proposer(ProposerOptions options);

  /// Asks the replicas for a greater epoch.
  void campaign(Time now);
  /// Counts a promise. True when it completes a quorum; `voters` are then those whose promises count.
  bool count_promise(NodeId from);
  const std::vector<NodeId>& voters() const { return voters_; }
  /// From now on a newer owner ends this proposer, where before it was outbid.
  void settle_ownership();
  /// The replica's answer doesn't fit what it or others said before. Every quorum has one that does, unless
  /// disks have gone back, so a quorum of these starts a campaign, which will tell. True if it has.
  bool count_dissent(NodeId from, Time now);
  void stop_for_loss() { superseded_ = found_loss_ = true; }

  void send(NodeId to, decltype(Request::body) body) const;
  void broadcast(decltype(Request::body) body) const;
  Duration round_trip(NodeId to) const { return options_.round_trip(to); }
  void wake_at(Time time) { deadline_ = std::min(deadline_, time); }
  bool campaigning() const { return campaigning_; }
  StreamId stream() const { return options_.stream; }
  const Epoch& epoch() const { return epoch_; }
  bool is_owner() const { return owned_ && !options_.coordinates_for; }
  bool is_opening() const { return !owned_ && !options_.coordinates_for; }

 private:
  virtual decltype(Request::body) bid() const = 0;
  /// Only for this epoch.
  virtual void on_reply(NodeId from, const Reply& reply, Time now) = 0;
  /// The node has rejoined, so that its earlier votes are void.
  virtual void on_rejoined(NodeId node, Time now) = 0;
  /// Only while it holds an epoch. It must call `wake_at` for whatever is still due.
  virtual void on_deadline(Time now) = 0;

  void on_disowned(NodeId from, bool lacks_read, Time now);
  bool has_heard_quorum() const;
  void note_predecessor(NodeId from, const Reply& reply);
  /// Whether a quorum has promised the greatest generation that it has seen.
  bool is_level() const;
  std::optional<Epoch> next_survey() const;
  void on_surveyed(const Reply& reply, Time now);
  bool is_successor(const Epoch& accepted) const;
  bool is_newer_owner(const Epoch& accepted) const;
  void on_fenced(const Fenced& fenced, Time now);
  void send_bids(Time now);

  ProposerOptions options_;
  Epoch epoch_;
  Epoch greatest_seen_;
  Epoch greatest_accepted_;  ///< By those who have promised it something.
  /// The first replicas to answer, up to a quorum, and the greatest epoch that they had seen. Whoever had
  /// opened the stream before this proposer began is no greater.
  std::vector<NodeId> first_answers_;
  Epoch predecessor_;
  std::set<uint64_t> earlier_owners_{0};  ///< Of the epochs that they had seen.
  std::map<NodeId, uint32_t>
      generations_;                ///< The greatest that each has promised, by its word to an opener.
  bool surveying_ = false;         ///< `epoch_` is from `next_survey`, and isn't meant to win.
  std::vector<NodeId> disowners_;  ///< They know nothing of this owner, by their answers to its present bid.
  std::vector<NodeId> lackers_;    ///< They know it, but lack what it has read.
  Incarnations incarnations_;      ///< From the replies in this epoch.
  std::vector<NodeId> voters_;
  std::vector<NodeId> dissenters_;  ///< By their last answer in this epoch.
  Time deadline_ = Time::max();
  Time answered_at_;  ///< By a replica that knows its placement, or when it last took one.
  Duration bid_interval_{};
  uint32_t defeats_ = 0;  ///< In a row.
  uint32_t leave_ = 0;    ///< The greatest generation that it was given leave for.
  bool campaigning_ = true;
  bool backing_off_ = false;  ///< `epoch_` is beaten, and the next campaign starts at the deadline.
  bool generation_is_taken_ =
      false;                    ///< `epoch_` is the greatest, but a rival opened first in its generation.
  std::optional<Epoch> owned_;  ///< The last under which a quorum saved something of its own.
  bool found_loss_ = false;
  bool superseded_ = false;
  bool doubt_ = false;
};

}  // namespace seamgrid::roundlog
