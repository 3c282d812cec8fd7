#include "sweep/check/fingerprint.h"

#include "base/error.h"
#include "base/lanes/target.h"
#include "base/scratch.h"
#include "sweep/check/hash_sites.h"

namespace seamgrid {
namespace {

/// Edges are looked up and hashed about this many at a time, within the first-level cache.
constexpr size_t kEdgesAtOnce = 2048;

Sites sites_from(const Device& device, Round round) {
  const uint32_t bits = device.edge_ends.detector_bits;
  return {static_cast<uint32_t>(round << bits), bits};
}

[[noreturn]] void throw_no_edge(EdgeIndex edge) { throw Error("there is no edge {}", edge); }

void check_exists(EdgeIndex edge, const RoundKind& kind) {
  if (edge >= kind.edges.size()) throw_no_edge(edge);
}

// These two take rounds of one kind.

Fingerprint fingerprint_packed(const Device& device, uint32_t kind, Round first, RoundsView edges,
                               std::span<uint64_t> observables, InstructionSet set) {
  thread_local std::vector<uint32_t> scratch;
  const std::span<const EdgeIndex> all = edges.all_items();
  const auto* const table = array_in<uint32_t>(device.edge_ends.packed[kind]);
  uint32_t* const words = room_in(scratch, all.size() + kLanes);
#pragma GCC unroll 8
  for (size_t i = 0; i < all.size(); ++i) words[i] = table[all[i]];
  const Sites sites = sites_from(device, first);
  uint32_t sum = 0;
  const Fingerprint ends = SG_FOR_INSTRUCTION_SET(set, hash_edges)(words, edges.starts, sites, sum);
  if (!observables.empty()) observables[0] ^= sum >> (2 * sites.detector_bits + 1);
  return ends;
}

Fingerprint fingerprint_unpacked(const Device& device, uint32_t kind, Round first, RoundsView edges,
                                 std::span<uint64_t> observables, InstructionSet set) {
  thread_local RoundLists ends;
  ends.clear();
  const Model& model = device.model;
  for (size_t round = 0; round < edges.rounds(); ++round, ends.end_round()) {
    for (const EdgeIndex index : edges[round]) {
      const Edge& edge = model.kinds()[kind].edges[index];
      ends.items.push_back(edge.from);
      if (edge.far != Far::kBoundary) ends.items.push_back(device.edge_ends.far_end(edge));
      for (size_t i = 0; i < observables.size(); ++i)
        observables[i] ^= model.observables(edge.observables)[i];
    }
  }
  return fingerprint_defects(device, first, ends, set);
}

}  // namespace

Fingerprint fingerprint_defects(const Device& device, Round first, RoundsView defects, InstructionSet set) {
  return SG_FOR_INSTRUCTION_SET(set, hash_detectors)(defects, sites_from(device, first));
}

Fingerprint fingerprint_edges(const Device& device, const Position& first, Round shot_length,
                              RoundsView edges, std::span<uint64_t> observables, InstructionSet set) {
  const Model& model = device.model;
  const auto kind_of = [&](size_t round) {
    return model.kind_index(first.round_in_shot + round, shot_length);
  };
  const auto fingerprint = device.edge_ends.packed.empty() ? fingerprint_unpacked : fingerprint_packed;
  Fingerprint sum = 0;
  for (size_t begin = 0, end = 0; begin < edges.rounds(); begin = end) {
    const uint32_t kind = kind_of(begin);
    for (; end < edges.rounds() && kind_of(end) == kind &&
           edges.starts[end] - edges.starts[begin] < kEdgesAtOnce;
         ++end) {
      if (!edges[end].empty()) check_exists(edges[end].back(), model.kinds()[kind]);
    }
    sum ^= fingerprint(device, kind, first.round + begin, edges.slice(begin, end - begin), observables, set);
  }
  return sum;
}

Fingerprint fingerprint_carried(const Device& device, const Position& at, Round shot_length,
                                std::span<const EdgeIndex> edges) {
  const EdgeEnds& ends = device.edge_ends;
  const uint32_t kind = device.model.kind_index(at.round_in_shot, shot_length);
  const RoundKind& round = device.model.kinds()[kind];
  const uint32_t next_round = 1U << ends.detector_bits;
  thread_local RoundLists carried;
  carried.clear();
  carried.items.resize(edges.size());
  size_t count = 0;
  for (const EdgeIndex edge : edges) {
    check_exists(edge, round);
    // The packed words are likelier to be in cache.
    const uint32_t far_end =
        ends.packed.empty()
            ? ends.far_end(round.edges[edge])
            : (array_in<uint32_t>(ends.packed[kind])[edge] >> ends.detector_bits) & (2 * next_round - 1);
    carried.items[count] = far_end;
    count += far_end >= next_round;
  }
  carried.starts.push_back(count);
  return fingerprint_defects(device, at.round, carried);
}

}  // namespace seamgrid
