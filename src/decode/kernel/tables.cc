#include "decode/kernel/tables.h"

#include <algorithm>
#include <map>
#include <string>
#include <unordered_map>

#include "base/error.h"
#include "decode/kernel/columns.h"
#include "decode/kernel/partner_lists.h"

namespace seamgrid::kernel {
namespace {

/// The bytes are this, then the stencils, `Tables::layers`, the layers' words, the partners' three arrays and
/// `Tables::continues`.
struct Header {
  uint32_t stride = 1;
  uint32_t second_part = 0;
  uint32_t widest = 1;
  uint32_t stencils = 0;
  uint32_t successions = 0;
  uint32_t words = 0;
  uint32_t partner_starts = 0;
  uint32_t partners = 0;
  uint32_t lightest = kNoWeight;
  uint32_t padding[7] = {};  ///< To a cache line.
};

/// A layer's words are these arrays. All but the last are `stride` long.
enum Array : uint8_t { kPlaces, kSites, kDetectors, kFirstEdges, kPartnerGroups, kEdgeIds };

constexpr uint32_t kMaxStride = 1 << (30 - kWeightBits);
constexpr size_t kMaxBytes = size_t{1} << 31;

/// A lane of a stencil.
struct Arc {
  uint32_t step;
  uint32_t edge;
};

class Builder {
 public:
  explicit Builder(const Model& model) : kinds_(model.kinds()), places_(model), partners_(model, places_) {
    header_.stride = std::max(places_.count, 1U);
    header_.second_part = places_.second_part;
    add_stencils({}, {});
    std::map<Succession, uint32_t> known;
    for (const Succession& kinds : successions(model)) {
      const auto [entry, is_new] = known.try_emplace(kinds);
      if (is_new) entry->second = add_layer(kinds);
      layers_.push_back(entry->second);
    }
  }

  Blob finish() {
    header_.stencils = stencils_.size();
    header_.successions = layers_.size();
    header_.words = words_.size();
    header_.partner_starts = partners_.starts.size();
    header_.partners = partners_.steps.size();
    const auto bytes = [](const auto& items) { return std::as_bytes(std::span(items)); };
    const std::span<const std::byte> parts[] = {bytes(std::span(&header_, 1)),
                                                bytes(stencils_),
                                                bytes(layers_),
                                                bytes(words_),
                                                bytes(partners_.starts),
                                                bytes(partners_.steps),
                                                bytes(partners_.discounts),
                                                bytes(continues_)};
    size_t size = sizeof(uint32_t) * kLanes;  // For vectors that start at the last partner.
    for (const auto part : parts) size += part.size();
    const auto block = std::make_shared<Block>(size);
    auto* to = reinterpret_cast<std::byte*>(block->data());
    for (const auto part : parts) to = std::copy(part.begin(), part.end(), to);
    return {block, {block->data(), size}};
  }

 private:
  uint32_t add_layer(const Succession& kinds) {
    const RoundKind& kind = kinds_[kinds.kind];
    const size_t layer = words_.size();
    const size_t end = layer + size_t{kEdgeIds} * header_.stride + kind.edges.size();
    if (header_.stride > kMaxStride || 4 * (end + partners_.starts.size() + 2 * partners_.steps.size()) +
                                               sizeof(Stencil) * stencils_.size() >
                                           kMaxBytes) {
      throw Error(
          "the model's rounds are too large or too varied: its tables would pass 2 GiB. Write repeated "
          "rounds as a loop");
    }
    words_.resize(end);
    const auto array = [&](Array which) { return words_.data() + layer + size_t{which} * header_.stride; };

    std::ranges::copy(places_.of_edge[kinds.kind], array(kEdgeIds));
    backward_.resize(kind.detectors);
    for (std::vector<Arc>& arcs : backward_) arcs.clear();
    if (kinds.before != Succession::kNone) add_backward(kinds.before, Far::kNextRound, kinds.kind);
    add_backward(kinds.kind, Far::kSameRound, kinds.kind);
    for (DetectorIndex detector = 0; detector < kind.detectors; detector++) {
      const uint32_t place = places_.of_detector[kinds.kind][detector];
      forward_.clear();
      for (EdgeIndex e = kind.first_edge[detector], i = 0; e < kind.first_edge[detector + 1]; e++, i++) {
        const Edge& edge = kind.edges[e];
        forward_.push_back({distance(kinds.kind, edge, kinds.after) << kWeightBits | edge.weight, i});
        if (i % kPlaceEdges != 0) continue;
        array(kFirstEdges)[place + i / kPlaceEdges] = e;
        array(kPartnerGroups)[place + i / kPlaceEdges] =
            partners_.add(kinds, e, kind.first_edge[detector + 1]);
      }
      array(kPlaces)[detector] = place;
      array(kDetectors)[place] = detector;
      array(kSites)[place] = add_stencils(forward_, backward_[detector]);
    }
    return share_layer(layer);
  }

