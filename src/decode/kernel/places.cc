#include "decode/kernel/places.h"

#include <algorithm>
#include <numeric>
#include <set>

namespace seamgrid::kernel {
namespace {

/// The connected components of the detectors of all kinds of round.
class Components {
 public:
  explicit Components(const Model& model) {
    for (const RoundKind& kind : model.kinds()) first_.push_back(first_.back() + kind.detectors);
    parent_.resize(first_.back());
    std::iota(parent_.begin(), parent_.end(), 0);
    const auto all = successions(model);
    for (const Succession& kinds : std::set(all.begin(), all.end())) {
      join(model, kinds.kind, Far::kSameRound, kinds.kind);
      if (kinds.after != Succession::kNone) join(model, kinds.kind, Far::kNextRound, kinds.after);
    }
  }

  /// Above every component's number.
  size_t end() const { return parent_.size(); }

  size_t of(uint32_t kind, DetectorIndex detector) {
    size_t at = first_[kind] + detector;
    while (parent_[at] != at) at = parent_[at] = parent_[parent_[at]];
    return at;
  }

 private:
  void join(const Model& model, uint32_t lower, Far far, uint32_t upper) {
    for (const Edge& edge : model.kinds()[lower].edges) {
      if (edge.far != far) continue;
      const auto [low, high] = std::minmax({of(lower, edge.from), of(upper, edge.to)});
      parent_[high] = low;
    }
  }

  std::vector<size_t> first_{0};  ///< By kind.
  std::vector<size_t> parent_;
};

/// By component: 0 or 1. Each goes to the part that is smaller so far.
std::vector<uint8_t> choose_parts(const Model& model, Components& components) {
  std::vector<size_t> sizes(components.end());
  for (uint32_t kind = 0; kind < model.kinds().size(); kind++) {
    for (DetectorIndex d = 0; d < model.kinds()[kind].detectors; d++) sizes[components.of(kind, d)]++;
  }
  std::vector<uint8_t> parts(sizes.size());
  size_t totals[2] = {};
  for (size_t component = 0; component < sizes.size(); component++) {
    parts[component] = totals[1] < totals[0] ? 1 : 0;
    totals[parts[component]] += sizes[component];
  }
  return parts;
}

}  // namespace

Places::Places(const Model& model) {
  Components components(model);
  const std::vector<uint8_t> parts = choose_parts(model, components);
  for (const RoundKind& kind : model.kinds()) {
    of_detector.emplace_back(kind.detectors);
    of_edge.emplace_back(kind.edges.size());
  }
  for (const uint8_t part : {0, 1}) {
    second_part = count;
    for (uint32_t k = 0; k < model.kinds().size(); k++) {
      const RoundKind& kind = model.kinds()[k];
      uint32_t next = second_part;
      for (DetectorIndex d = 0; d < kind.detectors; d++) {
        if (parts[components.of(k, d)] != part) continue;
        of_detector[k][d] = next;
        std::iota(of_edge[k].begin() + kind.first_edge[d], of_edge[k].begin() + kind.first_edge[d + 1],
                  next * kPlaceEdges);
        next += std::max((kind.first_edge[d + 1] - kind.first_edge[d] + kPlaceEdges - 1) / kPlaceEdges, 1U);
      }
      count = std::max(count, next);
    }
  }
}

std::vector<Succession> successions(const Model& model) {
  const std::span<const uint32_t> kinds = model.slot_kinds();
  const auto [head, period, tail] = model.folding();
  const auto kind_of = [&](int64_t slot) {
    return slot < 0 || slot == std::ssize(kinds) ? Succession::kNone : kinds[slot];
  };
  const int64_t last_in_body = int64_t{head} + period - 1;
  std::vector<Succession> all;
  for (int64_t slot = 0; slot < std::ssize(kinds); slot++) {
    for (const int64_t after : {slot + 1, period != 0 && slot == last_in_body ? head : slot + 1}) {
      for (const int64_t before : {slot - 1, period != 0 && slot == head ? last_in_body : slot - 1}) {
        all.push_back({kind_of(before), kinds[slot], kind_of(after)});
      }
    }
  }
  return all;
}

}  // namespace seamgrid::kernel
