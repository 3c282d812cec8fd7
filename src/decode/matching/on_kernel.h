#pragma once

#include "decode/bundles.h"
#include "decode/kernel/state.h"
#include "decode/matching/matcher.h"
#include "decode/named_offers.h"

namespace seamgrid::matching {

/// A half-pass that matches, on the kernel's batch and with the weights that its step `weigh` gives.
class OnKernel final : Graph {
 public:
  /// Replaces the part's result. It may take each edge's `weight_by_costs`. False if it fails.
  bool run(kernel::State& state, const HalfPass& pass, bool by_costs, std::span<const PlacedBundles> bundles);
  /// Gives the state's cells the reaches that `run` left.
  void set_cells() const;

 private:
  /// Sets `offers_`, and takes out of the guides' planes the edges whose offers those replace.
  void take_bundles(const HalfPass& pass, std::span<const PlacedBundles> bundles);

  size_t positions() const override { return state_->positions(); }
  Vertex vertex_at(uint32_t position) const override;
  void read(std::span<const uint32_t> positions, Row* rows) override;

  kernel::State* state_ = nullptr;
  bool by_costs_ = false;
  bool is_guided_ = false;
  bool has_bundles_ = false;
  NamedOffers offers_;
  Matcher matcher_;
  Bytes is_outside_;  ///< By layer.
  std::vector<Vertex> defects_;
};

}  // namespace seamgrid::matching
