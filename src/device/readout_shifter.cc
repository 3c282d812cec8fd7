#include "device/readout_shifter.h"

#include "base/error.h"
#include "decode/kernel_model.h"
#include "decode/leaks.h"

namespace seamgrid::device {

ReadoutShifter::ReadoutShifter(SoftReadout readout, const Model& model)
    : readout_(std::move(readout)), model_(model) {
  const KernelModel with_names(model);
  const kernel::Tables& tables = with_names.kernel_tables();
  const Round length = model.source_length();
  for (Round round = 0; round < length; round++) {
    rounds_.push_back({tables.round(round, length).layers,
                       readout_.steps().measurements_before(round + 1, length),
                       find_ends(tables, round, length)});
  }
}

const ReadoutShifter::Ends* ReadoutShifter::find_ends(const kernel::Tables& tables, Round round,
                                                      Round length) {
  const bool has_round_before = round != 0;
  const Round first = round - (has_round_before ? 1 : 0);
  const auto rows_of = [&](Round r) { return 2 * tables.round(r, length).layers * tables.layer_size(); };
  const auto for_each_end = [&](const auto& add) {
    for (Round r = first; r <= round; r++) {
      const auto* const names = tables.at<std::array<uint32_t, 2>>(tables.round(r, length).names);
      for (auto [source, item] : readout_.plan(r, length)) {
        if (r != round)
          source.measurement -= static_cast<int32_t>(readout_.steps().at(round, length).measurements);
        for (const uint32_t name : names[shifted_edge(item)]) {
          const uint32_t row = name / 16 - (r == round ? 0 : rows_of(r));
          if (row < rows_of(round) && name != kernel::kOwnLane) add(row, End{source, name % 16});
        }
      }
    }
  };
  const std::array<const void*, 4> key{&tables.round(round, length), &readout_.plan(round, length),
                                       has_round_before ? &tables.round(first, length) : nullptr,
                                       &readout_.plan(first, length)};
  return &ends_.try_emplace(key, rows_of(round), for_each_end).first->second;
}

bool ReadoutShifter::may_leak(const float* chances) {
  const SoftReadout::Reader read = readout_.reader();
  const Round length = rounds_.size();
  // Any long leak has edges in both rounds of one of these pairs.
  for (Round first = kLongLeak - 2; first + 2 < length; first += kLongLeak - 1) {
    for (Round round = first; std::vector<uint32_t> & items : items_) {
      const SoftReadout::Plan& plan = readout_.plan(round, length);
      const float* const end = chances + rounds_[round++].measurements_end;
      items.resize(plan.size());
      std::ranges::transform(plan, items.begin(),
                             [&](const auto& each) { return each.second + read(each.first, end); });
    }
    const std::array<std::span<const uint32_t>, 2> shifts{items_[0], items_[1]};
    if (has_leak(model_, first, length, shifts, shifts.size())) return true;
  }
  return false;
}

void ReadoutShifter::start(kernel::State& state, const float* chances) {
  attach(state);
  layers_.resize(state.layers);
  SG_CHECK(state.windows.size() == 1 && state.windows[0].begin == 0);
  for (uint32_t layer = state.rounds[0].first_layer; layer < state.layers;
       chances += rounds_.back().measurements_end) {
    for (const ShotRound& round : rounds_) {
      const Layer each{round.ends, chances + round.measurements_end, layer * state.tables->layer_size()};
      for (const uint32_t end = layer + round.layers; layer < end;) layers_[layer++] = each;
    }
  }
}

void ReadoutShifter::look_up(const kernel::State& state, std::span<const uint32_t> positions,
                             RowShifts* shifts) {
  const HalfPass pass = state.weighting->pass;
  const int place = shift_place(takes_guided_shifts(pass.guides));
  const Divisor by_layer_size = state.tables->by_layer_size;
  const SoftReadout::Reader read = readout_.reader();
  auto [next, last] = upcoming_;
  for (const Layer* const layers = layers_.data(); const uint32_t position : positions) {
    const Layer layer = layers[by_layer_size.divide(position)];
    constexpr uintptr_t kLine = 64;
    if (next < last) {
#pragma GCC unroll 3
      for (int i = 0; i < 3; i++, next += kLine) __builtin_prefetch(std::bit_cast<const void*>(next), 0, 1);
    }
    RowShifts& row = *shifts++;
    row.fill(-kLeastShift);
    for (const End& end :
         (*layer.ends)[kernel::name_in_both_parts(pass.part, 16 * (position - layer.round_start)) / 16])
      row[end.lane] = (read(end.source, layer.chances_end) >> place) % (1 << kShiftBits);
  }
  upcoming_.first = next;
}

}  // namespace seamgrid::device
