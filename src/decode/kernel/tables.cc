#include "decode/kernel/tables.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <map>
#include <string>
#include <unordered_map>

#include "base/error.h"
#include "decode/kernel/columns.h"

namespace seamgrid::kernel {
namespace {

/// The bytes are this, then the stencils, the sites, `first_site` and `continues`.
struct Header {
  uint32_t stride = 1;
  uint32_t edge_bits = 0;
  uint32_t widest = 1;
  uint32_t stencils = 0;
  uint32_t sites = 0;
  uint32_t slots = 0;
  uint32_t padding[10] = {};  ///< To a cache line.
};

constexpr uint32_t kMaxStencils = 1 << 24;
constexpr uint32_t kMaxSites = 1 << 29;

/// A lane of a stencil.
struct Arc {
  uint32_t step;
  uint32_t edge;
};

class Builder {
 public:
  explicit Builder(const Model& model) : kinds_(model.kinds()) {
    for (const RoundKind& kind : kinds_) {
      header_.stride = std::max(header_.stride, kind.detectors);
      header_.edge_bits = std::max<uint32_t>(header_.edge_bits, std::bit_width(kind.edges.size()));
    }
    const std::span<const uint32_t> slots = model.slot_kinds();
    for (size_t slot = 0; slot < slots.size(); slot++)
      add_slot(slot == 0 ? kNone : slots[slot - 1], slots[slot]);
    const Folding& folding = model.folding();
    if (folding.period != 0) add_slot(slots[folding.head + folding.period - 1], slots[folding.head]);
  }

  Blob finish() {
    header_.stencils = stencils_.size();
    header_.sites = sites_.size();
    header_.slots = first_site_.size();
    const std::span<const std::byte> parts[] = {
        std::as_bytes(std::span(&header_, 1)), std::as_bytes(std::span(stencils_)),
        std::as_bytes(std::span(sites_)), std::as_bytes(std::span(first_site_)),
        std::as_bytes(std::span(continues_))};
    size_t size = 0;
    for (const auto part : parts) size += part.size();
    const auto block = std::make_shared<Block>(size);
    auto* to = reinterpret_cast<std::byte*>(block->data());
    for (const auto part : parts) to = std::copy(part.begin(), part.end(), to);
    return {block, {block->data(), size}};
  }

 private:
  static constexpr uint32_t kNone = UINT32_MAX;

  /// A round's sites depend on its kind and on that of the round before.
  void add_slot(uint32_t earlier, uint32_t later) {
    const auto [entry, is_new] = first_site_of_.try_emplace({earlier, later}, sites_.size());
    first_site_.push_back(entry->second);
    if (!is_new) return;

    const RoundKind& kind = kinds_[later];
    backward_.resize(kind.detectors);
    for (std::vector<Arc>& arcs : backward_) arcs.clear();
    if (earlier != kNone) add_backward(kinds_[earlier], Far::kNextRound, kind);
    add_backward(kind, Far::kSameRound, kind);
    for (DetectorIndex detector = 0; detector < kind.detectors; detector++) {
      const EdgeIndex first = kind.first_edge[detector];
      forward_.clear();
      for (EdgeIndex e = first; e < kind.first_edge[detector + 1]; e++) {
        forward_.push_back({distance(kind.edges[e]) << kWeightBits | kind.edges[e].weight, e - first});
      }
      sites_.push_back({add_stencils(forward_, backward_[detector]), first});
    }
    if (stencils_.size() > kMaxStencils || sites_.size() > kMaxSites) {
      throw Error("the model has over {} kinds of detector. Fold its rounds into a loop", kMaxStencils);
    }
  }

  /// From the position of an edge's lower end to that of its upper end.
  uint32_t distance(const Edge& edge) const {
    if (edge.far == Far::kBoundary) return 0;
    return edge.to - edge.from + (edge.far == Far::kNextRound ? header_.stride : 0);
  }

  void add_backward(const RoundKind& lower, Far far, const RoundKind& upper) {
    const uint32_t round_shift = far == Far::kNextRound ? 1U << header_.edge_bits : 0;
    for (EdgeIndex e = 0; e < lower.edges.size(); e++) {
      const Edge& edge = lower.edges[e];
      if (edge.far != far || edge.weight == 0) continue;
      backward_[edge.to].push_back(
          {-distance(edge) << kWeightBits | edge.weight, e - round_shift - upper.first_edge[edge.to]});
    }
  }

  /// Returns `Site::stencil_and_lightest`.
  uint32_t add_stencils(std::span<const Arc> forward, std::span<const Arc> backward) {
    const size_t most = std::max({forward.size(), backward.size(), size_t{1}});
    chain_.assign((most + Stencil::kHalf - 1) / Stencil::kHalf, {});
    uint32_t lightest = kNoWeight;
    for (const auto& [arcs, first_lane] : {std::pair(forward, 0U), std::pair(backward, Stencil::kHalf)}) {
      for (size_t i = 0; i < arcs.size(); i++) {
        const uint32_t weight = arcs[i].step & kWeightMask;
        if (weight == 0) continue;
        Stencil& stencil = chain_[i / Stencil::kHalf];
        stencil.steps[first_lane + i % Stencil::kHalf] = arcs[i].step;
        stencil.edges[first_lane + i % Stencil::kHalf] = arcs[i].edge;
        lightest = std::min(lightest, weight);
      }
    }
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
  Header header_;
  std::vector<Stencil> stencils_;
  std::vector<uint8_t> continues_;
  std::vector<Site> sites_;
  std::vector<uint32_t> first_site_;
  std::map<std::pair<uint32_t, uint32_t>, uint32_t> first_site_of_;
  std::unordered_map<std::string, uint32_t> chains_;  ///< From a detector's stencils to the first's number.

  std::vector<Arc> forward_;
  std::vector<std::vector<Arc>> backward_;  ///< By detector.
  std::vector<Stencil> chain_;
  std::string key_;
};

}  // namespace

Tables::Tables(ByteView bytes) {
  const auto* header = reinterpret_cast<const Header*>(bytes.data());
  stride = header->stride;
  edge_bits = header->edge_bits;
  widest = header->widest;
  stencils = reinterpret_cast<const Stencil*>(header + 1);
  sites = reinterpret_cast<const Site*>(stencils + header->stencils);
  first_site = reinterpret_cast<const uint32_t*>(sites + header->sites);
  continues = reinterpret_cast<const uint8_t*>(first_site + header->slots);
}

Blob build_tables(const Model& model) { return Builder(model).finish(); }

}  // namespace seamgrid::kernel
