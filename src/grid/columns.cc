#include "grid/columns.h"

#include <algorithm>

#include "decode/rule.h"
#include "grid/cuts.h"
#include "grid/settle_alone/halo.h"

namespace seamgrid {
namespace {

std::vector<std::vector<ColumnIndex>> adjacent_columns(const Adjacency& adjacency,
                                                       const std::vector<ColumnIndex>& of, size_t count) {
  std::vector<bool> joined(count * count);
  const auto join = [&](Site a, Site b) {
    if (of[a] != of[b]) joined[of[a] * count + of[b]] = joined[of[b] * count + of[a]] = true;
  };
  adjacency.for_each_joined_pair(join);
  adjacency.for_each_backed_pair(join);
  std::vector<std::vector<ColumnIndex>> adjacent(count);
  for (size_t column = 0; column < count; column++) {
    for (size_t other = 0; other < count; other++) {
      if (other == column || joined[column * count + other]) adjacent[column].push_back(other);
    }
  }
  return adjacent;
}

}  // namespace

Columns::Columns(const Adjacency& adjacency, const GridShape& shape, Cuts cuts)
    : adjacency_(adjacency), column_(adjacency.sites()), entries_(size_t{shape.x} * shape.y) {
  const Terrain terrain(adjacency);
  const Axis along_x(adjacency, terrain, Axis::Along::kX, cuts);
  const Axis along_y(adjacency, terrain, Axis::Along::kY, cuts);
  std::vector<std::vector<ColumnIndex>> adjacent;
  for (uint32_t x = shape.x, y = shape.y;;) {
    const std::vector<uint32_t> strip = along_x.cut(x);
    const std::vector<uint32_t> row = along_y.cut(y);
    for (Site site = 0; site < column_.size(); site++) column_[site] = row[site] * shape.x + strip[site];
    adjacent = adjacent_columns(adjacency, column_, entries_.size());
    if (std::ranges::all_of(adjacent, [](const auto& list) { return list.size() <= kMaxAdjacentColumns; }))
      break;
    uint32_t& more = x >= y ? x : y;
    more = more * 3 / 4;
  }
  for (size_t column = 0; column < entries_.size(); column++)
    entries_[column].adjacent = std::move(adjacent[column]);
}

std::span<const SiteColumns> Columns::tables(ColumnIndex column) const {
  std::call_once(entries_[column].built, [&] { build_tables(column); });
  return entries_[column].tables;
}

void Columns::build_tables(ColumnIndex column) const {
  std::vector<uint32_t> bit(entries_.size());
  for (size_t i = 0; i < adjacent(column).size(); i++) bit[adjacent(column)[i]] = 1U << i;
  std::vector<uint32_t> near;  // By site: the columns within so many edges.
  near.reserve(column_.size());
  for (const ColumnIndex own : column_) near.push_back(bit[own]);
  std::vector<SiteColumns>& tables = entries_[column].tables;
  tables.resize(near.size());
  const auto record = [&](uint32_t SiteColumns::*field) {
    for (Site site = 0; site < near.size(); site++) tables[site].*field = near[site];
  };
  for (uint32_t edges = 1; edges <= kHaloEdges + kPairingEdges; edges++) {
    const std::vector<uint32_t> nearer = near;
    adjacency_.for_each_joined_pair([&](Site a, Site b) {
      near[a] |= nearer[b];
      near[b] |= nearer[a];
    });
    if (edges == 1) record(&SiteColumns::meeting);
    if (edges == kHaloEdges) record(&SiteColumns::knowing);
  }
  record(&SiteColumns::wanting);
  adjacency_.for_each_backed_pair([&](Site backed, Site backer) { tables[backer].wanting |= near[backed]; });
}

}  // namespace seamgrid
