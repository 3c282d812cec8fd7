#pragma once

#include <tsl/robin_map.h>

#include <cstdint>
#include <memory>

namespace seamgrid {

/// The table goes by the low bits, and most ids are multiples of a power of two.
struct IdHash {
  size_t operator()(uint64_t id) const { return id * 0x9E3779B97F4A7C15 >> 32; }
};

/// A flat table, for what each batch looks up by its stream: one cache miss, where `std::unordered_map` takes
/// three and a division. Adding or erasing moves the values. Only for keys that the cluster has chosen.
template <class T>
using IdMap = tsl::robin_map<uint64_t, T, IdHash>;

/// In a table of pointers. Null if there is none.
template <class Pointer>
auto* pointer_in(const IdMap<Pointer>& map, uint64_t id) {
  const auto found = map.find(id);
  return found != map.end() ? std::to_address(found->second) : nullptr;
}

}  // namespace seamgrid
