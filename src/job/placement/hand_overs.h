#pragma once

#include <functional>
#include <unordered_map>

#include "job/placement/crew.h"
#include "job/streams/share.h"

namespace seamgrid {

/// A job's stream that is placed on this node, or was when this generator took it.
struct KnownStream {
  StreamRecord record;
  bool is_placed = true;
  bool has_started = false;  ///< Its run's clocks have.
  Share* share = nullptr;    ///< Null unless this generator could take it.
  double work = 0;           ///< Known with `share`, like the next two.
  std::optional<Spell> spell;
  bool is_resting = false;
  bool is_fragile = false;     ///< See `TakeoverPolicy`.
  bool has_moved = false;      ///< Since its clock started.
  Time moved_at;               ///< When its clock started, or this generator last took or offered it.
  std::optional<NodeId> heir;  ///< That this generator has named in its spell, like the next.
  std::optional<NodeId> second_heir;
  bool is_cold = false;  ///< This node couldn't decode it at once.

  bool may_be_taken() const { return share != nullptr && is_placed && !spell && !is_resting; }
};

struct KnownStreams {
  std::unordered_map<StreamId, KnownStream> all;
  std::vector<KnownStream*> held;  ///< Invariant: exactly those with a spell.
  bool have_new_claims = false;    ///< `held` or its heirs have changed since the last beat.

  /// A stream that is to go to another cell, once that has a replica. Its work counts there already.
  struct Promise {
    NodeId peer = 0;
    double work = 0;
    Time deadline;
  };
  std::map<StreamId, Promise> promised;  ///< To stand-ins.
  std::map<StreamId, Promise> expected;  ///< As a stand-in.

  KnownStream* find(StreamId id) {
    const auto found = all.find(id);
    return found != all.end() ? &found->second : nullptr;
  }
  void bid(KnownStream& stream, std::optional<Time> last_progress, Time now) {
    stream.share->bid(stream.record, last_progress);
    stream.spell.emplace();
    stream.moved_at = now;
    stream.has_moved = stream.has_started;
    stream.heir = stream.second_heir = std::nullopt;
    held.push_back(&stream);
    expected.erase(stream.record.id);
    have_new_claims = true;
  }
};

using SendTakeoverMail = std::function<void(NodeId to, const TakeoverMail&)>;

/// Moves streams between generators that are both alive: all from a machine that is shunned, and otherwise a
/// few at a time, from more expected work for its capacity to less. Each of the latter lowers the greater of
/// two machines' loads, so they come to an end.
///
/// No step is needed for safety. If one is lost, the stream shows no progress, and is taken over.
class HandOvers {
 public:
  HandOvers(KnownStreams& streams, const Crew& crew, SendTakeoverMail send)
      : streams_(streams), crew_(crew), send_(std::move(send)) {}

  void on_mail(NodeId from, const StreamOffer& offer, Time now);
  void on_mail(NodeId from, const OfferAnswer& answer, Time now);
  void on_mail(NodeId from, const StreamStopped& stopped, Time now);
  void on_mail(NodeId from, const Baton& baton, Time now);
  void on_down(NodeId node);

  // From the shares.

  void on_prepared(StreamId stream);
  void on_stopped(StreamId stream);
  void on_baton(StreamId stream, Blob state);

  /// Unless that stream is being handed over already.
  void offer(NodeId to, const StreamOffer& offer, Time now);
  /// Ends those that have failed, and makes new offers.
  void review(Time now);
  /// That this generator will have when those under way are over.
  double work() const;
  /// The most work for its capacity that another may have with a stream of this one's, if the move is to even
  /// them out.
  double most_load_elsewhere(double own_work) const;
  /// Its successor is about to bid.
  bool is_accepted(StreamId stream) const {
    return outgoing_.contains(stream) && outgoing_.at(stream).stage != Stage::kOffered;
  }
  bool is_leaving(StreamId stream) const {
    return outgoing_.contains(stream) || streams_.promised.contains(stream);
  }

 private:
  enum class Stage : uint8_t { kOffered, kAccepted, kStopped };
  struct Move {
    NodeId peer = 0;
    Time deadline;
    Stage stage = Stage::kOffered;
    bool has_backlog =
        false;  ///< Its producer sends rounds until the baton, so no successor may fence it before.
  };
  using Moves = std::map<StreamId, Move>;

  /// Null unless that stream's move is with that peer, and at that stage.
  static Move* find(Moves& moves, StreamId stream, NodeId peer, Stage stage);
  void end_failed(Time now);
  void make_offers(Time now);

  KnownStreams& streams_;
  const Crew& crew_;
  const SendTakeoverMail send_;
  Moves outgoing_;
  Moves incoming_;  ///< Invariant: a spell that awaits a baton has one here, at `kStopped`.
  Time next_offer_;
  Time next_welcome_;
};

}  // namespace seamgrid
