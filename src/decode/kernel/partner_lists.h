#pragma once

#include <string>
#include <unordered_map>
#include <vector>

#include "decode/kernel/places.h"

namespace seamgrid::kernel {

/// Builds the partner arrays of `Tables`. Places whose edges have like partners share their lists.
class PartnerLists {
 public:
  PartnerLists(const Model& model, const Places& places) : kinds_(model.kinds()), places_(places) {}

  /// Returns the entry of `Tables::partner_groups` for the place whose edges are `first` up to `end`.
  uint32_t add(const Succession& kinds, EdgeIndex first, EdgeIndex end);

  std::vector<uint32_t> starts{0};
  std::vector<uint32_t> steps;
  std::vector<uint32_t> discounts;

 private:
  std::span<const RoundKind> kinds_;
  const Places& places_;
  std::unordered_map<std::string, uint32_t> groups_;
  std::string key_;
};

}  // namespace seamgrid::kernel
