#include "decode/kernel/flat_tables.h"

#include <algorithm>
#include <bit>

#include "decode/kernel/arena.h"

namespace seamgrid::kernel {
namespace {

/// The arrays of a shot's `RoundTables`, end to end.
struct Arrays {
  std::vector<uint32_t> sites;
  std::array<Bytes, kPartCount> stencils;
  std::array<std::vector<uint32_t>, kPartCount> numbers;
};

/// Appends a round of `tables` to `shot`, which is for `flat`.
void append_round(const Tables& tables, const RoundTables& round, uint32_t first_edge, const Tables& flat,
                  RoundTables& shot, Arrays& arrays) {
  for (const uint32_t site : std::span(tables.at<uint32_t>(round.sites), round.detectors)) {
    const uint32_t stencil = flat.sites_have_stencils ? site >> tables.site_bits : 0;
    const uint32_t place_and_part = site & ((1U << tables.site_bits) - 1);
    arrays.sites.push_back(stencil << flat.site_bits |
                           (place_and_part + 4 * shot.layers * tables.pitch[site & 3]));
  }
  for (size_t part = 0; part < kPartCount; part++) {
    const size_t places = size_t{round.layers} * tables.pitch[part];
    for (const uint32_t number :
         std::span(tables.at<uint32_t>(round.numbers[part]), places * tables.plane_width()))
      arrays.numbers[part].push_back(number + (first_edge << 8));
    if (part == index_of(Part::kHeralds)) continue;
    std::copy_n(tables.at<uint8_t>(round.stencils[part]), places * tables.stencil_bytes,
                std::back_inserter(arrays.stencils[part]));
    shot.stencil_ends[part] = std::max(shot.stencil_ends[part], round.stencil_ends[part]);
  }
  shot.detectors += round.detectors;
  shot.layers += round.layers;
}

}  // namespace

Blob flat_tables(const KernelModel& model, Round shot_length) {
  const Tables& tables = model.kernel_tables();
  Tables flat = tables;
  flat.most_layers = 0;
  uint32_t stencils = 0;
  for (Round r = 0; r < shot_length; r++) {
    flat.most_layers += tables.round(r, shot_length).layers;
    stencils = std::max(stencils, std::ranges::max(tables.round(r, shot_length).stencil_ends));
  }
  flat.site_bits = 2 + std::bit_width(flat.most_layers * std::ranges::max(flat.pitch));
  flat.sites_have_stencils &= flat.site_bits + std::bit_width(stencils) <= 32;

  RoundTables shot{};
  Arrays arrays;
  for (uint32_t r = 0, edges = 0; r < shot_length; edges += model.model().kind(r++, shot_length).edges.size())
    append_round(tables, tables.round(r, shot_length), edges, flat, shot, arrays);

  Arena arena;
  arena.add_bytes(model.kernel_table_bytes().subspan(Arena::kFirstOffset), 1);
  shot.sites = arena.add(arrays.sites);
  for (size_t part = 0; part < kPartCount; part++) {
    shot.stencils[part] = arena.add(arrays.stencils[part], tables.stencil_bytes);
    shot.numbers[part] = arena.add(arrays.numbers[part]);
  }
  const Offset rounds = arena.add_one(arena.add_one(shot));
  flat.short_shots = arena.add_one(rounds);
  flat.shortest = 1;
  flat.shortest_long = UINT64_MAX;

  const Bytes bytes = std::move(arena).finish(flat);
  const auto aligned = std::make_shared<std::vector<Tables>>(bytes.size() / sizeof(Tables) + 1);
  auto* const start = reinterpret_cast<uint8_t*>(aligned->data());
  std::copy_n(bytes.data(), bytes.size(), start);
  return {aligned, {start, bytes.size()}};
}

}  // namespace seamgrid::kernel
