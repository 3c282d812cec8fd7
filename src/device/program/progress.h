#pragma once

// How far a program's updates have got, and how its cursor keeps that.

#include "device/program/compiled.h"

namespace seamgrid::device {

/// One use of a block.
struct Use {
  BlockId block = 0;
  Round first_round = 0;
  BlockBits parities{};  ///< Of its own observables' measurements.
  /// By the corrections so far, those of all earlier blocks included. Only the last use's frame is read.
  BlockBits flips{};
  BlockBits given{};  ///< Its outcomes that an update has had.
  SG_FIELDS(block, first_round, parities, flips, given)
};

/// By observable, of the latest use that includes it, in any shot.
struct LatestOutcomes {
  Words included;  ///< Such a use is known.
  Words final;     ///< Without `included`: there may be one, of which no record was kept.
  Words values;
  SG_FIELDS(included, final, values)
};

struct Progress {
  std::vector<Use> uses;  ///< The shot's latest: all that an edge may still have an effect on.
  uint64_t forgotten_uses = 0;
  uint32_t slot = 0;  ///< Of the next round, unless a reading says otherwise.
  uint64_t detectors = 0;
  Words observables;  ///< The sums of the shot's outcomes so far,
  Words prediction;   ///< and of their flips.
  LatestOutcomes latest;

  /// Brings `latest` up to date with the uses.
  void note_latest(const Frames& frames);
  /// The observable's latest use gets no outcome. Unless `is_sure`, nothing tells which use that is.
  void lose_latest(uint32_t observable, bool is_sure);
};

Bytes pack_progress(const Progress& progress, const CompiledProgram& program);
/// Throws `Error` if it is malformed.
Progress unpack_progress(ByteView bytes, const CompiledProgram& program);
/// Throws `Error` unless every order of the blocks fits in a cursor, beside the user's largest state.
void check_progress_fits_cursor(const CompiledProgram& program);

}  // namespace seamgrid::device
