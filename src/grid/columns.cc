#include "grid/columns.h"

#include <algorithm>

#include "grid/cuts.h"
#include "grid/flat.h"
#include "grid/halo.h"

namespace seamgrid {
namespace {

std::vector<std::vector<ColumnIndex>> adjacent_columns(const Adjacency& adjacency,
                                                       const std::vector<ColumnIndex>& of, size_t count) {
  std::vector<bool> joined(count * count);
  adjacency.for_each_joined_pair([&](Site a, Site b) {
    if (of[a] != of[b]) joined[of[a] * count + of[b]] = joined[of[b] * count + of[a]] = true;
  });
  std::vector<std::vector<ColumnIndex>> adjacent(count);
  for (size_t column = 0; column < count; column++) {
    for (size_t other = 0; other < count; other++) {
      if (other == column || joined[column * count + other]) adjacent[column].push_back(other);
    }
  }
  return adjacent;
}

Blob cut_space(const Adjacency& adjacency, const GridShape& shape, Cuts cuts) {
  const Terrain terrain(adjacency);
  const Axis along_x(adjacency, terrain, Axis::Along::kX, cuts);
  const Axis along_y(adjacency, terrain, Axis::Along::kY, cuts);
  std::vector<ColumnIndex> of(adjacency.sites());
  std::vector<std::vector<ColumnIndex>> adjacent;
  for (uint32_t x = shape.x, y = shape.y;;) {
    const std::vector<uint32_t> strip = along_x.cut(x).of_site;
    const std::vector<uint32_t> row = along_y.cut(y).of_site;
    for (Site site = 0; site < of.size(); site++) of[site] = row[site] * shape.x + strip[site];
    adjacent = adjacent_columns(adjacency, of, shape.x * shape.y);
    if (std::ranges::all_of(adjacent, [](const auto& list) { return list.size() <= kMaxAdjacentColumns; }))
      break;
    uint32_t& more = x >= y ? x : y;
    more = more * 3 / 4;
  }
  std::vector<uint8_t> has_seam(adjacent.size());
  for (Site site = 0; site < of.size(); site++) has_seam[of[site]] |= uint8_t(terrain.on_seam[site]);

  Bytes flat;
  put_array(flat, of);
  put_array(flat, has_seam);
  for (const auto& list : adjacent) put_array(flat, list);
  return Blob(std::move(flat));
}

}  // namespace

Columns::Columns(const Adjacency& adjacency, const GridShape& shape, Cuts cuts)
    : adjacency_(adjacency), shared_(cut_space(adjacency, shape, cuts)), entries_(shape.x * shape.y) {
  view_shared();
}

Columns::Columns(const Adjacency& adjacency, const std::vector<Blob>& parts)
    : adjacency_(adjacency), shared_(parts.front()), entries_(parts.size() - 1) {
  view_shared();
  for (size_t column = 0; column < entries_.size(); column++) entries_[column].flat = parts[column + 1];
}

void Columns::view_shared() {
  FlatReader reader(shared_.view());
  column_ = reader.array<ColumnIndex>();
  const auto has_seam = reader.array<uint8_t>();
  for (size_t column = 0; column < entries_.size(); column++) {
    entries_[column].adjacent = reader.array<ColumnIndex>();
    entries_[column].tables.has_seam = has_seam[column] != 0;
  }
}

std::vector<Blob> Columns::parts() const {
  std::vector<Blob> parts{shared_};
  for (size_t column = 0; column < entries_.size(); column++) {
    tables(column);
    parts.push_back(entries_[column].flat);
  }
  return parts;
}

const ColumnTables& Columns::tables(ColumnIndex column) const {
  Entry& entry = entries_[column];
  std::call_once(entry.viewed, [&] {
    if (entry.flat.size() == 0) entry.flat = build_tables(column);
    FlatReader reader(entry.flat.view());
    entry.tables.meets = reader.array<uint32_t>();
    entry.tables.in_halo = reader.array<uint8_t>();
    entry.tables.partnered = reader.array<uint8_t>();
    const std::span<const RoundKind> kinds = adjacency_.model().kinds();
    for (uint32_t kind = 0; entry.adjacent.size() > 1 && kind < kinds.size(); kind++) {
      entry.tables.fence.push_back(
          entry.tables.in_halo.subspan(adjacency_.site(kind, 0), kinds[kind].detectors));
    }
  });
  return entry.tables;
}

Blob Columns::build_tables(ColumnIndex column) const {
  std::vector<uint32_t> bit(entries_.size());
  for (size_t i = 0; i < adjacent(column).size(); i++) bit[adjacent(column)[i]] = 1U << i;
  std::vector<uint32_t> meets;
  std::vector<uint8_t> in_halo;
  for (const ColumnIndex own : column_) {
    meets.push_back(bit[own]);
    in_halo.push_back(own == column);
  }
  adjacency_.for_each_joined_pair([&](Site a, Site b) {
    meets[a] |= bit[of(b)];
    meets[b] |= bit[of(a)];
  });
  for (uint32_t depth = 0; depth < kHaloEdges; depth++) {
    const std::vector<uint8_t> inner = in_halo;
    adjacency_.for_each_joined_pair([&](Site a, Site b) {
      in_halo[a] |= inner[b];
      in_halo[b] |= inner[a];
    });
  }
  Bytes flat;
  put_array(flat, meets);
  put_array(flat, in_halo);
  put_array(flat, find_partnered(column));
  return Blob(std::move(flat));
}

std::vector<uint8_t> Columns::find_partnered(ColumnIndex column) const {
  std::vector<uint8_t> partnered(entries_.size());
  const std::span<const RoundKind> kinds = adjacency_.model().kinds();
  for (uint32_t kind = 0; kind < kinds.size(); kind++) {
    for (EdgeIndex e = 0; e < kinds[kind].edges.size(); e++) {
      const ColumnIndex source = of(adjacency_.site(kind, kinds[kind].edges[e].from));
      const auto note_end = [&](Site site) {
        if (source == column) partnered[of(site)] = 1;
        if (of(site) == column) partnered[source] = 1;
      };
      for (uint32_t p = kinds[kind].first_partner[e]; p < kinds[kind].first_partner[e + 1]; p++) {
        const Partner& partner = kinds[kind].partners[p];
        std::span<const uint32_t> partner_kinds(&kind, 1);
        if (partner.round_offset < 0) partner_kinds = adjacency_.kinds_before(kind);
        if (partner.round_offset > 0) partner_kinds = adjacency_.kinds_after(kind);
        for (const uint32_t other : partner_kinds) {
          if (partner.edge >= kinds[other].edges.size()) continue;
          const Edge& edge = kinds[other].edges[partner.edge];
          note_end(adjacency_.site(other, edge.from));
          adjacency_.for_each_upper_end(other, edge, note_end);
        }
      }
    }
  }
  return partnered;
}

}  // namespace seamgrid
