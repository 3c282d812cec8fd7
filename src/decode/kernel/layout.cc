#include "decode/kernel/layout.h"

#include <algorithm>
#include <cmath>

#include "base/error.h"

namespace seamgrid::kernel {
namespace {

constexpr size_t kHeralds = index_of(Part::kHeralds);
constexpr size_t kFirst = index_of(Part::kFirst);
constexpr size_t kSecond = index_of(Part::kSecond);

/// A uniform row has its earlier neighbours in the lanes below this, and its later ones from here on.
constexpr uint32_t kFirstLaterLane = 9;
constexpr size_t kMaxOffsets = 16 - kFirstLaterLane;

uint64_t divide_up(uint64_t a, uint64_t b) { return (a + b - 1) / b; }

std::span<const Edge> present_edges(const RoundKind& kind) { return kind.edges.first(kind.first_absent()); }

std::span<const DetectorIndex> detectors_of(const RoundKind& kind, size_t part) {
  return kind.detector_of.subspan(kind.part_starts[part],
                                  kind.part_starts[part + 1] - kind.part_starts[part]);
}

/// The values that one coordinate takes.
class Axis {
 public:
  Axis(const Model& model, float Point::*coordinate) {
    for (const RoundKind& kind : model.kinds()) {
      for (const DetectorIndex d : kind.detector_of.subspan(kind.part_starts[kFirst]))
        values_.push_back(kind.points[d].*coordinate);
    }
    std::erase_if(values_, [](float value) { return std::isnan(value); });
    std::ranges::sort(values_);
    values_.erase(std::unique(values_.begin(), values_.end()), values_.end());
  }
  uint64_t size() const { return values_.size(); }
  uint64_t rank(float value) const { return std::ranges::lower_bound(values_, value) - values_.begin(); }

