#include "decode/matching/flood.h"

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "decode/interruption.h"

namespace seamgrid::matching {
namespace {

/// Few vertices have over three rows, and the others take no branch.
void set_rows(std::vector<uint32_t>& by_position, Vertex vertex, uint32_t value) {
  uint32_t* const own = &by_position[vertex.position];
  own[0] = own[vertex.rows / 2] = own[vertex.rows - 1] = value;
  if (vertex.rows > 3) [[unlikely]]
    std::fill_n(own, vertex.rows, value);
}

}  // namespace

inline uint32_t Flood::far_position(const Place& place, uint32_t lane) const {
  const uint32_t position = place.vertex.position + lane / 16;
  const int32_t step = rows_[place.first_row + lane / 16].steps[lane % 16];
  return lane % 16 == kBoundaryLane ? 0 : (16 * position + step) / 16;
}

inline PlaceId Flood::add_place(Vertex vertex) {
  const PlaceId id = places_.size();
  places_.emplace_back().vertex = vertex;
  set_rows(place_at_, vertex, id);
  return id;
}

inline void Flood::write_word(const Place& place) {
  const Region& region = regions_[place.region];
  const uint32_t motion = (region.rate > 0 ? kGrows : 0) | (region.rate < 0 ? kShrinks : 0);
  set_rows(words_, place.vertex,
           place.region << kRegionShift | motion | ((region.base + place.offset) & 255));
}

inline void Flood::set_alarm(Length& due, Length time, uint32_t subject) {
  if (time >= due) return;
  due = time;
  alarms_[time % alarms_.size()].push_back(subject);
}

inline void Flood::order_rows(Place& place) {
  place.first_row = std::exchange(row_count_, row_count_ + place.vertex.rows);
  for (uint32_t row = 0; row < place.vertex.rows; row++) ordered_.push_back(place.vertex.position + row);
}

void Flood::read_ordered_rows() {
  if (ordered_.empty()) return;
  graph_->read(ordered_, rows_.room(row_count_) + row_count_ - ordered_.size());
  ordered_.clear();
}

void Flood::clear() {
  for (size_t id = 1; id < places_.size(); id++) {
    set_rows(words_, places_[id].vertex, 0);
    set_rows(place_at_, places_[id].vertex, kNone);
  }
  for (std::vector<uint32_t>& alarms : alarms_) alarms.clear();
  for (std::vector<uint32_t>* list : {&ringing_, &cycles_, &ordered_}) list->clear();
  couples_.clear();
  places_.assign(1, {});
  regions_.assign(1, {});
  paths_.assign(1, {});
  row_count_ = 1;
  now_ = 0;
  rung_ = crossed_ = survey_.full_count = 0;
}

std::span<const Link> Flood::start(Graph& graph, InstructionSet instructions,
                                   std::span<const Vertex> defects) {
  clear();
  graph_ = &graph;
  scans_ = SG_FOR_INSTRUCTION_SET(instructions, matching_scans)();
  words_.resize(std::max(words_.size(), graph.positions()));
  place_at_.resize(words_.size());
  for (const Vertex defect : defects) {
    const PlaceId id = add_place(defect);
    places_[id].region = places_[id].source = regions_.emplace_back().latest = id;
    regions_[id].rate = 1;
    set_rows(words_, defect, id << kRegionShift | kGrows);
    order_rows(places_[id]);
  }
  read_ordered_rows();
  find_couples(defects);
  for (PlaceId id = 1; id <= defects.size(); id++) {
    if (rate(id) != 0) set_alarm(places_[id].due, 0, id);
  }
  return couples_;
}

void Flood::find_couples(std::span<const Vertex> defects) {
  if (defects.empty()) return;
  const size_t end = defects.size() + 1;
  uint32_t* const choices = found_.room(3 * end);
  PlaceId* const chosen = choices + end;
  PlaceId* const firsts = chosen + end;
  scans_.choose(defects, &rows_[1], words_.data(), choices + 1);
  const auto lane_of = [&](PlaceId id) {
    return choices[id] == Scans::kNoChoice ? kBoundaryLane : choices[id] % (1 << Scans::kWeightShift);
  };
  chosen[kNone] = kNone;
  for (PlaceId id = 1; id < end; id++) chosen[id] = place_at_[far_position(places_[id], lane_of(id))];
  size_t count = 0;
  for (PlaceId id = 1; id < end; id++) {
    firsts[count] = id;
    count += static_cast<size_t>(chosen[chosen[id]] == id) & static_cast<size_t>(id < chosen[id]);
  }
  for (const PlaceId id : std::span(firsts, count)) {
    couples_.push_back({id, chosen[id], join(kNone, kNone, 16 * places_[id].vertex.position + lane_of(id))});
    for (const PlaceId each : {id, chosen[id]}) {
      regions_[each].base = static_cast<Length>(choices[id] >> Scans::kWeightShift);
      regions_[each].rate = 0;
      write_word(places_[each]);
    }
  }
}

void Flood::for_each_place(RegionId region, const auto& visit) {
  for (stack_.clear();; stack_.pop_back()) {
    for (PlaceId at = regions_[region].latest; at != kNone; at = places_[at].earlier) visit(at);
    for (const RegionId inner : cycle_of(region)) stack_.push_back(inner);
    if (stack_.empty()) return;
    region = stack_.back();
  }
}

inline void Flood::refresh(PlaceId id, int former_rate) {
  Place& place = places_[id];
  write_word(place);
  place.has_shrunk |= former_rate < 0;
  if (rate(place.region) > former_rate) set_alarm(place.due, now_, id);
}

void Flood::set_rate(RegionId id, int rate) {
  Region& region = regions_[id];
  const int before = std::exchange(region.rate, rate);
  region.base += (before - rate) * now_;
  for_each_place(id, [&](PlaceId place) { refresh(place, before); });
  if (rate < 0) set_alarm(region.due, now_, id | kOfRegion);
}

RegionId Flood::wrap(std::span<const RegionId> cycle) {
  const RegionId blossom = regions_.size();
  regions_.push_back({.base = -now_,
                      .rate = 1,
                      .cycle_begin = static_cast<uint32_t>(cycles_.size()),
                      .cycle_size = static_cast<uint32_t>(cycle.size())});
  cycles_.insert(cycles_.end(), cycle.begin(), cycle.end());
  for (const RegionId inner : cycle) {
    const Length kept = regions_[inner].base = radius(regions_[inner]);
    const int before = std::exchange(regions_[inner].rate, 0);
    for_each_place(inner, [&](PlaceId place) {
      places_[place].region = blossom;
      places_[place].offset += kept;
      refresh(place, before);
    });
  }
  return blossom;
}

void Flood::unwrap(RegionId blossom) {
  regions_[blossom].base = regions_[blossom].rate = 0;
  for (const RegionId inner : cycle_of(blossom)) {
    for_each_place(inner, [&](PlaceId place) {
      places_[place].region = inner;
      places_[place].offset -= regions_[inner].base;
      refresh(place, -1);
    });
  }
}

int64_t Flood::sum_of_radii() const {
  int64_t sum = 0;
  for (const Region& region : regions_) sum += radius(region);
  return sum;
}

PathId Flood::join(PathId first, PathId second, uint32_t edge) {
  SG_CHECK(paths_.size() < UINT32_MAX);
  paths_.emplace_back() = {first, second, edge};
  return paths_.size() - 1;
}

void Flood::append_taken(std::vector<uint32_t>& edges) {
  for (PathId id = paths_.size() - 1; id != kNone; id--) {
    const Path& path = paths_[id];
    if (!path.is_taken) continue;
    take(path.first);
    take(path.second);
    if (path.edge != kNone) edges.push_back(path.edge);
  }
}

bool Flood::ring_next() {
  for (const Length last = now_ + kHorizon; alarms_[now_ % alarms_.size()].empty(); now_++) {
    if (now_ == last || now_ == kLatest) return false;
  }
  allow_interruption(now_ < Length{2 * kLongGrowth} ? Pause::kBetweenSteps : Pause::kInLongGrowth);
  ringing_.clear();
  std::swap(ringing_, alarms_[now_ % alarms_.size()]);
  rung_ = 0;
  for (const uint32_t subject : ringing_) {
    Place& place = places_[subject < kOfRegion ? subject : kNone];
    if (place.first_row == kNone && needs_survey(place)) order_rows(place);
  }
  read_ordered_rows();
  return true;
}

inline void Flood::survey(PlaceId id) {
  Place& place = places_[id];
  if (place.first_row == kNone) {
    order_rows(place);
    read_ordered_rows();
  }
  const size_t lanes = 16 * size_t{place.vertex.rows};
  survey_.full = found_.room(3 * lanes);
  survey_.growing = survey_.full + lanes;
  survey_.waits = survey_.growing + lanes;
  scans_.survey(place.vertex, &rows_[place.first_row], words_.data(), now_, survey_);
  for (uint32_t* lane = survey_.full + 1; lane < survey_.full + survey_.full_count; lane++) {
    if (*lane % 16 == kBoundaryLane) std::rotate(survey_.full, lane, lane + 1);
  }
  surveyed_ = id;
  crossed_ = 0;
  place.has_shrunk = false;
  for (uint32_t i = 0; i < survey_.growing_count; i++) {
    const PlaceId other = place_at_[survey_.growing[i]];
    set_alarm(places_[other].due, now_ + static_cast<Length>(survey_.waits[i]), other);
  }
  if (rate(place.region) > 0 && survey_.wait != Survey::kNoWait)
    set_alarm(place.due, now_ + static_cast<Length>(survey_.wait), id);
}

inline std::optional<Flood::Event> Flood::cross_full_edge(uint32_t lane) {
  const Place own = places_[surveyed_];
  const uint32_t edge = 16 * own.vertex.position + lane;
  const uint32_t far = far_position(own, lane);
  PlaceId id = place_at_[far];
  if (id == kNone) {
    const Vertex vertex = graph_->vertex_at(far);
    if (vertex.rows == 0) return Event{own.region, {own.source, kBoundary, join(own.path, kNone, edge)}};
    id = add_place(vertex);
  }
  Place& other = places_[id];
  if (other.region != kNone) {
    if (other.region == own.region || rate(other.region) < 0) return std::nullopt;
    return Event{own.region, {own.source, other.source, join(own.path, other.path, edge)}};
  }
  Region& region = regions_[own.region];
  other.region = own.region;
  other.offset = -radius(region);
  other.source = own.source;
  other.path = join(own.path, kNone, edge);
  other.earlier = std::exchange(region.latest, id);
  refresh(id, 0);
  return std::nullopt;
}

bool Flood::shrink(RegionId id) {
  Region& region = regions_[id];
  while (true) {
    const PlaceId latest = region.latest;
    Place& place = places_[latest];
    if (const Length left = radius(region) + place.offset; left > 0) {
      set_alarm(region.due, now_ + std::min(left, kHorizon - 1), id | kOfRegion);
      return false;
    }
    if (place.source == latest) return true;  // It is the region's defect, or its shell is empty.
    region.latest = place.earlier;
    place.region = kNone;
    place.offset = 0;
    refresh(latest, -1);
  }
}

std::optional<Flood::Event> Flood::next_event() {
  if (regions_.size() > kMostRegions) return std::nullopt;
  while (true) {
    while (crossed_ < survey_.full_count && rate(places_[surveyed_].region) > 0) {
      if (const std::optional<Event> event = cross_full_edge(survey_.full[crossed_++])) return event;
    }
    survey_.full_count = 0;
    if (rung_ == ringing_.size() && !ring_next()) return std::nullopt;
    const uint32_t subject = ringing_[rung_++];
    const uint32_t id = subject & ~kOfRegion;
    Length& due = subject == id ? places_[id].due : regions_[id].due;
    if (due != now_) continue;
    due = kNever;
    if (subject == id) {
      if (needs_survey(places_[id])) survey(id);
    } else if (rate(id) < 0 && shrink(id)) {
      return Event{id, {}};
    }
  }
}

}  // namespace seamgrid::matching
