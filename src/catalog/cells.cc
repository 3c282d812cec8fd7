#include "catalog/cells.h"

#include <algorithm>

namespace seamgrid {

Cells::Cells(const std::map<NodeId, Member>& members, size_t size) : cells_(1) {
  size_t left = std::ranges::count_if(members, [](const auto& member) { return !member.second.draining; });
  for (const auto& [id, member] : members) {
    if (member.draining) continue;
    if (size != 0 && cells_.back().size() == size && left >= size) cells_.emplace_back();
    cells_.back().push_back(id);
    left--;
  }
}

size_t Cells::index_of(NodeId node) const {
  const auto starts_by_it = [&](const std::vector<NodeId>& cell) { return cell.front() <= node; };
  return std::partition_point(cells_.begin() + 1, cells_.end(), starts_by_it) - cells_.begin() - 1;
}

std::vector<NodeId> neighbours_of(NodeId node, const std::map<NodeId, Member>& members, size_t replicas) {
  constexpr size_t kLeastNeighbours = 5;
  const Cells groups(members, replicas < kLeastNeighbours ? 2 * replicas : replicas);
  const size_t own = groups.index_of(node);
  std::vector<NodeId> neighbours;
  for (const auto& [id, member] : members) {
    if (groups.index_of(id) == own) neighbours.push_back(id);
  }
  return neighbours;
}

}  // namespace seamgrid
