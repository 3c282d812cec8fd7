#include "pool/stream/parcel_cutter.h"

#include <algorithm>

#include "rounds/codec.h"

namespace seamgrid::pool {
namespace {

/// Where the window of the segment at `position` starts, counted over the stream.
Round window_start(const Windowing& windowing, const Position& position) {
  return position.round - position.round_in_shot +
         segment_at(windowing, kEndless, position.round_in_shot).window.begin;
}

}  // namespace

ParcelCutter::ParcelCutter(const Windowing& windowing, const Position& from)
    : windowing_(windowing), from_(from), next_(from) {
  if (from.round_in_shot == 0) return;
  next_.round -= windowing.core;
  next_.round_in_shot -= windowing.core;
}

void ParcelCutter::feed(const RoundBatch& batch) {
  latest_ = batch.extent;
  if (latest_.rounds != 0) input_.push_back({latest_.first.round, latest_.rounds, 0, batch.defects});
}

std::optional<Parcel> ParcelCutter::next(Round rounds) {
  if (next_.round < from_.round) rounds = 1;
  const Round available = latest_.first.round + latest_.rounds;
  const Round length = latest_.shot_length;
  Parcel parcel{.extent = {.first = next_, .shot_length = length}};
  Extent& extent = parcel.extent;
  while (next_.round + extent.rounds < available && extent.rounds < rounds) {
    const Position at = extent.at(extent.rounds);
    const Round shot_start = at.round - at.round_in_shot;
    const Round room = std::min(available - at.round, rounds - extent.rounds);
    if (at.round_in_shot == 0 && length != kEndless && room >= length) {
      extent.rounds += room / length * length;
      parcel.input_end = next_.round + extent.rounds;
      continue;
    }
    Segment segment = segment_at(windowing_, length, at.round_in_shot);
    if (shot_start + segment.window.end > available && !latest_.sealed) break;
    segment = cut_short(segment, available - shot_start);
    if (extent.rounds != 0 && segment.end - segment.begin > room) break;
    extent.rounds += segment.end - segment.begin;
    parcel.input_end = shot_start + segment.window.end;
  }
  if (extent.rounds == 0) return std::nullopt;

  const Position end = extent.at(extent.rounds);
  extent.sealed = latest_.sealed && end.round == available && end.round_in_shot != 0;
  // Not sooner, since the walk to that round is quick once the last parcel has been copied.
  drop_input_before(window_start(windowing_, next_));
  add_input(parcel);
  next_ = extent.end();
  input_.erase(input_.begin(),
               std::ranges::upper_bound(input_, window_start(windowing_, next_), {}, &CodePiece::end));
  return parcel;
}

std::optional<ParcelCutter::Awaited> ParcelCutter::awaited() const {
  const Round available = latest_.first.round + latest_.rounds;
  if (available <= next_.round) return std::nullopt;
  return Awaited{segment_at(windowing_, latest_.shot_length, next_.round_in_shot),
                 available - window_start(windowing_, next_)};
}

Parcel ParcelCutter::preview() const {
  const auto [whole, rounds] = awaited().value();
  const Round end = std::min(whole.window.begin + rounds, whole.end);
  Parcel parcel{.extent = {next_, static_cast<uint32_t>(end - whole.begin), latest_.shot_length},
                .input_end = window_start(windowing_, next_) + rounds};
  add_input(parcel);
  return parcel;
}

void ParcelCutter::add_input(Parcel& parcel) const {
  parcel.input = slice_pieces(input_, window_start(windowing_, next_), parcel.input_end);
  if (next_.round_in_shot == 0 || next_.round < from_.round) parcel.carried_in.emplace();
}

void ParcelCutter::drop_input_before(Round round) {
  input_.erase(input_.begin(), std::ranges::upper_bound(input_, round, {}, &CodePiece::end));
  if (input_.empty() || input_.front().first >= round) return;
  // Trimming the first piece spares later parcels a walk over the blocks of a long batch.
  CodePiece& piece = input_.front();
  const ByteView code = piece.code.view();
  const CodeSlice rest = slice_code(code, piece.skip + (round - piece.first), 0);
  const size_t offset = rest.blocks.data() - code.data();
  piece = {round, static_cast<uint32_t>(piece.end() - round), static_cast<uint32_t>(rest.skip),
           piece.code.slice(offset, code.size() - offset)};
}

}  // namespace seamgrid::pool
