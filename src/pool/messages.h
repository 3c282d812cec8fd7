#pragma once

// What a pool and its workers say to each other.

#include <variant>

#include "grid/window_part.h"
#include "pool/parcel.h"

namespace seamgrid::pool {

/// Covers the messages here, in pool/remote and in grid.
constexpr uint32_t kPoolVersion = 6;

/// Names one try at a task. A pool's ids rise from 1.
using AttemptId = uint64_t;

/// Where a model and its tables lie in the pool's `ModelStore`.
struct ModelPlace {
  uint64_t key = 0;  ///< Never used twice, though offsets are.
  // These parts follow one another from `offset`, each aligned.
  uint64_t model_bytes = 0;
  uint64_t kernel_bytes = 0;
  uint64_t offset = 0;
  SG_FIELDS(key, model_bytes, kernel_bytes, offset)
};

/// One box's part in a parcel of one segment, or in a leg of one.
struct BoxParcel {
  Parcel parcel;
  GridShape shape;
  Cuts cuts = Cuts::kBalanced;
  GridProtocol protocol = GridProtocol::kSettleAlone;
  Effort effort = Effort::kBounded;
  BoxIndex box = 0;
  Bytes speeds;  ///< As in `Split`.
  Leg leg;
  /// It gives up once it has waited for this much longer than it has worked. 0 if it never does.
  uint64_t patience_ns = 0;
  SG_FIELDS(parcel, shape, cuts, protocol, effort, box, speeds, leg, patience_ns)

  /// An order for a pool's own units may stand for so many boxes from `box` on, each of which answers.
  uint32_t boxes = 1;
};

/// Gets exactly one `Answer` for each of its boxes.
struct Order {
  AttemptId attempt = 0;
  ModelPlace model;
  Rule rule = Rule::kPlain;
  std::variant<Parcel, Junction, BoxParcel> work;
  uint64_t expected_ns = 0;
  uint64_t owner = 0;          ///< Whom a lender charges.
  bool is_background = false;  ///< A lender takes such boxes' units back for streams with a clock.
  SG_FIELDS(attempt, model, rule, work, expected_ns, owner, is_background)

  BoxIndex box() const { return std::holds_alternative<BoxParcel>(work) ? std::get<BoxParcel>(work).box : 0; }
  uint32_t boxes() const {
    return std::holds_alternative<BoxParcel>(work) ? std::get<BoxParcel>(work).boxes : 1;
  }
};

/// Why an order has no outcome.
enum class Mishap : uint8_t {
  /// It was cancelled, or held a prompt worker for too long, or a box found the window malformed or without a
  /// correction.
  kGaveUp,
  kDeclined,  ///< Another machine wouldn't or couldn't run it.
  kKilled,    ///< Its unit ended, by no fault of its own.
  kCrashed,   ///< Its unit broke an invariant or faulted.
  kRefuted,   ///< It is a leg, and has refuted its transcript.
  kStalled,   ///< It is a box, and has lost patience with its neighbours.
};

struct Answer {
  AttemptId attempt = 0;
  std::optional<Outcome> outcome;
  uint64_t cpu_ns = 0;
  GridCounts counts;
  BoxIndex box = 0;
  Mishap mishap = Mishap::kGaveUp;
  uint64_t cold_ns = 0;  ///< Roughly, the part of `cpu_ns` in which the system supplied fresh memory.
  /// The time for which a prompt worker had the order and didn't run: it had no core, or slept for a
  /// neighbour.
  uint64_t starved_ns = 0;
  /// For a box: what each of its rounds took until its first letter, which tells the speed of its core.
  uint64_t round_ns = 0;
  uint32_t unit = 0;  ///< That ran the box.
  SG_FIELDS(attempt, outcome, cpu_ns, counts, box, mishap, cold_ns, starved_ns, round_ns, unit)
};

struct Cancel {
  AttemptId attempt = 0;
  SG_FIELDS(attempt)
};

/// A worker's first message.
struct Started {
  SG_FIELDS()
};

/// Starts every frame between two boxes.
struct BoxHeader {
  AttemptId attempt = 0;
  uint16_t from = 0;
  uint16_t to = 0;
  uint32_t padding = 0;
  SG_FIELDS(attempt, from, to)
};

/// A frame between boxes on different machines, which their pools pass on.
struct Relay {
  BoxHeader header;
  Blob body;
  SG_FIELDS(header, body)
};

/// Orders reach workers through the queues.
using ToWorker = std::variant<Cancel, Relay>;
using FromWorker = std::variant<Answer, Started, Relay>;

}  // namespace seamgrid::pool
