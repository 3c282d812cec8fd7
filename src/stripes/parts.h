#pragma once

#include "stripes/striping.h"

namespace seamgrid {

/// Some whole segments of a stripe's corrections, with the whole stream's numbers.
struct StripePart {
  uint64_t stripe = 0;
  /// It is from the next stripe's `begin` on, and counts only if that has no own rounds.
  bool is_stub = false;
  /// If it was cut from a larger batch, its counts of defects are that one's in proportion.
  CorrectionBatch batch;
};

/// The edges, the carried edges and the counts of `rounds` of a batch's rounds, from `offset`. Its extent is
/// the caller's to set. Throws `Error` if the batch is malformed.
CorrectionBatch cut_corrections(const Model& model, const CorrectionBatch& batch, Round offset, Round rounds);

/// What a batch of a substream says of the whole stream, from round `from` on, which starts a segment. That
/// leaves out pads, repeats, and a stripe that was sealed without own rounds. Throws `Error` if it must cut a
/// batch that is malformed.
std::vector<StripePart> stripe_parts(const Model& model, const Striping& striping, uint32_t substream,
                                     const CorrectionBatch& batch, Round from);

}  // namespace seamgrid
