#include "catalog/spread.h"

#include <algorithm>

#include "base/error.h"
#include "base/printable.h"

namespace seamgrid {

Topology::Topology(const std::map<NodeId, Member>& members) {
  std::map<std::pair<std::string_view, std::string_view>, NodeId> machines;
  std::map<std::string_view, NodeId> named_racks;
  size_t racks = 0;
  for (const auto& [id, member] : members) {
    if (id > kMaxNodeId) break;
    for (NodeId absent = places_.size(); absent < id; absent++) places_.push_back({absent, absent});
    const NodeId machine = machines.try_emplace({member.rack, member.host}, id).first->second;
    const NodeId rack =
        member.rack.empty() ? machine : named_racks.try_emplace(member.rack, id).first->second;
    places_.push_back({machine, rack});
    racks += rack == id ? 1 : 0;
  }
  const auto is_one_or_all = [&](size_t count) { return count <= 1 || count == members.size(); };
  is_flat_ = is_one_or_all(machines.size()) && is_one_or_all(racks);
}

Crowding Topology::added_by(NodeId node, std::span<const NodeId> others) const {
  Crowding pairs;
  for (const NodeId other : others) {
    if (other == node) continue;
    pairs.in_machines += machine_of(other) == machine_of(node) ? 1 : 0;
    pairs.in_racks += rack_of(other) == rack_of(node) ? 1 : 0;
  }
  return pairs;
}

Crowding Topology::of(std::span<const NodeId> nodes) const {
  Crowding all;
  for (size_t i = 1; i < nodes.size(); i++) {
    const Crowding added = added_by(nodes[i], nodes.first(i));
    all.in_machines += added.in_machines;
    all.in_racks += added.in_racks;
  }
  return all;
}

void Topology::spread(std::span<NodeId> nodes, size_t count, size_t kept) const {
  for (size_t taken = kept; !is_flat_ && taken < std::min(count, nodes.size()); taken++) {
    const std::span<NodeId> rest = nodes.subspan(taken);
    const auto best =
        std::ranges::min_element(rest, {}, [&](NodeId node) { return added_by(node, nodes.first(taken)); });
    std::rotate(rest.begin(), best, best + 1);
  }
}

Crowding Topology::least(std::vector<NodeId> nodes, size_t count) const {
  spread(nodes, count);
  nodes.resize(std::min(nodes.size(), count));
  return of(nodes);
}

std::optional<NodeId> Topology::displaced_by(NodeId newcomer, std::span<const NodeId> nodes) const {
  std::optional<NodeId> displaced;
  if (is_flat_ || std::ranges::count(nodes, newcomer) != 0) return displaced;
  Crowding best = of(nodes);
  for (auto node = nodes.rbegin(); node != nodes.rend(); ++node) {
    const Crowding after = of(swapped({nodes.begin(), nodes.end()}, *node, newcomer));
    if (after < best) std::tie(best, displaced) = std::pair(after, *node);
  }
  return displaced;
}

std::vector<NodeId> swapped(std::vector<NodeId> nodes, NodeId leaving, NodeId arriving) {
  std::ranges::replace(nodes, leaving, arriving);
  return nodes;
}

void check_rack_name(std::string_view rack) {
  const auto is_allowed = [](unsigned char c) {
    return std::isalnum(c) != 0 || c == '.' || c == '-' || c == '_';
  };
  if (rack.empty() || rack.size() > 64 || !std::ranges::all_of(rack, is_allowed)) {
    throw Error("a rack's name must be 1 to 64 letters, digits, dots, hyphens and underscores, not \"{}\"",
                printable(rack.substr(0, 80)));
  }
}

}  // namespace seamgrid
