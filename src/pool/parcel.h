#pragma once

// The work that a pool gives to units, and what comes back. A parcel carries all that it needs, so any unit
// may run it, any number of times.

#include <optional>
#include <span>
#include <vector>

#include "decode/segment_steps.h"
#include "rounds/batch.h"

namespace seamgrid::pool {

/// Some rounds of one producer's batch, still encoded.
struct CodePiece {
  Round first = 0;  ///< Counted over the stream.
  uint32_t rounds = 0;
  uint32_t skip = 0;  ///< The rounds in `code` before `first`.
  Blob code;
  SG_FIELDS(first, rounds, skip, code)

  Round end() const { return first + rounds; }
};

/// The parts of consecutive pieces that hold rounds `first` up to `end`. They share the pieces' bytes.
std::vector<CodePiece> slice_pieces(std::span<const CodePiece> pieces, Round first, Round end);

/// The same rounds, in pieces of at most so many. They share the pieces' bytes.
std::vector<CodePiece> split_pieces(std::span<const CodePiece> pieces, uint32_t most_rounds);

/// Replaces `defects` with rounds `first` up to `end` of the pieces. False if their code is malformed.
bool decode_pieces(std::span<const CodePiece> pieces, Round first, Round end, RoundLists& defects);

/// Consecutive whole segments of a stream.
struct Parcel {
  Extent extent;
  /// The rounds of the segments' windows. A leg, or a box of a grid, may get only its own.
  std::vector<CodePiece> input;
  /// Where the last window ends, counted over the stream.
  Round input_end = 0;
  /// What the segment before carries in. Unset while that is still being decoded.
  std::optional<std::vector<EdgeIndex>> carried_in;
  SG_FIELDS(extent, input, input_end, carried_in)

  /// The segment that starts `offset` rounds into the extent.
  Segment segment(const Windowing& windowing, Round offset) const;
  /// The stream's number for round 0 of that segment's shot.
  Round shot_start(Round offset) const {
    return extent.first.round + offset - extent.at(offset).round_in_shot;
  }
  bool is_one_segment(const Windowing& windowing) const;
  size_t input_bytes() const;
};

/// The junction at the start of a parcel that ran before its `carried_in` was known.
using Junction = OpenJunction;

/// Checked corrections. Those of a `Junction` are one batch, with only `edges` or `failed` set.
struct Outcome {
  std::vector<CorrectionBatch> batches;  ///< The first one's `carried_in` is for the stream to fill in.
  /// If set, the first batch's `edges` lack their first round.
  std::optional<Junction> open;
  std::vector<EdgeIndex> carried_out;
  Blob transcript;  ///< From a leg that isn't its window's last.
  SG_FIELDS(batches, open, carried_out, transcript)
};

/// The record that stands in for rounds without a correction.
CorrectionBatch failed_batch(const Extent& extent, Round depends_until);

/// Of consecutive boxes or legs of one window. Like each of them, it has no batch if it lies in a buffer.
Outcome join_outcomes(std::span<Outcome> parts);
/// The outcome of a one-segment parcel, from that of all its parts.
Outcome whole_outcome(const Parcel& parcel, Outcome joined);

}  // namespace seamgrid::pool
