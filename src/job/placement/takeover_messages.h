#pragma once

// What generators say to each other about who has which stream. Any of it may be lost.

#include <algorithm>
#include <variant>

#include "base/bytes.h"
#include "catalog/catalog.h"

namespace seamgrid {

/// In the order in which machines take the streams of one that has failed.
enum class Health : uint8_t {
  kFit,      ///< Only such a machine is handed streams.
  kProving,  ///< It has lately started, or been cut off.
  kLate,     ///< It keeps what the others have no room for.
  kShunned,  ///< It hands over all its streams.
};

/// For each of these, the recent mean of the doublings by which its delay has passed what is prompt. Machines
/// are compared in each alone, since one without streams would otherwise always seem the best.
struct Lateness {
  double machine = 0;  ///< Its generator's loop, and its links.
  double streams = 0;  ///< Their commit points.
  double disk = 0;
  SG_FIELDS(machine, streams, disk)

  /// For its streams, which need only a majority's disks.
  double worst() const { return std::max(machine, streams); }
};

/// What a generator says of its machine.
struct Vitals {
  Health health = Health::kProving;
  Lateness lateness;
  double work = 0;            ///< That is expected of its streams, and of those that are on their way to it.
  std::vector<RunTag> ready;  ///< The runs whose streams it could take.
  int64_t sent_us = 0;        ///< By its own clock.
  /// The receiver's last `sent_us`, plus the time since that came.
  std::optional<int64_t> echo_us;
  double record = 0;    ///< `Lateness::worst`, for the previous release.
  double capacity = 1;  ///< Machines get work in proportion to this.
  double speed = 0;     ///< See `NodeNews`.
  double jitter_ms = 0;
  double usual_speed = 0;       ///< In its cell, which `capacity` goes by.
  double busy = 0;              ///< See `NodeNews`.
  std::vector<RunTag> forgone;  ///< The runs that it can't get ready for.
  /// How busy it asks its mates' units to become, so that it has less to do. 0 for not at all. See `Relief`.
  double plea = 0;
  bool is_relieved = false;  ///< Its plea has been met, in part at least.
  SG_FIELDS(health, lateness, work, ready, sent_us, echo_us, record, capacity, speed, jitter_ms, usual_speed,
            busy, forgone, plea, is_relieved)

  bool is_ready(RunTag run) const { return std::ranges::count(ready, run) != 0; }
};

/// The sender has the stream, or is bidding for it.
struct Claim {
  StreamId stream = 0;
  NodeId heir = 0;                    ///< Who should take it if the sender fails.
  std::optional<NodeId> second_heir;  ///< And if that one fails with it.
  SG_FIELDS(stream, heir, second_heir)
};

/// A stream that the sender claims has been held up for so long, and it can blame nobody else.
struct HoldUp {
  StreamId stream = 0;
  uint32_t ms = 0;
  SG_FIELDS(stream, ms)
};

/// Each replaces the last. Its lists name only streams of which the receiver is a replica, in order.
struct Beat {
  Vitals vitals;
  uint64_t claims_sum = 0;                   ///< The checksum of the sender's claims.
  std::optional<std::vector<Claim>> claims;  ///< Left out once the receiver has said that it knows them.
  uint64_t known_sum = 0;                    ///< Of the receiver's claims, as the sender knows them.
  std::vector<HoldUp> hold_ups;
  std::vector<StreamId> votes;  ///< The streams in which the sender sees no progress.
  SG_FIELDS(vitals, claims_sum, claims, known_sum, hold_ups, votes)
};

/// For the streams' heir, in case the sender fails.
struct SpareBatons {
  std::map<StreamId, Blob> states;
  SG_FIELDS(states)
};

// A hand-over is these four, in this order.

struct StreamOffer {
  StreamId stream = 0;
  /// If the offer is only to even out the work: the most that the receiver may have with it.
  std::optional<double> most_work;
  SG_FIELDS(stream, most_work)
};

struct OfferAnswer {
  StreamId stream = 0;
  bool is_prepared = false;  ///< If not, it declines.
  SG_FIELDS(stream, is_prepared)
};

/// The sender has offered its last batch, so the successor should bid.
struct StreamStopped {
  StreamId stream = 0;
  SG_FIELDS(stream)
};

struct Baton {
  StreamId stream = 0;
  Blob state;  ///< See `Share::pass`.
  SG_FIELDS(stream, state)
};

// Before a stream can be handed to another cell, these two find a machine that has room.

struct RoomRequest {
  struct Choice {
    StreamId stream = 0;
    RunTag run = 0;
    double work = 0;
    SG_FIELDS(stream, run, work)
  };
  std::vector<Choice> choices;  ///< The largest first. A request without any keeps the way back open.
  double most_load = 0;         ///< That the receiver may have with one of them.
  double most_even_load = 0;    ///< And once its cell has evened that out.
  double usual_speed = 0;       ///< As in `Vitals`.
  SG_FIELDS(choices, most_load, most_even_load, usual_speed)
};

struct RoomAnswer {
  std::optional<StreamId> stream;  ///< That the sender now counts as its work.
  SG_FIELDS(stream)
};

using TakeoverMail =
    std::variant<Beat, StreamOffer, OfferAnswer, StreamStopped, Baton, SpareBatons, RoomRequest, RoomAnswer>;

}  // namespace seamgrid
