#pragma once

// The search of docs/gap.md, by delta-stepping: paths shorter than a horizon are extended in any order, a row
// of edges at a time, and the others wait for the horizon to reach them.

#include "base/lanes/lanes.h"
#include "decode/gap/search.h"
#include "decode/kernel/state.h"

SG_BEGIN_LANES

namespace {

constexpr uint32_t kLengthShift = 8;
constexpr uint32_t kFlipBit = 1 << 7;
constexpr uint32_t kReachBits = kFlipBit - 1;
constexpr uint32_t kUnreached = uint32_t{kInfiniteGap} << kLengthShift;
static_assert(kMaxWeight <= kReachBits);
/// Longer steps extend more paths that are later shortened, and shorter ones leave the loops nearly empty.
constexpr uint32_t kHorizonStep = 4;

void set_reaches(const GapGraph& graph, const gap::Decoded& shot, uint32_t* vertices) {
  vertices[0] = kUnreached;
  for (size_t part = 0; part < kPartCount; part++) {
    if (graph.first_vertex[part] == 0) continue;
    uint32_t* const its = vertices + graph.first_vertex[part];
    const uint8_t* const cells = shot.cells[part];
    for (size_t i = 0, size = graph.positions; i < size; i += kLanes) {
      const Vec cell = cells != nullptr ? load(cells + i) : Vec(0);
      store(its + i, select(cell < kernel::kEmpty, cell, cell >> 3 & kMaxSleepingReach) | kUnreached);
    }
  }
}

std::span<const uint32_t> list_offers(const GapGraph& graph, RoundsView result, kernel::Column& list) {
  size_t size = 0;
  for (size_t r = 0; r < result.rounds(); r++) {
    const uint32_t* const first = graph.rounds[r].offers->first.data();
    const uint32_t* const offers = graph.rounds[r].offers->offers.data();
    const Vec base = graph.rounds[r].first_row * kLanes << GapGraph::kOfferShift;
    for (const EdgeIndex edge : result[r]) {
      const uint32_t* const from = offers + first[edge];
      const size_t count = first[edge + 1] - first[edge];
      uint32_t* const to = list.room(size + count) + size;
      size_t i = 0;
      do {
        store(to + i, load(from + i) + base);
        store(to + i + kLanes, load(from + i + kLanes) + base);
      } while ((i += 2 * kLanes) < count);
      size += count;
    }
  }
  return {list.data(), size};
}

/// Finds the shortest cycle through one vertex that flips an observable. Each of its vertices is within half
/// its length of the source, and one of its edges disagrees with the shortest paths to its ends.
class Search {
 public:
  Search(const GapGraph& graph, gap::Scratch& scratch, uint32_t observable)
      : graph_(graph), scratch_(scratch), flipping_lanes_(&graph.flipping_lanes[observable]) {}

  uint32_t shortest() const { return shortest_; }

  /// `rows` are the source's if that is the boundary.
  void run(uint32_t source, std::span<const uint32_t> rows) {
    uint32_t* const vertices = scratch_.vertices.data();
    gap::Paths& far = scratch_.far;
    far.size = 0;
    vertices[source] &= kReachBits;
    scratch_.queue.room(1)[0] = source;
    extend<false>(rows);
    size_t done = 0;
    size_t queued = 1;
    for (uint32_t horizon = 0; 2 * horizon < shortest_ && (far.size != 0 || done != queued);) {
      horizon += kHorizonStep;
      for (size_t sifted = 0; sifted != far.size || done != queued; sifted = far.size) {
        extend<true>({&scratch_.queue[done], queued - done});
        done = queued;
        sift(sifted, horizon);
        queued = take_near(queued);
      }
    }
    for (const uint32_t v : std::span(scratch_.queue.data(), queued))
      vertices[v] = (vertices[v] & kReachBits) | kUnreached;
  }

