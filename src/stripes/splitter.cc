#include "stripes/splitter.h"

#include <algorithm>

#include "rounds/codec.h"

namespace seamgrid {

std::vector<StripeSplitter::Piece> StripeSplitter::split(const RoundBatch& batch) {
  const Extent& extent = batch.extent;
  const Round first = extent.first.round;
  const Round end = first + extent.rounds;
  thread_local RoundLists decoded;
  decoded.clear();
  if (end > striping_.lead_in(striping_.owner(first) + 1))
    decode_rounds(batch.defects.view(), 0, extent.rounds, decoded);
  const auto rounds_of = [&](Round from, Round to) {
    return RoundsView(decoded).slice(from - first, to - from);
  };

  std::vector<Piece> pieces;
  for (Round from = first, to = 0; from < end; from = to) {
    const uint64_t stripe = striping_.owner(from);
    const uint32_t substream = striping_.substream_of(stripe);
    const auto add = [&](Round at, Round rounds, Blob code) {
      const Extent whole{striping_.position(at), static_cast<uint32_t>(rounds), extent.shot_length,
                         extent.sealed && at + rounds == end};
      pieces.push_back({substream, {striping_.local(stripe, whole), std::move(code)}});
    };
    if (!lead_in_.empty() && from == striping_.own_begin(stripe)) {
      pieces.push_back({substream, striping_.pad(stripe, extent.shot_length)});
      for (Kept& kept : lead_in_) add(kept.first, kept.rounds, Blob(std::move(kept.code)));
      lead_in_.clear();
    }
    to = std::min(end, striping_.end(stripe));
    if (to - from == extent.rounds) {
      add(from, extent.rounds, batch.defects);
    } else {
      Bytes code;
      encode_rounds(rounds_of(from, to), code);
      add(from, to - from, Blob(std::move(code)));
    }
    if (const Round repeated = std::max(from, striping_.lead_in(stripe + 1)); repeated < to)
      keep(repeated, rounds_of(repeated, to));
  }
  return pieces;
}

void StripeSplitter::keep(Round first, RoundsView rounds) {
  Bytes code;
  encode_rounds(rounds, code);
  // Small batches are gathered, or a stripe would open with hundreds of them.
  if (lead_in_.empty() || lead_in_.back().code.size() + code.size() > kMaxBatchBytes / 16 ||
      lead_in_.back().rounds + rounds.rounds() > kMaxBatchRounds)
    lead_in_.push_back({.first = first});
  Kept& kept = lead_in_.back();
  kept.rounds += rounds.rounds();
  kept.code.insert(kept.code.end(), code.begin(), code.end());
}

}  // namespace seamgrid
