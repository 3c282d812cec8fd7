#pragma once

#include "stripes/striping.h"

namespace seamgrid {

/// Turns a stream's batches into those of one set of substreams. A batch that lies within one stripe, and
/// outside any lead-in, keeps its bytes.
class StripeSplitter {
 public:
  struct Piece {
    uint32_t substream = 0;
    RoundBatch batch;
  };

  explicit StripeSplitter(const Striping& striping) : striping_(striping) {}

  /// Batches come in order, from the set's start. A stripe's pad and lead-in go with its first own round.
  /// Throws `Error`, and changes nothing, if it must cut a code that is malformed.
  std::vector<Piece> split(const RoundBatch& batch);

 private:
  /// Some rounds of the next stripe's lead-in.
  struct Kept {
    Round first = 0;
    uint32_t rounds = 0;
    Bytes code;
  };

  void keep(Round first, RoundsView rounds);

  const Striping striping_;
  std::vector<Kept> lead_in_;
};

}  // namespace seamgrid
