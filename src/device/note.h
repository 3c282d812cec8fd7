#pragma once

// What a device saves beside its rounds and in its cursor. The order of fields is the format: only append.

#include "device/step.h"
#include "rounds/batch.h"

namespace seamgrid::device {

/// Starts both records. Its last digit is their version.
constexpr uint32_t kFormat = 0xDE71CE01;
/// Starts a program's cursor, which c689fd7a would misread.
constexpr uint32_t kProgramCursorFormat = 0xDE71CE02;

/// The observables of a program's blocks that get no reading if a seal follows a batch.
struct Unnoted {
  std::vector<uint32_t> observables;
  bool is_sure = true;  ///< Otherwise there may have been no such blocks.
};

/// In one round, an edge flips other things than it was compiled with, since a parallel error is likelier
/// there.
struct EdgeChange {
  EdgeIndex edge = 0;
  /// For a circuit, the observables in which the two differ. For a program, the bits of its new `Effect`.
  Words bits;
  uint32_t back = 0;  ///< Of that effect.
  SG_FIELDS(edge, bits, back)
};

/// What the measurements say that no detection event does.
struct Reading {
  Round round = 0;  ///< Over the stream. It counts once this round is corrected.
  Words parities;   ///< Of the observables' measurements.
  Words final;      ///< The observables that no later round can change.
  /// A program's next block, which starts with that round or has no rounds. The parities are then its own
  /// bits.
  std::optional<uint32_t> block;
  std::optional<uint32_t> slot;     ///< That round's, unless it follows the last round's.
  Unnoted unnoted;                  ///< Never saved, since the rest of its `Note` tells it.
  std::vector<EdgeChange> changes;  ///< By edge. A reading that has some has nothing else.
  SG_FIELDS(round, parities, final, block, slot, changes)
};

/// Each batch has one (rounds/notes.h). So whatever is acknowledged can be both finished and gone on from.
struct Note {
  uint32_t format = 0;
  Round first = 0;  ///< Of the batch's rounds.
  Round end = 0;
  std::vector<Reading> readings;  ///< Of those rounds.
  Bytes converter;                ///< Its state after them, unless a shot ends there.
  uint64_t fingerprint = 0;       ///< The interpreter's. c689fd7a wrote none.
  SG_FIELDS(format, first, end, readings, converter, fingerprint)
};

struct SavedState {
  uint32_t format = 0;
  Bytes user;
  bool failed = false;
  Bytes interpreter;         ///< Its state. Between shots it may be left out.
  uint64_t fingerprint = 0;  ///< As in `Note`.
  SG_FIELDS(format, user, failed, interpreter, fingerprint)
};

}  // namespace seamgrid::device
