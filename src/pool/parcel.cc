#include "pool/parcel.h"

#include <algorithm>

#include "base/error.h"
#include "pool/shm/cache_lines.h"
#include "rounds/codec.h"

namespace seamgrid::pool {
namespace {

/// Calls `visit(piece, first, count)` for each piece's share of the rounds.
template <class Visit>
void for_each_overlap(std::span<const CodePiece> pieces, Round first, Round end, const Visit& visit) {
  auto piece = std::ranges::upper_bound(pieces, first, {}, &CodePiece::end);
  for (; first < end; ++piece) {
    SG_CHECK(piece != pieces.end() && piece->first <= first);
    const auto count = static_cast<uint32_t>(std::min(end, piece->end()) - first);
    visit(*piece, first, count);
    first += count;
  }
}

}  // namespace

std::vector<CodePiece> slice_pieces(std::span<const CodePiece> pieces, Round first, Round end) {
  std::vector<CodePiece> slices;
  for_each_overlap(pieces, first, end, [&](const CodePiece& piece, Round from, uint32_t count) {
    if (count == piece.rounds) return slices.push_back(piece);  // Its bytes stay out of the cache.
    const ByteView code = piece.code.view();
    const CodeSlice slice = slice_code(code, piece.skip + (from - piece.first), count);
    slices.push_back({from, count, static_cast<uint32_t>(slice.skip),
                      piece.code.slice(slice.blocks.data() - code.data(), slice.blocks.size())});
  });
  return slices;
}

std::vector<CodePiece> split_pieces(std::span<const CodePiece> pieces, uint32_t most_rounds) {
  std::vector<CodePiece> parts;
  for (CodePiece rest : pieces) {
    while (rest.rounds > most_rounds) {
      const CodeSlice slice = slice_code(rest.code.view(), rest.skip, most_rounds);
      const size_t offset = slice.blocks.data() - rest.code.view().data();
      const auto skip = static_cast<uint32_t>(slice.skip);
      parts.push_back({rest.first, most_rounds, skip, rest.code.slice(offset, slice.blocks.size())});
      rest = {rest.first + most_rounds, rest.rounds - most_rounds, skip + most_rounds,
              rest.code.slice(offset, rest.code.size() - offset)};
    }
    parts.push_back(std::move(rest));
  }
  return parts;
}

bool decode_pieces(std::span<const CodePiece> pieces, Round first, Round end, RoundLists& defects) {
  defects.clear();
  try {
    for_each_overlap(pieces, first, end, [&](const CodePiece& piece, Round from, uint32_t count) {
      // Another core wrote them, and each block would be waited for in turn.
      constexpr size_t kMostFetchedBytes = 6 << 10;
      for (const CodePiece& each : std::span(&piece, &piece == &pieces.back() ? 1 : 2)) {
        const bool is_due = &each == &piece ? from == first : each.first < end;
        if (is_due) fetch_for_reading(each.code.view().first(std::min(each.code.size(), kMostFetchedBytes)));
      }
      decode_rounds(piece.code.view(), piece.skip + (from - piece.first), count, defects);
    });
  } catch (const Error&) {
    return false;
  }
  return true;
}

Segment Parcel::segment(const Windowing& windowing, Round offset) const {
  return cut_short(segment_at(windowing, extent.shot_length, extent.at(offset).round_in_shot),
                   input_end - shot_start(offset));
}

bool Parcel::is_one_segment(const Windowing& windowing) const {
  const Segment first = segment(windowing, 0);
  return first.end - first.begin == extent.rounds;
}

size_t Parcel::input_bytes() const {
  size_t bytes = 0;
  for (const CodePiece& piece : input) bytes += piece.code.size();
  return bytes;
}

CorrectionBatch failed_batch(const Extent& extent, Round depends_until) {
  RoundLists empty;
  empty.starts.assign(size_t{extent.rounds} + 1, 0);
  Bytes code;
  encode_rounds(empty, code);
  return {.extent = extent, .failed = true, .edges = Blob(std::move(code)), .depends_until = depends_until};
}

Outcome join_outcomes(std::span<Outcome> parts) {
  Outcome joined;
  Bytes code;
  size_t bytes = 0;
  for (const Outcome& part : parts) bytes += part.batches.empty() ? 0 : part.batches.front().edges.size();
  code.reserve(bytes);
  for (Outcome& part : parts) {
    if (part.transcript.size() != 0) joined.transcript = std::move(part.transcript);
    if (part.batches.empty()) continue;
    const CorrectionBatch& its = part.batches.front();
    if (joined.batches.empty()) joined.batches.push_back({.extent = {.first = its.extent.first}});
    CorrectionBatch& all = joined.batches.front();
    SG_CHECK(!its.failed && its.extent.first.round == all.extent.end().round);
    if (part.open) joined.open = std::move(part.open);
    code.insert(code.end(), its.edges.view().begin(), its.edges.view().end());
    all.extent.rounds += its.extent.rounds;
    all.defects += its.defects;
    all.multi_unit_defects += its.multi_unit_defects;
    joined.carried_out = std::move(part.carried_out);
  }
  if (!joined.batches.empty()) joined.batches.front().edges = Blob(std::move(code));
  return joined;
}

Outcome whole_outcome(const Parcel& parcel, Outcome joined) {
  CorrectionBatch& whole = joined.batches.at(0);
  SG_CHECK(whole.extent.first == parcel.extent.first && whole.extent.rounds == parcel.extent.rounds);
  whole.extent = parcel.extent;
  whole.depends_until = parcel.input_end;
  return joined;
}

}  // namespace seamgrid::pool
