#include "flood.h"

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "decode/interruption.h"

namespace seamgrid::ratios {
namespace {

constexpr auto kIsAfter = [](const auto& a, const auto& b) {
  return std::tie(a.time, a.order) > std::tie(b.time, b.order);
};

}  // namespace

void Flood::start(const Graph& graph, std::span<const DetectorIndex> defects) {
  for (const DetectorIndex detector : used_) places_[detector] = {};
  used_.clear();
  places_.resize(graph.detectors());
  graph_ = graph;
  now_ = alarms_set_ = 0;
  regions_.clear();
  cycles_.clear();
  alarms_.clear();
  paths_.assign(1, {});
  for (const DetectorIndex defect : defects) {
    Place& place = use(defect);
    place.region = regions_.size();
    place.source = defect;
    regions_.push_back({.rate = 1, .latest = defect});
  }
  for (const DetectorIndex defect : defects) watch(defect);
}

Flood::Place& Flood::use(DetectorIndex detector) {
  if (!std::exchange(places_[detector].is_used, true)) used_.push_back(detector);
  return places_[detector];
}

template <class Visit>
void Flood::for_each_detector(RegionId region, const Visit& visit) {
  for (stack_.assign(1, region); !stack_.empty();) {
    const RegionId next = stack_.back();
    stack_.pop_back();
    for (DetectorIndex at = regions_[next].latest; at != kNone; at = places_[at].earlier) visit(at);
    for (const RegionId inner : cycle_of(next)) stack_.push_back(inner);
  }
}

Length Flood::reach(DetectorIndex detector) const {
  const Place& place = places_[detector];
  return place.region == kNone ? 0 : radius(regions_[place.region]) + place.offset;
}

void Flood::set_alarm(Length& due, Length time, uint32_t subject, bool is_region) {
  if (time >= due) return;
  SG_CHECK(time >= now_);
  due = time;
  alarms_.push_back({time, alarms_set_++, subject, is_region});
  std::ranges::push_heap(alarms_, kIsAfter);
}

Flood::Filling Flood::next_filling(DetectorIndex detector) const {
  const Place& own = places_[detector];
  const int own_rate = own.region == kNone ? 0 : rate(own.region);
  const Length own_base = own.region == kNone ? 0 : regions_[own.region].base + own.offset;
  Filling first;
  for (const Arc& arc : graph_->arcs(detector)) {
    int closing = own_rate;
    Length covered = own_base;  // At time 0.
    if (arc.to != kBoundary && places_[arc.to].region != kNone) {
      const Place& other = places_[arc.to];
      if (other.region == own.region) continue;
      closing += rate(other.region);
      covered += regions_[other.region].base + other.offset;
    }
    if (closing <= 0) continue;
    const Length time = closing == 1 ? arc.length() - covered : (arc.length() - covered) >> 1;
    if (time < first.time) first = {time, &arc};
  }
  return first;
}

void Flood::watch(DetectorIndex detector) {
  set_alarm(places_[detector].due, next_filling(detector).time, detector, false);
}

void Flood::set_rate(RegionId id, int rate) {
  Region& region = regions_[id];
  const int before = std::exchange(region.rate, rate);
  region.base += (before - rate) * now_;
  if (rate > before) for_each_detector(id, [&](DetectorIndex detector) { watch(detector); });
  if (rate < 0) set_alarm(region.due, now_, id, true);
}

RegionId Flood::wrap(std::span<const RegionId> cycle) {
  const RegionId blossom = regions_.size();
  regions_.push_back({.base = -now_,
                      .rate = 1,
                      .cycle_begin = static_cast<uint32_t>(cycles_.size()),
                      .cycle_size = static_cast<uint32_t>(cycle.size())});
  cycles_.insert(cycles_.end(), cycle.begin(), cycle.end());
  for (const RegionId inner : cycle) {
    const Length kept = radius(regions_[inner]);
    for_each_detector(inner, [&](DetectorIndex detector) {
      places_[detector].region = blossom;
      places_[detector].offset += kept;
    });
  }
  for (const RegionId inner : cycle) {
    if (rate(inner) < 0) for_each_detector(inner, [&](DetectorIndex detector) { watch(detector); });
    regions_[inner].base = radius(regions_[inner]);
    regions_[inner].rate = 0;
  }
  return blossom;
}

void Flood::unwrap(RegionId blossom) {
  regions_[blossom].rate = 0;
  for (const RegionId inner : cycle_of(blossom)) {
    for_each_detector(inner, [&](DetectorIndex detector) {
      places_[detector].region = inner;
      places_[detector].offset -= regions_[inner].base;
    });
  }
  for (const RegionId inner : cycle_of(blossom))
    for_each_detector(inner, [&](DetectorIndex detector) { watch(detector); });
}

PathId Flood::join(PathId first, PathId second, EdgeIndex edge) {
  SG_CHECK(paths_.size() < kNone);
  paths_.push_back({first, second, edge});
  return paths_.size() - 1;
}

void Flood::append_taken(std::vector<EdgeIndex>& edges) {
  for (PathId id = paths_.size() - 1; id != 0; id--) {
    const Path& path = paths_[id];
    if (!path.is_taken) continue;
    take(path.first);
    take(path.second);
    if (path.edge != kNone) edges.push_back(path.edge);
  }
}

void Flood::spread(DetectorIndex from, DetectorIndex to, EdgeIndex edge) {
  const Place& owned = places_[from];
  Place& place = use(to);
  Region& region = regions_[owned.region];
  place.region = owned.region;
  place.offset = -radius(region);
  place.source = owned.source;
  place.path = join(owned.path, 0, edge);
  place.earlier = std::exchange(region.latest, to);
}

std::optional<Flood::Event> Flood::look_at_detector(DetectorIndex detector) {
  while (true) {
    const auto [time, arc] = next_filling(detector);
    const Place& own = places_[detector];
    if (time > now_) {
      set_alarm(places_[detector].due, time, detector, false);
      return std::nullopt;
    }
    if (own.region == kNone) {
      spread(arc->to, detector, arc->edge);
    } else if (arc->to != kBoundary && places_[arc->to].region == kNone) {
      spread(detector, arc->to, arc->edge);
      watch(arc->to);
    } else {
      set_alarm(places_[detector].due, now_, detector, false);
      const Place other = arc->to == kBoundary ? Place{.source = kBoundary} : places_[arc->to];
      const Link link{own.source, other.source, join(own.path, other.path, arc->edge)};
      return rate(own.region) > 0 ? Event{own.region, link} : Event{other.region, link.reversed()};
    }
  }
}

std::optional<Flood::Event> Flood::look_at_region(RegionId id) {
  Region& region = regions_[id];
  while (region.rate < 0) {
    const DetectorIndex latest = region.latest;
    if (const Length left = latest == kNone ? radius(region) : reach(latest); left > 0) {
      set_alarm(region.due, now_ + left, id, true);
      break;
    }
    if (latest == kNone || places_[latest].source == latest) return Event{id, std::nullopt};
    region.latest = places_[latest].earlier;
    places_[latest].region = kNone;
    watch(latest);
  }
  return std::nullopt;
}

std::optional<Flood::Event> Flood::next_event() {
  constexpr uint64_t kAlarmsBetweenPauses = 1 << 12;
  while (!alarms_.empty()) {
    std::ranges::pop_heap(alarms_, kIsAfter);
    const Alarm alarm = alarms_.back();
    alarms_.pop_back();
    if ((alarm.order + 1) % kAlarmsBetweenPauses == 0) allow_interruption(Pause::kInLongGrowth);
    Length& due = alarm.is_region ? regions_[alarm.subject].due : places_[alarm.subject].due;
    if (due != alarm.time) continue;
    now_ = std::exchange(due, kNever);
    if (auto event = alarm.is_region ? look_at_region(alarm.subject) : look_at_detector(alarm.subject))
      return event;
  }
  return std::nullopt;
}

}  // namespace seamgrid::ratios
