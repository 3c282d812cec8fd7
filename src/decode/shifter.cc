#include "decode/shifter.h"

#include <cstring>
#include <utility>

#include "base/error.h"

namespace seamgrid {
namespace {

using Row = uint8_t __attribute__((vector_size(16)));
using Halves = uint64_t __attribute__((vector_size(16)));

Row row_at(const uint8_t* bytes) {
  Row row;
  std::memcpy(&row, bytes, sizeof row);
  return row;
}
Row least(Row a, Row b) { return a < b ? a : b; }
Row greatest(Row a, Row b) { return a > b ? a : b; }

/// `offers` has 255 where there is none.
Row shifted(Row offers, Row start, Row shifts) {
  constexpr uint8_t kBias = -kLeastShift;
  constexpr Row kNoEdges = Row{} + kernel::kNoEdge;
  constexpr Row kOwn{0, 255};
  static_assert(kernel::kOwnLane == 1);
  Row row = least(greatest(start + shifts, Row{} + (kBias + kMinWeight)) - kBias, Row{} + kMaxWeight);
  row = least(row, offers);
  row = greatest(row, (Row(start == kNoEdges) & kNoEdges) | kOwn);
  Row lightest = least(row, Row(Halves{Halves(row)[1], Halves(row)[0]}));
  lightest = least(lightest, Row(Halves(lightest) >> 32));
  lightest = least(lightest, Row(Halves(lightest) >> 16));
  lightest = least(lightest, Row(Halves(lightest) << 8));
  return least(row, lightest | ~kOwn);
}

}  // namespace

void Shifter::attach(kernel::State& state) {
  static_cast<kernel::Steps&>(*this) = *state.steps;
  weigh_plainly_ = std::exchange(weigh, weigh_shifted);
  state.steps = this;
  weighting_ = nullptr;
  offers_ = nullptr;
}

void Shifter::weigh_shifted(kernel::State& state, kernel::RowList& rows, size_t begin,
                            const uint32_t* stencils) {
  auto& self = const_cast<Shifter&>(static_cast<const Shifter&>(*state.steps));
  if (std::exchange(self.weighting_, state.weighting) != state.weighting) {
    self.shifted_count_ = 1;  // The first pads lists.
    self.shifted_.room(1)->fill(kernel::kNoEdge);
  }
  const auto* const start = state.weights = state.tables->at<uint8_t>(state.weighting->weights);
  self.weigh_plainly_(state, rows, begin, stencils);

  const size_t size = rows.size - begin;
  const size_t first = std::exchange(self.shifted_count_, self.shifted_count_ + size);
  if (self.shifted_count_ > state.most_lowered)
    throw Error("a window has too many defects to decode at once: use shorter shots or windows");
  kernel::Weights* const out = self.shifted_.room(self.shifted_count_) + first;
  const kernel::RowColumns columns(rows, begin);
  const uint8_t* const weights = state.weights;
  const NamedOffers* const given = self.offers_;
  self.look_up(state, {columns.position, size}, out);
  for (size_t i = 0; i < size; i++) {
    const Row own = row_at(start + stencils[i]);
    const Row lowered = row_at(weights + columns.weights[i]);
    const Row offers = given == nullptr ? lowered | Row(lowered == own)
                                        : row_at(given->row(state.which_part(), columns.position[i]));
    const Row row = shifted(offers, own, row_at(out[i].data()));
    std::memcpy(out[i].data(), &row, sizeof row);
    columns.weights[i] = sizeof(kernel::Weights) * (first + i);
  }
  state.weights = self.shifted_[0].data();
}

void ItemShifter::start(kernel::State& state, std::span<const HalfPass> passes, Shifts shifts) {
  attach(state);
  shifts_ = shifts;
  guided_ = 0;
  for (PartSet seen = 0; const HalfPass& pass : passes) {
    if (takes_guided_shifts(pass.guides)) guided_ |= bit_of(pass.part) & ~seen;
    seen |= bit_of(pass.part);
  }
  spread(state);
}

void ItemShifter::spread(const kernel::State& state) {
  const size_t size = 2 * sizeof(kernel::Weights) * state.positions();
  std::memset(by_name_.fresh_room(size), -kLeastShift, size);
  const std::array places{shift_place((guided_ & bit_of(Part::kFirst)) != 0),
                          shift_place((guided_ & bit_of(Part::kSecond)) != 0)};
  for (size_t r = 0; r < shifts_.size(); r++) {
    const auto* const names = state.tables->at<std::array<uint32_t, 2>>(state.rounds[r].tables->names);
    uint8_t* const own = &by_name_[2 * sizeof(kernel::Weights) * state.round_start(r)];
#pragma GCC unroll 4
    for (const uint32_t item : shifts_[r]) {
      const auto [near, far] = names[shifted_edge(item)];
      own[near] = own[far] = (item >> places[near / 16 % 2]) % (1 << kShiftBits);
    }
  }
}

void ItemShifter::look_up(const kernel::State& state, std::span<const uint32_t> positions,
                          RowShifts* shifts) {
  const HalfPass pass = state.weighting->pass;
  if (takes_guided_shifts(pass.guides) != ((guided_ & bit_of(pass.part)) != 0)) {
    guided_ ^= bit_of(pass.part);
    spread(state);
  }
  for (const uint8_t* const by_name = by_name_.data(); const uint32_t position : positions)
    std::memcpy(shifts++, by_name + kernel::name_in_both_parts(pass.part, 16 * position), sizeof(RowShifts));
}

}  // namespace seamgrid