 private:
  /// Appends to `far` the paths that go on from some vertices, or along some of the boundary's rows, unless
  /// their ends have shorter ones.
  template <bool kAreVertices>
  void extend(std::span<const uint32_t> items) {
    const uint32_t* const vertices = scratch_.vertices.data();
    const Weight* const offered = scratch_.offered.data();
    const GapGraph::Stencil* const stencils = graph_.stencils.data();
    const uint32_t* const stencil_of = graph_.stencil_of.data();
    const uint16_t* const flipping_lanes = flipping_lanes_;
    gap::Paths& paths = scratch_.far;
    size_t size = paths.size;
    const Vec half = (shortest_ + 1) / 2;
    Vec cycles = shortest_;
    const auto extend_row = [&](uint32_t vertex, uint32_t row) SG_INLINE_LAMBDA {
      paths.reserve(size);
      const uint32_t own = vertices[vertex];
      const GapGraph::Stencil& stencil = stencils[stencil_of[row]];
      const Vec steps = load(stencil.steps.data());
      const Vec ends = select(steps == GapGraph::kToBoundary, 0, steps + vertex);
      const Vec weight = min(load(stencil.weights.data()), load(offered + size_t{row} * kLanes));
      const Mask live = weight < GapGraph::kNoEdge;
      const Vec other = gather(vertices, ends, live);
      const Vec length =
          weight - min(weight, (other & kReachBits) + (own & kReachBits)) + (own >> kLengthShift);
      const Vec flip =
          select(has_bit(flipping_lanes[stencil.flips], iota()), ~own & kFlipBit, own & kFlipBit);
      const Vec other_length = other >> kLengthShift;
      cycles = select(live & overlap(flip ^ other, kFlipBit), min(cycles, length + other_length), cycles);
      const Mask is_shorter = length < min(other_length, half);
      pack(&paths.vertex[size], is_shorter, ends);
      pack(&paths.label[size], is_shorter, length << kLengthShift | flip);
      size += count(is_shorter);
      return stencil.goes_on;
    };
    const uint32_t* const first_row = graph_.first_row.data();
    for (const uint32_t item : items) {
      for (uint32_t row = kAreVertices ? first_row[item] : item; extend_row(kAreVertices ? item : 0, row);)
        row++;
    }
    paths.size = size;
    if (count(cycles < shortest_) == 0) return;
    std::array<uint32_t, kLanes> each;
    store(each.data(), cycles);
    shortest_ = std::ranges::min(each);
  }

  /// Moves to `near` those of `far` from `first` on that are shorter than the horizon.
  void sift(size_t first, uint32_t horizon) {
    gap::Paths& near = scratch_.near;
    gap::Paths& far = scratch_.far;
    near.reserve(far.size);
    const RawColumns to{near.vertex.data(), near.label.data()};
    const RawColumns from{far.vertex.data(), far.label.data()};
    const Vec half = (shortest_ + 1) / 2 << kLengthShift;
    size_t taken = 0;
    size_t kept = first;
    for (size_t i = first, size = far.size; i < size; i += kLanes) {
      const Vec vertex = load(from.vertex + i);
      const Vec label = load(from.label + i);
      const Mask live = first_lanes(size - i) & (label < half);
      const Mask is_near = label < horizon << kLengthShift;
      pack(to.vertex + taken, live & is_near, vertex);
      pack(to.label + taken, live & is_near, label);
      taken += count(live & is_near);
      pack(from.vertex + kept, live & ~is_near, vertex);
      pack(from.label + kept, live & ~is_near, label);
      kept += count(live & ~is_near);
    }
    near.size = taken;
    far.size = kept;
  }

  /// Labels and queues the ends of those of `near` that are still their shortest. Returns the queue's size.
  size_t take_near(size_t queued) {
    const gap::Paths& near = scratch_.near;
    const RawColumns from{near.vertex.data(), near.label.data()};
    uint32_t* const vertices = scratch_.vertices.data();
    uint32_t* const queue = scratch_.queue.room(queued + near.size);
    for (size_t i = 0, size = near.size; i < size; i++) {
      const uint32_t v = queue[queued] = from.vertex[i];
      const uint32_t before = vertices[v];
      const uint32_t after = vertices[v] = std::min(before, from.label[i] | (before & kReachBits));
      queued += after != before ? 1 : 0;
    }
    return queued;
  }

  /// Local pointers, which the compiler needn't load again after each store.
  struct RawColumns {
    uint32_t* vertex;
    uint32_t* label;
  };

  const GapGraph& graph_;
  gap::Scratch& scratch_;
  const uint16_t* flipping_lanes_;
  uint32_t shortest_ = kInfiniteGap;
};

}  // namespace

void find_gaps(const GapGraph& graph, const gap::Decoded& shot, gap::Scratch& scratch, std::span<Gap> gaps) {
  set_reaches(graph, shot, scratch.vertices.room(graph.first_row.size()));
  Weight* const weights = scratch.offered.data();
  const std::span<const uint32_t> offers = list_offers(graph, shot.result, scratch.offers);
  for (const uint32_t offer : offers) {
    Weight& weight = weights[offer >> GapGraph::kOfferShift];
    weight = std::min<Weight>(weight, offer % (1 << GapGraph::kOfferShift));
  }
  for (uint32_t observable = 0; observable < gaps.size(); observable++) {
    Search search(graph, scratch, observable);
    search.run(0, graph.starts[observable].boundary_rows);
    for (const uint32_t vertex : graph.starts[observable].vertices) search.run(vertex, {});
    gaps[observable] = graph.starts[observable].has_cycle ? std::min<uint32_t>(search.shortest(), kHighestGap)
                                                          : kInfiniteGap;
  }
  for (const uint32_t offer : offers) weights[offer >> GapGraph::kOfferShift] = GapGraph::kNoEdge;
}

SG_END_LANES
