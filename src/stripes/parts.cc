#include "stripes/parts.h"

#include <algorithm>

#include "base/error.h"
#include "decode/segment_steps.h"
#include "rounds/codec.h"

namespace seamgrid {

CorrectionBatch cut_corrections(const Model& model, const CorrectionBatch& batch, Round offset,
                                Round rounds) {
  const Extent& extent = batch.extent;
  if (rounds == extent.rounds) return batch;
  const auto share = [&](uint64_t count) {
    return count * (offset + rounds) / extent.rounds - count * offset / extent.rounds;
  };
  CorrectionBatch part{.failed = batch.failed,
                       .defects = share(batch.defects),
                       .multi_unit_defects = share(batch.multi_unit_defects),
                       .is_too_large = batch.is_too_large};
  const Round in_shot = extent.at(offset).round_in_shot;
  const size_t before = offset != 0 && in_shot != 0 ? 1 : 0;
  thread_local RoundLists edges;
  edges.clear();
  if (batch.failed) {
    edges.starts.resize(before + rounds + 1);
  } else {
    decode_rounds(batch.edges.view(), offset - before, before + rounds, edges);
  }
  if (before != 0) {
    const RoundKind& kind = model.kind(in_shot - 1, extent.shot_length);
    if (!edges[0].empty() && edges[0].back() >= kind.edges.size())
      throw Error("there is no edge {}", edges[0].back());
    part.carried_in = carried_edges(kind, edges[0]);
  } else if (offset == 0) {
    part.carried_in = batch.carried_in;
  }
  Bytes code;
  encode_rounds(RoundsView(edges).slice(before, rounds), code);
  part.edges = Blob(std::move(code));
  return part;
}

std::vector<StripePart> stripe_parts(const Model& model, const Striping& striping, uint32_t substream,
                                     const CorrectionBatch& batch, Round from) {
  const Extent& extent = batch.extent;
  struct Run {
    StripePart part;
    Round offset = 0;
  };
  std::vector<Run> runs;
  for (Round offset = 0, rounds = 0; offset < extent.rounds; offset += rounds) {
    const Position at = extent.at(offset);
    const Segment segment = segment_at(model.windowing(), extent.shot_length, at.round_in_shot);
    if (segment.end <= segment.begin) throw Error("a correction lies outside its shot");
    rounds = std::min<Round>(segment.end - segment.begin, extent.rounds - offset);
    const uint64_t stripe = striping.stripe_at(substream, at.round);
    const Round first = striping.whole_round(substream, at.round);
    const Round depends_until =
        first + std::min(segment.window.end - segment.begin, batch.depends_until - at.round);
    if (first < std::max(from, striping.begin(stripe)) || depends_until <= striping.own_begin(stripe))
      continue;
    const bool is_stub = first >= striping.begin(stripe + 1);
    if (runs.empty() || runs.back().part.stripe != stripe || runs.back().part.is_stub != is_stub) {
      const bool is_declared = striping.cuts_shots() && extent.shot_length != kEndless;
      const Round length =
          extent.shot_length + (is_declared ? striping.shift(stripe) - striping.start.round : 0);
      runs.push_back({{stripe, is_stub, {.extent = {striping.position(first), 0, length}}}, offset});
    }
    CorrectionBatch& whole = runs.back().part.batch;
    whole.extent.rounds += rounds;
    whole.extent.sealed = extent.sealed && offset + rounds == extent.rounds;
    whole.depends_until = depends_until;
  }

  std::vector<StripePart> parts;
  for (auto& [part, offset] : runs) {
    CorrectionBatch whole = cut_corrections(model, batch, offset, part.batch.extent.rounds);
    whole.extent = part.batch.extent;
    whole.depends_until = part.batch.depends_until;
    parts.push_back({part.stripe, part.is_stub, std::move(whole)});
  }
  return parts;
}

}  // namespace seamgrid