  /// Drops the last layer if an earlier one has the same words, and returns the one to use. Rounds near the
  /// ends of a shot are often like its body, and then share its place in the cache.
  uint32_t share_layer(size_t layer) {
    const std::span<const uint32_t> words = std::span(words_).subspan(layer);
    const size_t hash =
        std::hash<std::string_view>()({reinterpret_cast<const char*>(words.data()), words.size_bytes()});
    const size_t earlier = layers_by_hash_.try_emplace(hash, layer).first->second;
    if (earlier == layer || !std::equal(words.begin(), words.end(), words_.begin() + earlier)) return layer;
    words_.resize(layer);
    return earlier;
  }

  /// From the position of an edge's lower end, in a round of `kind`, to that of its upper end.
  uint32_t distance(uint32_t kind, const Edge& edge, uint32_t next_kind) const {
    const auto& places = places_.of_detector;
    if (edge.far == Far::kBoundary) return 0;
    if (edge.far == Far::kSameRound) return places[kind][edge.to] - places[kind][edge.from];
    return header_.stride + places[next_kind][edge.to] - places[kind][edge.from];
  }

  void add_backward(uint32_t lower_kind, Far far, uint32_t upper_kind) {
    const RoundKind& lower = kinds_[lower_kind];
    for (EdgeIndex e = 0; e < lower.edges.size(); e++) {
      const Edge& edge = lower.edges[e];
      if (edge.far != far || edge.weight == 0) continue;
      const uint32_t step = -distance(lower_kind, edge, upper_kind);
      backward_[edge.to].push_back(
          {step << kWeightBits | edge.weight, step * kPlaceEdges + e - lower.first_edge[edge.from]});
    }
  }

  Site add_stencils(std::span<const Arc> forward, std::span<const Arc> backward) {
    const size_t most = std::max({forward.size(), backward.size(), size_t{1}});
    chain_.assign((most + kPlaceEdges - 1) / kPlaceEdges, {});
    for (size_t i = 0; i < chain_.size(); i++) chain_[i].edges[0] = i * kPlaceEdges;
    uint32_t lightest = kNoWeight;
    for (const auto& [arcs, first_lane] : {std::pair(forward, 0U), std::pair(backward, kPlaceEdges)}) {
      for (size_t i = 0; i < arcs.size(); i++) {
        const uint32_t weight = arcs[i].step & kWeightMask;
        if (weight == 0) continue;
        Stencil& stencil = chain_[i / kPlaceEdges];
        stencil.steps[first_lane + i % kPlaceEdges] = arcs[i].step;
        stencil.edges[first_lane + i % kPlaceEdges] = arcs[i].edge;
        lightest = std::min(lightest, weight);
      }
    }
    header_.lightest = std::min(header_.lightest, lightest);
    key_.assign(reinterpret_cast<const char*>(chain_.data()), chain_.size() * sizeof(Stencil));
    const auto [entry, is_new] = chains_.try_emplace(key_, stencils_.size());
    if (is_new) {
      stencils_.insert(stencils_.end(), chain_.begin(), chain_.end());
      continues_.resize(stencils_.size(), 1);
      continues_.back() = 0;
      header_.widest = std::max<uint32_t>(header_.widest, chain_.size());
    }
    return entry->second << kWeightBits | lightest;
  }

  std::span<const RoundKind> kinds_;
  Places places_;
  PartnerLists partners_;
  Header header_;
  std::vector<Stencil> stencils_;
  std::vector<uint8_t> continues_;
  std::vector<uint32_t> layers_;
  std::vector<uint32_t> words_;
  std::unordered_map<std::string, uint32_t> chains_;  ///< From a detector's stencils to the first's number.

  std::unordered_map<size_t, size_t> layers_by_hash_;

  // Reused from detector to detector.
  std::vector<Arc> forward_;
  std::vector<std::vector<Arc>> backward_;  ///< By detector.
  std::vector<Stencil> chain_;
  std::string key_;
};

}  // namespace

Tables::Tables(ByteView bytes) {
  const auto* counts = reinterpret_cast<const Header*>(bytes.data());
  stride = counts->stride;
  second_part = counts->second_part;
  widest = counts->widest;
  lightest = counts->lightest;
  stencils = reinterpret_cast<const Stencil*>(counts + 1);
  layers = reinterpret_cast<const uint32_t*>(stencils + counts->stencils);
  const uint32_t* const words = layers + counts->successions;
  const auto array = [&](Array which) { return words + size_t{which} * stride; };
  places = array(kPlaces);
  sites = array(kSites);
  detectors = array(kDetectors);
  first_edges = array(kFirstEdges);
  partner_groups = array(kPartnerGroups);
  edge_ids = array(kEdgeIds);
  partner_starts = words + counts->words;
  partner_steps = partner_starts + counts->partner_starts;
  partner_discounts = partner_steps + counts->partners;
  continues = reinterpret_cast<const uint8_t*>(partner_discounts + counts->partners);
}

Blob build_tables(const Model& model) { return Builder(model).finish(); }

}  // namespace seamgrid::kernel