 private:
  std::vector<float> values_;
};

}  // namespace

Layout::Layout(const Model& model, std::span<const ShotKinds> shots)
    : model_(model), distinct_(model.kinds().size()) {
  constexpr double kBodyFrequency = 16;
  const Folding& folding = model.folding();
  for (const ShotKinds& shot : shots) {
    for (size_t r = 0; r < shot.size(); r++) {
      const bool repeats = r >= folding.head && r + folding.tail < shot.size();
      placements_[{r == 0 ? kNoKind : shot[r - 1], shot[r]}].frequency += repeats ? kBodyFrequency : 1;
    }
  }
  bool has_hubs = false;
  for (auto& [succession, placement] : placements_) {
    count_rows(succession, placement);
    has_hubs |= std::ranges::any_of(placement.rows, [](uint32_t rows) { return rows > 1; });
  }
  pack_rows();
  is_uniform_ = !has_hubs && (find_offsets() || pad_onto_grid());
  if (!is_uniform_) pack_rows();
}

void Layout::count_rows(Succession succession, Placement& placement) const {
  const RoundKind& kind = model_.kinds()[succession.second];
  std::vector<uint32_t> neighbours(kind.detectors);
  if (succession.first != kNoKind) {
    for (const Edge& edge : present_edges(model_.kinds()[succession.first])) {
      if (edge.far == Far::kNextRound) neighbours[edge.to]++;
    }
  }
  for (const Edge& edge : present_edges(kind)) {
    if (edge.far != Far::kBoundary) neighbours[edge.from]++;
    if (edge.far == Far::kSameRound) neighbours[edge.to]++;
  }
  for (const uint32_t count : neighbours)
    placement.rows.push_back(std::max<uint32_t>(1, divide_up(count, kMaxPairingNeighbours)));
  placement.places.resize(kind.detectors);
}

void Layout::pack_rows() {
  for (auto& [succession, placement] : placements_) {
    for (size_t part = 0; part < kPartCount; part++) {
      uint32_t& end = placement.ends[part] = 0;
      for (const DetectorIndex d : detectors_of(model_.kinds()[succession.second], part)) {
        placement.places[d] = end;
        end += placement.rows[d];
      }
    }
  }
  set_pitch(cheapest_pitch());
}

/// A small pitch wastes few positions on rounds of unequal sizes, but each layer has a cost of its own.
uint32_t Layout::cheapest_pitch() const {
  constexpr uint32_t kLayerCost = 32;
  constexpr size_t kTries = 32;
  const auto size_of = [](const Placement& p) { return std::max({p.ends[kFirst], p.ends[kSecond], 1U}); };
  std::vector<uint32_t> sizes;
  sizes.reserve(placements_.size());
  for (const auto& [succession, placement] : placements_) sizes.push_back(size_of(placement));
  std::ranges::sort(sizes);
  std::pair<double, uint32_t> best{HUGE_VAL, 1};
  for (size_t i = 0; i < sizes.size(); i += divide_up(sizes.size(), kTries)) {
    double cost = 0;
    for (const auto& [succession, placement] : placements_)
      cost += placement.frequency * divide_up(size_of(placement), sizes[i]) * (sizes[i] + kLayerCost);
    best = std::min(best, {cost, sizes[i]});
  }
  return best.second;
}

void Layout::set_pitch(uint32_t pitch) {
  pitch_ = {1, pitch, pitch};
  for (auto& [succession, placement] : placements_) {
    placement.layers = divide_up(std::max({placement.ends[kFirst], placement.ends[kSecond], 1U}), pitch);
    pitch_[kHeralds] =
        std::max<uint32_t>(pitch_[kHeralds], divide_up(placement.ends[kHeralds], placement.layers));
  }
}

/// Puts the vertices on a grid of their coordinates' ranks, column by column. A part seldom fills the grid,
/// so one place may serve `thinning` squares. Which ones share it depends on the column's length.
bool Layout::pad_onto_grid() {
  constexpr uint64_t kMostThinning = 4;
  const Axis xs(model_, &Point::x);
  const Axis ys(model_, &Point::y);
  uint64_t packed = 0;
  for (const auto& [succession, placement] : placements_)
    packed = std::max<uint64_t>({packed, placement.ends[kFirst], placement.ends[kSecond]});
  const Windowing& windowing = model_.windowing();
  const uint64_t window_rounds =
      windowing.core == 0 ? model_.source_length()
                          : windowing.core + 2 * uint64_t{windowing.buffer} + model_.folding().tail;
  // Padding must neither swamp the cache, nor take a window past the limit.
  const uint64_t most = std::min(4 * packed + 16, kMaxPositions / (window_rounds + 8));
  for (uint64_t thinning = kMostThinning; thinning != 0; thinning--) {
    for (uint64_t column = ys.size(); column < ys.size() + thinning; column++) {
      const uint64_t pitch = xs.size() * column / thinning + 1;
      const auto place_of = [&](const Point& point) {
        return (xs.rank(point.x) * column + ys.rank(point.y)) / thinning;
      };
      if (pitch <= most && place_on_grid(pitch, place_of) && find_offsets()) return true;
    }
  }
  return false;
}

/// Fails unless that keeps the vertices apart and in order.
template <class PlaceOf>
bool Layout::place_on_grid(uint32_t pitch, const PlaceOf& place_of) {
  for (auto& [succession, placement] : placements_) {
    const RoundKind& kind = model_.kinds()[succession.second];
    for (const size_t part : {kFirst, kSecond}) {
      uint32_t& end = placement.ends[part] = 0;
      for (const DetectorIndex d : detectors_of(kind, part)) {
        placement.places[d] = (kind.layers[d] != 0 ? pitch : 0) + place_of(kind.points[d]);
        if (placement.places[d] < end) return false;
        end = placement.places[d] + 1;
      }
    }
  }
  set_pitch(pitch);
  return true;
}

/// Fails if a part has too many.
bool Layout::find_offsets() {
  offsets_ = {};
  for (const auto& [succession, own] : placements_) {
    const uint32_t kind = succession.second;
    for (auto next = placements_.lower_bound({kind, 0});; ++next) {
      const bool is_last = next == placements_.end() || next->first.first != kind;
      for (const Edge& edge : present_edges(model_.kinds()[kind])) {
        if (edge.far != (is_last ? Far::kSameRound : Far::kNextRound)) continue;
        std::vector<uint32_t>& offsets = offsets_[index_of(edge.part)];
        const uint32_t offset =
            far_position(edge, own, is_last ? nullptr : &next->second) - own.places[edge.from];
        if (std::ranges::find(offsets, offset) == offsets.end()) offsets.push_back(offset);
        if (offsets.size() > kMaxOffsets) return false;
      }
      if (is_last) break;
    }
  }
  for (std::vector<uint32_t>& offsets : offsets_) std::ranges::sort(offsets);
  return true;
}

uint32_t Layout::far_position(const Edge& edge, const Placement& own, const Placement* next) const {
  if (edge.far == Far::kSameRound) return own.places[edge.to];
  SG_CHECK(next != nullptr);
  return own.layers * pitch_[index_of(edge.part)] + next->places[edge.to];
}

std::array<int32_t, 16> Layout::uniform_steps(Part part) const {
  std::array<int32_t, 16> steps{0, kOwnLane};
  for (int32_t i = 0; const int32_t offset : offsets_[index_of(part)]) {
    const int32_t later = kFirstLaterLane + i++;
    const int32_t earlier = 2 * kFirstLaterLane - 1 - later;
    steps[later] = 16 * offset + earlier;
    steps[earlier] = -16 * offset + later;
  }
  return steps;
}

const RoundLayout& Layout::round(const ShotKinds& shot, size_t round) {
  const std::array kinds{round == 0 ? kNoKind : shot[round - 1], shot[round],
                         round + 1 == shot.size() ? kNoKind : shot[round + 1]};
  const RoundLayout*& known = by_kinds_[kinds];
  if (known == nullptr) {
    constexpr size_t kMostCompared = 8;  // A missed twin only costs memory.
    RoundLayout layout = name_edges(kinds[0], kinds[1], kinds[2]);
    std::deque<RoundLayout>& distinct = distinct_[shot[round]];
    const auto end = distinct.begin() + std::min(distinct.size(), kMostCompared);
    const auto twin = std::find(distinct.begin(), end, layout);
    known = twin != end ? &*twin : &distinct.emplace_back(std::move(layout));
  }
  return *known;
}

RoundLayout Layout::name_edges(uint32_t before, uint32_t kind, uint32_t after) const {
  const Placement& own = placements_.at({before, kind});
  const Placement* const next = after == kNoKind ? nullptr : &placements_.at({kind, after});
  RoundLayout layout{.kind = kind, .layers = own.layers, .places = own.places, .rows = own.rows};

  // Edges come in edge order, so a packed row's neighbours take its lanes in order.
  std::vector<uint32_t> taken(own.places.size());
  std::vector<uint32_t> taken_next(next == nullptr ? 0 : next->places.size());
  const auto take_lane = [](uint32_t& count) {
    const uint32_t i = count++;
    return i / kMaxPairingNeighbours * 16 + kFirstNeighbourLane + i % kMaxPairingNeighbours;
  };
  if (before != kNoKind) {
    for (const Edge& edge : present_edges(model_.kinds()[before])) {
      if (edge.far == Far::kNextRound) taken[edge.to]++;
    }
  }
  for (const Edge& edge : present_edges(model_.kinds()[kind])) {
    const uint32_t near = own.places[edge.from];
    const uint32_t far = edge.far == Far::kBoundary ? near : far_position(edge, own, next);
    uint32_t near_lane = kBoundaryLane;
    uint32_t far_lane = kBoundaryLane;
    if (edge.far != Far::kBoundary && is_uniform_) {
      const std::vector<uint32_t>& offsets = offsets_[index_of(edge.part)];
      near_lane = kFirstLaterLane + (std::ranges::find(offsets, far - near) - offsets.begin());
      far_lane = 2 * kFirstLaterLane - 1 - near_lane;
    } else if (edge.far != Far::kBoundary) {
      near_lane = take_lane(taken[edge.from]);
      far_lane = take_lane((edge.far == Far::kSameRound ? taken : taken_next)[edge.to]);
    }
    layout.near_names.push_back(16 * near + near_lane);
    layout.far_names.push_back(16 * far + far_lane);
  }
  return layout;
}

}  // namespace seamgrid::kernel
