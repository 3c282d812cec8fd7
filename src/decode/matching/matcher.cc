#include "decode/matching/matcher.h"

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "decode/matching/free_edges.h"

namespace seamgrid::matching {

std::optional<std::span<const uint32_t>> Matcher::match(Graph& graph, InstructionSet instructions,
                                                        std::span<const Vertex> defects,
                                                        bool has_free_edges) {
  edges_.clear();
  std::vector<Vertex> left;
  if (has_free_edges) defects = left = pair_by_free_edges(graph, defects, edges_);
  if (defects.size() >= Flood::kMostRegions) return std::nullopt;
  trees_ = defects_ = defects.size();
  regions_.assign(defects_ + 1, {});
  members_.assign(defects_ + 1, kNone);
  for (const Link& couple : flood_.start(graph, instructions, defects)) {
    regions_[couple.from].match = couple;
    regions_[couple.to].match = couple.reversed();
    trees_ -= 2;
  }
  for (RegionId id = 1; id <= defects_; id++) regions_[id].tree = members_[id] = id;
  while (trees_ != 0) {
    const std::optional<Flood::Event> event = flood_.next_event();
    if (!event) return std::nullopt;
    event->link.to != kNone ? on_meeting(event->region, event->link) : on_vanishing(event->region);
  }
  for (PlaceId defect = 1; defect <= defects_; defect++) {
    const RegionId id = flood_.region_at(defect);
    const Link& match = regions_[id].match;
    if (match.from != defect) continue;
    flood_.take(match.from < match.to ? match.path : kNone);
    if (id != defect) match_within(id, defect);
  }
  flood_.append_taken(edges_);
  return edges_;
}

RegionId Matcher::parent_of(RegionId id) const { return flood_.region_at(towards_root(id).to); }

void Matcher::add_to_tree(RegionId id, uint32_t tree) {
  regions_[id].tree = tree;
  regions_[id].next_in_tree = std::exchange(members_[tree], id);
}

void Matcher::on_meeting(RegionId own, const Link& link) {
  if (link.to == kBoundary) return augment(own, link);
  const RegionId other = flood_.region_at(link.to);
  const uint32_t tree = regions_[own].tree;
  if (flood_.rate(other) > 0) {
    if (regions_[other].tree == tree) return form_blossom(link);
    augment(own, link);
    augment(other, link.reversed());
  } else if (regions_[other].match.to == kBoundary) {
    regions_[other].match = link.reversed();
    augment(own, link);
  } else {
    const RegionId mate = flood_.region_at(regions_[other].match.to);
    regions_[other].up = link.reversed();
    add_to_tree(other, tree);
    add_to_tree(mate, tree);
    flood_.set_rate(other, -1);
    flood_.set_rate(mate, 1);
  }
}

void Matcher::augment(RegionId id, Link link) {
  const uint32_t tree = regions_[id].tree;
  while (true) {
    const Link former = std::exchange(regions_[id].match, link);
    if (former.to == kNone) break;
    Region& parent = regions_[flood_.region_at(former.to)];
    parent.match = parent.up;
    link = parent.up.reversed();
    id = flood_.region_at(link.from);
  }
  for (RegionId member = members_[tree]; member != kNone; member = regions_[member].next_in_tree) {
    if (flood_.rate(member) != 0) flood_.set_rate(member, 0);
  }
  trees_--;
}

void Matcher::form_blossom(const Link& link) {
  const RegionId first = flood_.region_at(link.from);
  const RegionId second = flood_.region_at(link.to);
  // Both climb in turn, so that the time follows the cycle's length.
  cycle_.clear();
  RegionId top = first;
  for (RegionId other = second; top == kNone || !regions_[top].is_marked; std::swap(top, other)) {
    if (top == kNone) continue;
    regions_[top].is_marked = true;
    cycle_.push_back(top);
    top = parent_of(top);
  }
  for (const RegionId id : cycle_) regions_[id].is_marked = false;

  cycle_.clear();
  for (RegionId id = first; id != top; id = parent_of(id)) {
    cycle_.push_back(id);
    regions_[parent_of(id)].on = towards_root(id).reversed();
  }
  cycle_.push_back(top);
  std::ranges::reverse(cycle_);
  regions_[first].on = link;
  for (RegionId id = second; id != top; id = parent_of(id)) {
    cycle_.push_back(id);
    regions_[id].on = towards_root(id);
  }

  const RegionId blossom = flood_.wrap(cycle_);
  for (const RegionId id : cycle_) regions_[id].blossom = blossom;
  regions_.push_back({.match = regions_[top].match});
  add_to_tree(blossom, regions_[top].tree);
}

void Matcher::on_vanishing(RegionId id) {
  if (id > defects_) return shatter(id);
  // Its parent and its child now meet at its defect.
  const Region& region = regions_[id];
  form_blossom({region.match.to, region.up.to, flood_.join(region.match.path, region.up.path)});
}

void Matcher::shatter(RegionId blossom) {
  const Region outer = regions_[blossom];
  flood_.unwrap(blossom);
  const std::span<const RegionId> cycle = flood_.cycle_of(blossom);
  cycle_.assign(cycle.begin(), cycle.end());
  for (const RegionId id : cycle_) regions_[id].blossom = kNone;

  // The tree goes on by the way round that has an even number of links, from the parent's end to the child's.
  std::ranges::rotate(cycle_, std::ranges::find(cycle_, flood_.region_at(outer.up.from)));
  size_t last = std::ranges::find(cycle_, flood_.region_at(outer.match.from)) - cycle_.begin();
  const bool is_reversed = last % 2 != 0;
  if (is_reversed) {
    std::reverse(cycle_.begin() + 1, cycle_.end());
    last = cycle_.size() - last;
  }
  const auto link_after = [&](size_t at) {
    return is_reversed ? regions_[cycle_[at + 1]].on.reversed() : regions_[cycle_[at]].on;
  };
  for (size_t at = 0; at < cycle_.size(); at += at == last ? 1 : 2) {
    Region& region = regions_[cycle_[at]];
    if (at <= last) region.up = at == 0 ? outer.up : link_after(at - 1).reversed();
    region.match = at == last ? outer.match : link_after(at);
    if (at != last) regions_[cycle_[at + 1]].match = region.match.reversed();
  }
  for (size_t at = 0; at <= last; at++) {
    add_to_tree(cycle_[at], outer.tree);
    flood_.set_rate(cycle_[at], at % 2 == 0 ? -1 : 1);
  }
}

void Matcher::match_within(RegionId region, PlaceId spared) {
  for (unopened_.assign(1, {region, spared}); !unopened_.empty();) {
    const auto [outermost, defect] = unopened_.back();
    unopened_.pop_back();
    if (outermost <= defects_) continue;
    for (RegionId id = defect; id != outermost; id = regions_[id].blossom) {
      const std::span<const RegionId> cycle = flood_.cycle_of(regions_[id].blossom);
      const size_t own = std::ranges::find(cycle, id) - cycle.begin();
      for (size_t at = own + 1; at < own + cycle.size(); at += 2) {
        const Link& link = regions_[cycle[at % cycle.size()]].on;
        flood_.take(link.path);
        unopened_.emplace_back(cycle[at % cycle.size()], link.from);
        unopened_.emplace_back(cycle[(at + 1) % cycle.size()], link.to);
      }
    }
  }
}

}  // namespace seamgrid::matching
