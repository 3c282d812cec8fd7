#pragma once

#include <unordered_map>

#include "grid/lock_step/region.h"
#include "grid/stage.h"

namespace seamgrid {

/// Peels the forest from its leaves, in one phase. A leaf on a cut edge sends its parity across.
class Peeling final : public Stage {
 public:
  Peeling(const Box& box, const Region& region, PassResult& result);

  void receive(BoxIndex from, MessageReader message) override;
  bool work(Kernel& kernel, Mail& mail) override;

 private:
  /// A vertex, and its edges that are not yet peeled.
  struct Stem {
    uint32_t degree = 0;
    uint32_t edges = 0;  ///< The XOR of their places in the region.
    bool odd = false;
  };
  void peel(uint32_t place, bool odd);

  const Box& box_;
  const Region& region_;
  PassResult& result_;
  std::vector<Stem> stems_;  ///< By node.
  std::vector<NodeIndex> leaves_;
  std::unordered_map<uint64_t, uint32_t> cut_edges_;  ///< Those not yet peeled, by `key_of`.
};

}  // namespace seamgrid
