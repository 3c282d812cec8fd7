#include "catalog/cells.h"

#include <algorithm>
#include <numeric>

#include "base/error.h"
#include "catalog/placement_policy.h"

namespace seamgrid {

Cells::Cells(const std::map<NodeId, Member>& members, size_t size, Topology topology)
    : size_(size), topology_(std::move(topology)) {
  std::vector<NodeId> working;
  for (const auto& [id, member] : members) {
    members_.push_back(id);
    if (!member.draining) working.push_back(id);
  }
  least_crowding_ = topology_.least(working, size);
  cells_.resize(size == 0 ? 1 : std::max<size_t>(working.size() / size, 1));
  if (topology_.is_flat() || count() == 1) {
    for (size_t i = 0; i < working.size(); i++)
      cells_[std::min(i / std::max<size_t>(size, 1), count() - 1)].push_back(working[i]);
  } else {
    deal(working);
  }
  for (size_t cell = 0; cell < count(); cell++) {
    SG_CHECK(cells_[cell].size() >= std::min(size, working.size()));
    for (const NodeId node : cells_[cell]) index_[node] = cell;
  }
  SG_CHECK(index_.size() == working.size());
}

// A rack that has more than its share leaves some cell short of other racks. So there are fewer cells then,
// and a stream takes only some of its cell's machines in that rack.
void Cells::deal(std::vector<NodeId> nodes) {
  std::map<NodeId, ptrdiff_t> in_rack;
  std::map<NodeId, ptrdiff_t> in_machine;
  for (const NodeId node : nodes) {
    in_rack[topology_.rack_of(node)]++;
    in_machine[topology_.machine_of(node)]++;
  }
  // The small ones come together, so that every cell gets as many of them.
  std::ranges::sort(nodes, {}, [&](NodeId node) {
    const auto [rack, machine] = std::pair(topology_.rack_of(node), topology_.machine_of(node));
    return std::tuple(-in_rack[rack], rack, -in_machine[machine], machine, node);
  });
  const auto is_spread = [&](const auto& cell) { return topology_.least(cell, size_) == least_crowding_; };
  for (size_t cells = count();; cells--) {
    SG_CHECK(cells != 0);  // One cell has every node.
    cells_.assign(cells, {});
    // In strides, so that the cells which stand in for one have other racks than it has.
    size_t stride = std::max<size_t>(cells * 3 / 8, 1);
    while (std::gcd(stride, cells) != 1) stride++;
    for (size_t i = 0; i < nodes.size(); i++) cells_[i * stride % cells].push_back(nodes[i]);
    if (std::ranges::all_of(cells_, is_spread)) break;
  }
  for (std::vector<NodeId>& cell : cells_) std::ranges::sort(cell);
}

size_t Cells::index_of(NodeId node) const {
  const auto above = index_.upper_bound(node);
  return above == index_.begin() ? 0 : std::prev(above)->second;
}

size_t Cells::distance(size_t from_cell, NodeId node) const {
  const size_t together = topology_.is_flat() ? 1 : PlacementPolicy::kStandInCells;
  return ((index_of(node) + count() - from_cell) % count() + together - 1) / together;
}

std::vector<NodeId> Cells::neighbours_of(NodeId node) const {
  const size_t together = size_ < PlacementPolicy::kLeastNeighbours ? 2 : 1;
  const size_t last = std::max<size_t>(count() / together, 1) - 1;
  const auto group_of = [&](NodeId id) { return std::min(index_of(id) / together, last); };
  std::vector<NodeId> neighbours = members_;
  std::erase_if(neighbours, [&, own = group_of(node)](NodeId id) { return group_of(id) != own; });
  return neighbours;
}

}  // namespace seamgrid
