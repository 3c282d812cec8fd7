#pragma once

// The rule's vector code, which is compiled for each instruction set.

#include "decode/ensemble/policy.h"
#include "decode/ensemble/spans.h"
#include "decode/ensemble/trials.h"
#include "decode/kernel/rows/common.h"

SG_BEGIN_LANES

namespace {

using ensemble::Lattice;
using steps::load_as;
using steps::Row;
using steps::store_as;

#if defined(SG_LANES_TARGET) && defined(__x86_64__)
constexpr size_t kVectorBytes = 32;
#else
constexpr size_t kVectorBytes = 16;
#endif
static_assert(Lattice::kWidth % kVectorBytes == 0);
using Run = uint8_t __attribute__((vector_size(kVectorBytes)));
using Keys = uint16_t __attribute__((vector_size(32)));
using SignedRow = int8_t __attribute__((vector_size(16)));

SG_INLINE uint8_t minus(uint8_t a, uint8_t b) { return std::max(a, b) - b; }
SG_INLINE bool is_any(uint8_t a) { return a != 0; }

#if defined(SG_LANES_TARGET) && defined(__x86_64__)
SG_INLINE Run minus(Run a, Run b) { return Run(_mm256_subs_epu8(__m256i(a), __m256i(b))); }
SG_INLINE bool is_any(Run a) { return _mm256_testz_si256(__m256i(a), __m256i(a)) == 0; }
SG_INLINE uint8_t least_lane(Row row) {
  return _mm_cvtsi128_si32(_mm_minpos_epu16(_mm_min_epu8(__m128i(row), _mm_srli_epi16(__m128i(row), 8))));
}
#else
SG_INLINE Run minus(Run a, Run b) { return (a > b ? a : b) - b; }
SG_INLINE bool is_any(Run a) { return load_as<std::array<uint64_t, 2> >(&a) != std::array<uint64_t, 2>{}; }
SG_INLINE uint8_t least_lane(Row row) { return std::ranges::min(load_as<std::array<uint8_t, 16> >(&row)); }
#endif

template <class T>
void take_reaches(const Lattice& lattice, const uint8_t* reaches, uint8_t* weights) {
  const size_t pitch = lattice.pitch;
  weights += Lattice::kWidth;
  for (const auto [from, to] : lattice.columns) {
    for (size_t lane = 0; lane < pitch; lane += sizeof(T), weights += sizeof(T)) {
      const T weight = load_as<T>(weights);
      const T both = load_as<T>(reaches + from + lane) + load_as<T>(reaches + to + lane);
      store_as<T>(weights, weight == Lattice::kNoEdge ? weight : minus(weight, both));
    }
  }
}

template <class T>
void take_from(uint8_t top, const Bytes& all_left, Bytes& by_cell) {
  const uint8_t* const left = all_left.data();
  uint8_t* const cells = by_cell.data();
  for (size_t i = 0, size = by_cell.size(); i < size; i += sizeof(T))
    store_as<T>(cells + i, top - minus(load_as<T>(left + i), load_as<T>(cells + i)));
}

/// Bellman and Ford's method, to and fro over the sites.
template <class T>
void spread(const Lattice& lattice, ensemble::Spans& spans, size_t side) {
  const size_t pitch = lattice.pitch;
  const std::span<const Lattice::Site> sites = lattice.sites;
  const Lattice::Arc* const all_arcs = lattice.arcs.data();
  const uint8_t* const slacks = spans.slacks.data();
  const uint8_t* const needed = spans.by_cell.data();
  uint8_t* const left = spans.left[side].data();
  uint8_t* const is_stale = spans.is_stale.data();
  for (bool goes_back = side == 1, has_changed = true; std::exchange(has_changed, false);
       goes_back = !goes_back) {
    for (size_t turn = 0; turn < sites.size(); turn++) {
      const size_t s = goes_back ? sites.size() - 1 - turn : turn;
      if (std::exchange(is_stale[s], 0) == 0) continue;
      const std::span arcs(all_arcs + sites[s].first_arc, all_arcs + sites[s].end_arc);
      T changes{};
      for (size_t lane = 0, cell = sites[s].cell; lane < pitch; lane += sizeof(T), cell += sizeof(T)) {
        const T before = load_as<T>(left + cell);
        T best = before;
#pragma GCC unroll 4
        for (const Lattice::Arc& arc : arcs) {
          const T by_arc = minus(load_as<T>(left + lane + arc.cell), load_as<T>(slacks + lane + arc.slot));
          best = by_arc > best ? by_arc : best;
        }
        best = best > load_as<T>(needed + cell) ? best : before;
        store_as<T>(left + cell, best);
        changes |= best ^ before;
      }
      if (!is_any(changes)) continue;
      has_changed = true;
#pragma GCC unroll 4
      for (const Lattice::Arc& arc : arcs) is_stale[arc.site] = 1;
    }
  }
}

}  // namespace

// NOLINTBEGIN(misc-definitions-in-headers): one source file for each instruction set includes this.

ensemble::Sweeps ensemble_sweeps(const Lattice& lattice) {
  if (lattice.pitch == 1) return {take_reaches<uint8_t>, spread<uint8_t>, take_from<uint8_t>};
  return {take_reaches<Run>, spread<Run>, take_from<Run>};
}

void nudge_rows(const ensemble::NudgedRows& given, kernel::Weights* nudged) {
  const ensemble::NudgedRows rows = given;
  const Divisor by_layer_size = rows.tables->by_layer_size;
  const uint32_t layer_size = rows.tables->layer_size();
  const uint16_t values = 2 * rows.most + 1;
  const uint8_t less = rows.most + ensemble::kDiscount;
  const uint8_t bonus = ensemble::kOfferBonus;
  const SignedRow lightest = SignedRow{} + 1;
  const SignedRow heaviest = SignedRow{} + kMaxWeight;
  for (size_t i = 0; i < rows.size; i++) {
    const uint32_t its_layer = by_layer_size.divide(rows.positions[i]);
    const ensemble::NudgedLayer& layer = rows.layers[its_layer];
    Keys keys;
    std::memcpy(&keys, &layer.keys[rows.positions[i] - its_layer * layer_size], sizeof keys);
    const Keys raised = ((keys | ensemble::kKeyBits) * layer.factor >> 8) * values >> 8;
    // It is negative in the lanes that are closed.
    const auto nudge = __builtin_convertvector(raised | Keys((keys & layer.closed) != 0), SignedRow);
    const Row weight = load_as<Row>(rows.weights + rows.offsets[i]);
    const Row is_offered = Row(weight != load_as<Row>(rows.start_weights + rows.stencils[i]));
    auto sum = SignedRow(weight + Row(nudge) - less - (is_offered & bonus));
    sum = sum < lightest ? lightest : sum;
    sum = sum > heaviest ? heaviest : sum;
    const SignedRow is_none = SignedRow(weight) | nudge | SignedRow{0, -1};
    static_assert(kernel::kNoEdge > INT8_MAX && kernel::kOwnLane == 1);
    const Row row = is_none < 0 ? Row{} + kernel::kNoEdge : Row(sum);
    store_as(nudged + i, row);
    nudged[i][kernel::kOwnLane] = least_lane(row);
  }
}

// NOLINTEND(misc-definitions-in-headers)

SG_END_LANES
