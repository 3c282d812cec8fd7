#include "offline/edge_sums.h"

#include "base/error.h"
#include "rounds/samples/bits.h"

namespace seamgrid {
namespace {

uint64_t key_of(const DetectorPair& pair) { return uint64_t(pair.low) << 32 | uint32_t(pair.high); }

}  // namespace

EdgeSums::EdgeSums(const std::vector<Row>& edges, uint32_t fault_count,
                   const std::vector<uint32_t>& constant_faults)
    : fault_count_(fault_count), constant_faults_((size_t{fault_count} + 7) / 8) {
  const auto check = [&](const std::vector<uint32_t>& faults) {
    for (const uint32_t fault : faults) {
      if (fault >= fault_count) throw Error("fault {} is not below {}", fault, fault_count);
    }
  };
  check(constant_faults);
  for (const uint32_t fault : constant_faults) flip_bit(constant_faults_, fault);
  for (const auto& [low, high, weight, faults] : edges) {
    check(faults);
    edges_[key_of({low, high})] = {weight, faults};
  }
}

double EdgeSums::sum(std::span<const DetectorPair> correction, Bytes& faults) const {
  faults = constant_faults_;
  long double weight = 0;
  for (const DetectorPair& pair : correction) {
    const auto edge = edges_.find(key_of(pair));
    if (edge == edges_.end()) throw Error("the graph has no edge between {} and {}", pair.low, pair.high);
    weight += edge->second.weight;
    for (const uint32_t fault : edge->second.faults) flip_bit(faults, fault);
  }
  return static_cast<double>(weight);
}

}  // namespace seamgrid
