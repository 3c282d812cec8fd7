#include "decode/matching/on_kernel.h"

#include <bit>
#include <cstring>

#include "decode/kernel/steps.h"
#include "decode/leaks.h"

namespace seamgrid::matching {

static_assert(kMaxWeight <= kHeaviest && kHeaviest < kernel::kNoEdge &&
              kBoundaryLane == kernel::kBoundaryLane);

namespace {

/// `weight_by_costs`, on all lanes that have an edge.
void take_costs(Row& row, bool is_guided) {
  using Lanes = uint8_t __attribute__((vector_size(16)));
  static_assert(
      weight_by_costs(7, true) == 7 && weight_by_costs(20, true) == 22 && weight_by_costs(99, true) == 100,
      "this has that function's formula");
  const auto least = [](Lanes a, uint8_t b) { return a < b ? a : Lanes{} + b; };
  const auto weights = std::bit_cast<Lanes>(row.weights);
  const Lanes costs = weights - kMinWeight;
  const Lanes taken = is_guided ? least(costs + least(costs >> 1, 4), kMaxWeight) : costs;
  row.weights = std::bit_cast<decltype(row.weights)>(weights <= uint8_t{kHeaviest} ? taken : weights);
}

}  // namespace

bool OnKernel::run(kernel::State& state, const HalfPass& pass, bool by_costs,
                   std::span<const PlacedBundles> bundles) {
  state_ = &state;
  by_costs_ = by_costs;
  is_guided_ = takes_guided_shifts(pass.guides);
  kernel::start_weights(state, pass);
  has_bundles_ = !bundles.empty();
  if (has_bundles_) take_bundles(pass, bundles);
  is_outside_.assign(state.layers, 0);
  for (const auto [begin, end] : state.outside) std::fill_n(&is_outside_[begin], end - begin, 1);
  kernel::PartState& part = *state.part;
  defects_.resize(part.defects.size);
  for (size_t i = 0; i < defects_.size(); i++) defects_[i] = vertex_at(part.defects.position[i]);
  // They come in the user's order, which must break no tie.
  if (!std::ranges::is_sorted(defects_, {}, &Vertex::position))
    std::ranges::sort(defects_, {}, &Vertex::position);
  const auto names = matcher_.match(*this, state.tables->instructions, defects_, by_costs);
  if (has_bundles_) {
    for (const Part guide : {Part::kFirst, Part::kSecond}) state.parts[index_of(guide)].plane = nullptr;
  }
  if (!names) return false;

  uint32_t* const toggles = part.toggles.room(names->size());
  size_t count = 0;
  for (const uint32_t name : *names) {
    const uint32_t lesser = toggles[count] = std::min(name, state.other_name(name));
    count += 1 - is_outside_[state.tables->by_layer_size.divide(lesser / 16)];
  }
  part.toggle_count = count;
  part.plane = nullptr;
  return true;
}

void OnKernel::take_bundles(const HalfPass& pass, std::span<const PlacedBundles> bundles) {
  kernel::State& state = *state_;
  const kernel::Tables& tables = *state.tables;
  offers_.clear(state);
  for (const PlacedBundles& placed : bundles) {
    const kernel::BatchRound* const rounds = &state.rounds[placed.first_round];
    const auto guides = [&](const Bundles::Backer& backer) {
      const kernel::BatchRound& round = rounds[backer.edge.round];
      const uint32_t name = kernel::name_in_own_part(
          tables.at<std::array<uint32_t, 2>>(round.tables->names)[backer.edge.edge][0]);
      const size_t bit =
          kernel::plane_bit(tables.is_uniform, 16 * round.first_layer * tables.layer_size() + name);
      uint8_t& byte = state.parts[index_of(backer.part)].plane[bit / 8];
      const bool is_in_result = (byte >> bit % 8 & 1) != 0;
      if (backer.replaces_own) byte &= ~(1 << bit % 8);
      return is_in_result;
    };
    placed.bundles->for_each_offer(pass, guides, [&](SlabEdge edge, Weight weight) {
      offers_.set(tables, rounds[edge.round], edge.edge, weight);
    });
  }
}

void OnKernel::set_cells() const {
  kernel::clear_cells(*state_, 0, positions());
  matcher_.flood().for_each_reach(kMaxWeight, [&](uint32_t position, Length reach) {
    std::fill_n(state_->cells + position, vertex_at(position).rows, reach);
  });
}

Vertex OnKernel::vertex_at(uint32_t position) const {
  if (is_outside_[state_->tables->by_layer_size.divide(position)] != 0) return {};
  const kernel::Shape& shape = state_->shape_at(position);
  return {position - shape.row, shape.rows};
}

void OnKernel::read(std::span<const uint32_t> positions, Row* rows) {
  kernel::State& state = *state_;
  kernel::RowList& list = state.queue;
  list.reserve(list.size = positions.size());
  std::copy_n(positions.data(), positions.size(), list.position.data());
  kernel::weigh_rows(state, list, 0);
  const kernel::Tables& tables = *state.tables;
  const kernel::RowColumns columns(list);
  const uint8_t* const weights = state.weights;
  if (tables.is_uniform) std::fill_n(columns.shape, list.size, tables.shapes[index_of(state.which_part())]);
  for (size_t i = 0; i < positions.size(); i++) {
    rows[i].steps = tables.at<kernel::Shape>(columns.shape[i])->steps.data();
    std::memcpy(&rows[i].weights, weights + columns.weights[i], sizeof(kernel::Weights));
    if (has_bundles_) {
      const Weight* const offers = offers_.row(state.which_part(), positions[i]);
      for (size_t lane = 0; lane < rows[i].weights.size(); lane++)
        rows[i].weights[lane] = std::min(rows[i].weights[lane], offers[lane]);
    }
    rows[i].weights[kernel::kOwnLane] = kernel::kNoEdge;
    if (by_costs_) take_costs(rows[i], is_guided_);
  }
}

}  // namespace seamgrid::matching
