#include "device/soft_readout.h"

#include <bit>
#include <cstring>

#include "base/error.h"
#include "model/probability.h"
#include "rounds/steering.h"

namespace seamgrid::device {
namespace {

double chance_at(uint32_t level) {
  return std::min(
      std::bit_cast<float>((2 * (level + SoftReadout::kLowestBits) + 1) << (SoftReadout::kLevelShift - 1)),
      0.5F);
}

/// `Four` is a vector of that many.
template <class Four, class Number>
void copy_checked(std::span<const Number> given, float* out) {
  using Floats = float __attribute__((vector_size(16)));
  auto are_valid = Floats{} == 0;
  size_t i = 0;
  for (; i + 4 <= given.size(); i += 4) {
    constexpr uintptr_t kAhead =
        4096;  // Into the next shot too: the processor's own prefetching stops at each page.
    __builtin_prefetch(std::bit_cast<const void*>(std::bit_cast<uintptr_t>(&given[i]) + kAhead), 0, 1);
    Four four;
    std::memcpy(&four, &given[i], sizeof four);
    const auto floats = __builtin_convertvector(four, Floats);
    are_valid &= (floats >= 0) & (floats <= 0.5F);
    std::memcpy(out + i, &floats, sizeof floats);
  }
  if ((are_valid[0] & are_valid[1] & are_valid[2] & are_valid[3]) == 0) i = 0;
  for (; i < given.size(); i++) {
    out[i] = static_cast<float>(given[i]);
    if (out[i] >= 0 && out[i] <= 0.5F) continue;
    throw Error(
        "flip probability {} is {}, but must be from 0 to 0.5: report each measurement's likelier result", i,
        given[i]);
  }
}

}  // namespace

Model model_for_soft_readout(const Model& model, Rule rule) {
  if (!has_rule(kSteeredVersion, rule))
    throw Error(R"(the rule "{}" takes no soft readout; use "accurate")", rule_name(rule));
  return model.steered(Steering::kWeights);
}

void copy_flip_chances(std::span<const float> given, float* out) {
  copy_checked<float __attribute__((vector_size(16)))>(given, out);
}

void copy_flip_chances(std::span<const double> given, float* out) {
  copy_checked<double __attribute__((vector_size(32)))>(given, out);
}

SoftReadout::SoftReadout(const circuit::Circuit& circuit, ShotSteps steps, std::string_view dem, Model model,
                         Round shot_length)
    : steps_(std::move(steps)),
      model_(std::move(model)),
      chances_(compile_chances(dem)),
      noise_(circuit, steps_.loop_place()) {
  if (chances_.folding.period == 0 && shot_length != chances_.folding.head)
    throw Error("its noise doesn't repeat, so soft readout needs shots of {} rounds", chances_.folding.head);
  // Any trouble with the circuit should show now, and not in mid-shot.
  const Round ends = rounds_around(chances_.folding.slots() + steps_.folding().slots(), kEndless).second;
  const Round length = shot_length != kEndless ? shot_length : steps_.shortest();
  for (Round round = 0; round < ends; round++) {
    if (shot_length == kEndless) plan(round, kEndless);
    if (round >= length) continue;
    plan(round, length);
    plan(length - 1 - round, length);
  }
}

std::pair<Round, Round> SoftReadout::rounds_around(Round round, Round length) const {
  const Round reach = model_.backer_reach() + 1;
  return {round - std::min(round, reach), std::min(round + reach, length - 1) + 1};
}

const SoftReadout::Plan& SoftReadout::plan(Round round, Round length) {
  const uint64_t in_shot = length == kEndless ? UINT64_MAX : steps_.measurements(length);
  key_.assign(1, chances_.folding.slot(round, length));
  for (auto [r, end] = rounds_around(round, length); r < end; r++) {
    key_.insert(key_.end(), {r - round, steps_.folding().slot(r, length), model_.kind_index(r, length),
                             noise_.place_of(steps_.measurements_before(r, length), in_shot)});
  }
  auto known = plans_.find(key_);
  if (known == plans_.end()) known = plans_.emplace(key_, make_plan(round, length)).first;
  return known->second;
}

std::map<uint64_t, std::vector<SoftReadout::Place>> SoftReadout::find_detectors(Round round,
                                                                                Round length) const {
  std::map<uint64_t, std::vector<Place>> found;
  const uint64_t own_end = steps_.measurements_before(round + 1, length);
  for (const auto& [detector, back] : steps_.at(round, length).readings()) found[own_end - back];
  for (auto [r, end] = rounds_around(round, length); r < end; r++) {
    const uint64_t its_end = steps_.measurements_before(r + 1, length);
    for (const auto& [detector, back] : steps_.at(r, length).readings()) {
      if (const auto known = found.find(its_end - back); known != found.end())
        known->second.emplace_back(r, detector);
    }
  }
  return found;
}

std::optional<SoftReadout::Place> SoftReadout::find_edge(Place from, const Place* to, Round length) const {
  const RoundKind& kind = model_.kind(from.first, length);
  if (to != nullptr && to->first > from.first + 1) return std::nullopt;
  const Far far = to == nullptr             ? Far::kBoundary
                  : to->first == from.first ? Far::kSameRound
                                            : Far::kNextRound;
  DetectorIndex own = from.second;
  DetectorIndex other = to == nullptr ? 0 : to->second;
  if (far == Far::kSameRound && kind.vertex_of[other] < kind.vertex_of[own]) std::swap(own, other);
  const VertexIndex vertex = kind.vertex_of[own];
  for (EdgeIndex e = kind.vertex_edges[vertex]; e < kind.vertex_edges[vertex + 1]; e++) {
    if (kind.edges[e].far == far && kind.edges[e].to == other) return Place{from.first, e};
  }
  return std::nullopt;
}

std::vector<SoftReadout::Place> SoftReadout::find_edges(std::vector<Place> detectors, Round length) const {
  std::vector<Place> edges;
  for (size_t first = 0; first < detectors.size(); first++) {
    std::optional<Place> edge;
    for (size_t second = first + 1; !edge && second < detectors.size(); second++) {
      edge = find_edge(detectors[first], &detectors[second], length);
      if (edge) detectors.erase(detectors.begin() + static_cast<ptrdiff_t>(second));
    }
    if (!edge) edge = find_edge(detectors[first], nullptr, length);
    if (!edge) return {};
    edges.push_back(*edge);
  }
  return edges;
}

SoftReadout::Plan SoftReadout::make_plan(Round round, Round length) {
  const std::vector<StartChances>& chances = chances_.by_slot[chances_.folding.slot(round, length)];
  if (chances.size() != model_.kind(round, length).first_absent())
    throw Error("its model wasn't compiled from the error model that is given for soft readout");
  if (chances.size() > kShiftableEdges)
    throw Error("a round has {} edges, and soft readout allows {}", chances.size(), kShiftableEdges);
  const uint64_t in_shot = length == kEndless ? UINT64_MAX : steps_.measurements(length);
  const uint64_t end = steps_.measurements_before(round + 1, length);
  const auto own_chance = [&](uint64_t measurement) {
    return noise_.at(noise_.place_of(measurement, in_shot));
  };

  std::map<EdgeIndex, std::vector<int32_t>> by_edge;
  for (const auto& [measurement, detectors] : find_detectors(round, length)) {
    const std::vector<Place> edges = find_edges(detectors, length);
    const double own = own_chance(measurement);
    if (own == 0 && edges.size() != 1) continue;
    if (own > 0.5)
      throw Error("measurement {} is likelier wrong than right, so its readout can't be soft", measurement);
    if (edges.empty())
      throw Error("the error model has no edges for a wrong result of measurement {}", measurement);
    for (const auto& [its_round, edge] : edges) {
      if (its_round == round) by_edge[edge].push_back(static_cast<int32_t>(measurement - end));
    }
  }

  Plan plan;
  for (const auto& [edge, measurements] : by_edge) {
    double own = 0;
    float as_given = 0;
    const uint32_t others = measurements.size() > 1 ? others_.size() : 0;
    for (const int32_t each : measurements) {
      own = either(own, own_chance(end + each));
      as_given = static_cast<float>(either(as_given, static_cast<float>(own_chance(end + each))));
      if (each != measurements[0]) others_.push_back(each - measurements[0]);
    }
    if (others != 0) others_.push_back(0);
    plan.emplace_back(Source{measurements[0], others, table_for(chances[edge], own, level_of(as_given))},
                      shift_item(edge, {kLeastShift, kLeastShift}));
    lookback_ =
        std::max<int64_t>(lookback_, -int64_t{measurements[0]} - steps_.at(round, length).measurements);
  }
  return plan;
}

uint32_t SoftReadout::table_for(const StartChances& chances, double own, uint32_t own_level) {
  const auto [known, is_new] = table_places_.try_emplace({chances, own}, tables_.size());
  const auto weight_of = [&](double chance) {
    return chance > 0 ? static_cast<int>(std::min<uint32_t>(chances_.scale.weight(chance), kMaxWeight))
                      : kMaxWeight;
  };
  for (uint32_t level = 0; is_new && level < kLevels; level++) {
    const auto shift_from = [&](double all) {
      const double rest = all > own ? (all - own) / (1 - 2 * own) : 0;
      return level == own_level ? 0 : weight_of(either(rest, chance_at(level))) - weight_of(all);
    };
    tables_.push_back(shift_item(0, {shift_from(chances[0]), shift_from(chances[1])}) - kFirstShiftItem);
  }
  return known->second;
}

}  // namespace seamgrid::device
