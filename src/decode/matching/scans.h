#pragma once

// The matcher's vector code, which is compiled for each instruction set.

#include <algorithm>

#include "base/lanes/lanes.h"
#include "decode/matching/rows.h"

SG_BEGIN_LANES

namespace {

using namespace matching;

SG_INLINE uint32_t least_of_lanes(Vec values) {
  std::array<uint32_t, kLanes> lanes;
  store(lanes.data(), values);
  uint32_t least = UINT32_MAX;
#pragma GCC unroll 1
  for (size_t i = 0; i < kLanes; i++) least = std::min(least, lanes[i]);
  return least;
}

SG_INLINE Vec far_positions(uint32_t position, const Row& row) {
  return (load(reinterpret_cast<const uint32_t*>(row.steps)) + 16 * position) >> 4;
}

SG_INLINE Vec far_words(const uint32_t* words, Vec far, Mask is_edge) {
  return gather(words, far, is_edge & ~(iota() == kBoundaryLane));
}

void choose(std::span<const Vertex> defects, const Row* rows, const uint32_t* words, uint32_t* choices) {
  for (const Vertex defect : defects) {
    Vec best = Scans::kNoChoice;
    Vec lightest = kHeaviest;
    for (uint32_t r = 0; r < defect.rows; r++, rows++) {
      const Vec weight = load(rows->weights.data());
      const Vec word = far_words(words, far_positions(defect.position + r, *rows), weight < kHeaviest + 1);
      best = min(best, select(word == 0, best, weight << Scans::kWeightShift | (iota() + 16 * r)));
      lightest = min(lightest, weight);
    }
    const uint32_t choice = least_of_lanes(best);
    *choices++ = count((lightest << 1) < (choice >> Scans::kWeightShift)) == 0 ? choice : Scans::kNoChoice;
  }
}

void survey(Vertex vertex, const Row* rows, const uint32_t* words, uint32_t now, Survey& found) {
  const uint32_t own = words[vertex.position];
  const Mask own_grows = overlap(own, kGrows);
  const uint32_t own_reach = own + ((own & kGrows) != 0 ? now : 0);
  uint32_t full_count = 0;
  uint32_t growing_count = 0;
  Vec soonest = Survey::kNoWait;
  for (uint32_t r = 0; r < vertex.rows; r++) {
    const Vec weight = load(rows[r].weights.data());
    const Mask is_edge = weight < kHeaviest + 1;
    const Vec far = far_positions(vertex.position + r, rows[r]);
    const Vec word = far_words(words, far, is_edge);
    const Mask closes = is_edge & overlap(word ^ own, ~0U << kRegionShift) & ~overlap(word, kShrinks);
    const Mask grows = closes & overlap(word, kGrows);
    const Vec slack = ((weight << 1) - own_reach - word - select(grows, now, 0)) & 255;
    const Vec wait = select(grows & own_grows, slack >> 1, slack);
    const Mask is_full = closes & own_grows & (slack == 0);
    pack(found.full + full_count, is_full, iota() + 16 * r);
    full_count += count(is_full);
    pack(found.growing + growing_count, grows, far);
    pack(found.waits + growing_count, grows, wait);
    growing_count += count(grows);
    soonest = min(soonest, select(closes & ~is_full, wait, soonest));
  }
  found.full_count = full_count;
  found.growing_count = growing_count;
  found.wait = least_of_lanes(soonest);
}

}  // namespace

// NOLINTNEXTLINE(misc-definitions-in-headers): one source file for each instruction set includes this.
matching::Scans matching_scans() { return {choose, survey}; }

SG_END_LANES
