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

enum class PartSize : uint8_t {
  kLargest,
  /// These parts are the same whoever decodes them, which batches are not.
  kOneSegment,
};

/// What a batch of a substream says of the whole stream, from round `from` on, which starts a segment. That
/// leaves out pads, repeats, and a stripe that was sealed without own rounds. Throws `Error` if it must cut a
/// batch that is malformed.
std::vector<StripePart> stripe_parts(const Model& model, const Striping& striping, uint32_t substream,
                                     const CorrectionBatch& batch, Round from, PartSize size);

}  // namespace seamgrid
