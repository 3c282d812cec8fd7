#include "grid/columns.h"

#include <algorithm>

#include "grid/tune.h"

namespace seamgrid {
namespace {

/// How many edges deep a unit looks into the columns beside its own.
constexpr uint32_t kHaloEdges = 3;

}  // namespace

Columns::Columns(const Adjacency& adjacency, const GridShape& shape, Cuts cuts)
    : adjacency_(adjacency), adjacent_(shape.x * shape.y), tables_(adjacent_.size()) {
  for (uint32_t x = shape.x, y = shape.y;;) {
    column_ = cut_space(adjacency, x, y, cuts);
    if (find_adjacent() <= kMaxAdjacentColumns) break;
    uint32_t& more = x >= y ? x : y;
    more = more * 3 / 4;
  }
}

size_t Columns::find_adjacent() {
  const size_t count = adjacent_.size();
  std::vector<bool> joined(count * count);
  adjacency_.for_each_joined_pair([&](Site a, Site b) {
    if (of(a) != of(b)) joined[of(a) * count + of(b)] = joined[of(b) * count + of(a)] = true;
  });
  size_t most = 0;
  for (size_t column = 0; column < count; column++) {
    adjacent_[column].clear();
    for (size_t other = 0; other < count; other++) {
      if (other == column || joined[column * count + other]) adjacent_[column].push_back(other);
    }
    most = std::max(most, adjacent_[column].size());
  }
  return most;
}

void Columns::find_partnered() const {
  const size_t count = adjacent_.size();
  const std::span<const RoundKind> kinds = adjacency_.model().kinds();
  partnered_.resize(count * count);
  for (uint32_t kind = 0; kind < kinds.size(); kind++) {
    for (EdgeIndex e = 0; e < kinds[kind].edges.size(); e++) {
      const ColumnIndex column = of(adjacency_.site(kind, kinds[kind].edges[e].from));
      const auto join = [&](Site site) {
        partnered_[column * count + of(site)] = partnered_[of(site) * count + column] = true;
      };
      for (uint32_t p = kinds[kind].first_partner[e]; p < kinds[kind].first_partner[e + 1]; p++) {
        const Partner& partner = kinds[kind].partners[p];
        std::span<const uint32_t> partner_kinds(&kind, 1);
        if (partner.round_offset < 0) partner_kinds = adjacency_.kinds_before(kind);
        if (partner.round_offset > 0) partner_kinds = adjacency_.kinds_after(kind);
        for (const uint32_t other : partner_kinds) {
          if (partner.edge >= kinds[other].edges.size()) continue;
          const Edge& edge = kinds[other].edges[partner.edge];
          join(adjacency_.site(other, edge.from));
          adjacency_.for_each_upper_end(other, edge, join);
        }
      }
    }
  }
}

std::set<ColumnIndex> Columns::partnered(ColumnIndex column) const {
  std::call_once(found_partnered_, [&] { find_partnered(); });
  std::set<ColumnIndex> columns(adjacent_[column].begin(), adjacent_[column].end());
  for (size_t other = 0; other < adjacent_.size(); other++) {
    if (partnered_[column * adjacent_.size() + other]) columns.insert(other);
  }
  return columns;
}

const ColumnTables& Columns::tables(ColumnIndex column) const {
  LazyTables& lazy = tables_[column];
  std::call_once(lazy.built, [&] { lazy.tables = build_tables(column); });
  return lazy.tables;
}

ColumnTables Columns::build_tables(ColumnIndex column) const {
  std::vector<uint32_t> bit(adjacent_.size());
  for (size_t i = 0; i < adjacent_[column].size(); i++) bit[adjacent_[column][i]] = 1U << i;
  ColumnTables tables;
  for (const ColumnIndex own : column_) {
    tables.meets.push_back(bit[own]);
    tables.in_halo.push_back(own == column);
  }
  if (adjacent_[column].size() == 1) return tables;

  adjacency_.for_each_joined_pair([&](Site a, Site b) {
    tables.meets[a] |= bit[of(b)];
    tables.meets[b] |= bit[of(a)];
  });
  for (uint32_t depth = 0; depth < tune("HX", kHaloEdges); depth++) {
    const std::vector<uint8_t> inner = tables.in_halo;
    adjacency_.for_each_joined_pair([&](Site a, Site b) {
      tables.in_halo[a] |= inner[b];
      tables.in_halo[b] |= inner[a];
    });
  }
  const std::span<const RoundKind> kinds = adjacency_.model().kinds();
  for (uint32_t kind = 0; kind < kinds.size(); kind++) {
    tables.fence.emplace_back(tables.in_halo.data() + adjacency_.site(kind, 0), kinds[kind].detectors);
  }
  return tables;
}

}  // namespace seamgrid
