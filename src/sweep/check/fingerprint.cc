#include "sweep/check/fingerprint.h"

#include "base/error.h"
#include "base/lanes/target.h"
#include "base/scratch.h"
#include "sweep/check/hash_sites.h"

namespace seamgrid {
namespace {

Sites sites_from(const SimulatedDevice& device, Round round) {
  const uint32_t bits = device.edge_ends.detector_bits;
  return {static_cast<uint32_t>(round << bits), bits};
}

[[noreturn]] void throw_no_edge(EdgeIndex edge) { throw Error("there is no edge {}", edge); }

void check_exists(EdgeIndex edge, const RoundKind& kind) {
  if (edge >= kind.edges.size()) throw_no_edge(edge);
}

/// Calls `visit(round, kind, shot)` for each round. Rounds and shots count from the first.
void for_each_round(const Model& model, const Position& first, Round shot_length, RoundsView edges,
                    const auto& visit) {
  Round in_shot = first.round_in_shot;
  for (size_t round = 0, shot = 0; round < edges.rounds(); ++round) {
    const uint32_t kind = model.kind_index(in_shot, shot_length);
    if (!edges[round].empty()) check_exists(edges[round].back(), model.kinds()[kind]);
    visit(round, kind, shot);
    if (++in_shot == shot_length) in_shot = 0, ++shot;
  }
}

/// Returns the XOR of the words.
uint32_t look_up(const Blob& packed, std::span<const EdgeIndex> edges, uint32_t* words) {
  const auto* const table = array_in<uint32_t>(packed);
  uint32_t sum = 0;
#pragma GCC unroll 4
  for (size_t i = 0; i < edges.size(); ++i) sum ^= words[i] = table[edges[i]];
  return sum;
}

Fingerprint fingerprint_packed(const SimulatedDevice& device, const Position& first, Round shot_length,
                               RoundsView edges, std::span<uint64_t> observables, InstructionSet set) {
  thread_local std::vector<uint32_t> scratch;
  uint32_t* const words = room_in(scratch, edges.starts.back());
  const Sites sites = sites_from(device, first.round);
  // Rounds of one kind and shot are looked up together.
  struct {
    size_t round = 0;
    uint32_t kind = 0;
    size_t shot = 0;
  } run;
  const auto end_run = [&](size_t end) {
    const uint32_t sum =
        look_up(device.edge_ends.packed[run.kind], edges.slice(run.round, end - run.round).all_items(),
                words + edges.starts[run.round]);
    if (!observables.empty()) observables[run.shot] ^= sum >> (2 * sites.detector_bits + 1);
  };
  for_each_round(device.model, first, shot_length, edges, [&](size_t round, uint32_t kind, size_t shot) {
    if (kind == run.kind && shot == run.shot) return;
    end_run(round);
    run = {round, kind, shot};
  });
  end_run(edges.rounds());
  edges.items = words;
  return SG_FOR_INSTRUCTION_SET(set, hash_edges)(edges, sites);
}

Fingerprint fingerprint_unpacked(const SimulatedDevice& device, const Position& first, Round shot_length,
                                 RoundsView edges, std::span<uint64_t> observables, InstructionSet set) {
  thread_local RoundLists ends;
  ends.clear();
  const Model& model = device.model;
  for_each_round(model, first, shot_length, edges, [&](size_t round, uint32_t kind, size_t shot) {
    for (const EdgeIndex index : edges[round]) {
      const Edge& edge = model.kinds()[kind].edges[index];
      ends.items.push_back(edge.from);
      if (edge.far != Far::kBoundary) ends.items.push_back(device.edge_ends.far_end(edge));
      const std::span<const uint64_t> flipped = model.observables(edge.observables);
      for (size_t i = 0; i < flipped.size(); ++i) observables[shot * flipped.size() + i] ^= flipped[i];
    }
    ends.end_round();
  });
  return fingerprint_defects(device, first.round, ends, set);
}

}  // namespace

Fingerprint fingerprint_defects(const SimulatedDevice& device, Round first, RoundsView defects,
                                InstructionSet set) {
  return SG_FOR_INSTRUCTION_SET(set, hash_detectors)(defects, sites_from(device, first));
}

Fingerprint fingerprint_edges(const SimulatedDevice& device, const Position& first, Round shot_length,
                              RoundsView edges, std::span<uint64_t> observables, InstructionSet set) {
  const auto fingerprint = device.edge_ends.packed.empty() ? fingerprint_unpacked : fingerprint_packed;
  return fingerprint(device, first, shot_length, edges, observables, set);
}

Fingerprint fingerprint_carried(const SimulatedDevice& device, const Position& at, Round shot_length,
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
