#pragma once

#include <cstdint>
#include <map>

namespace seamgrid::pool {

/// Hands out the parts of a file, the lowest that fits first. A limit on the size of files holds for those in
/// memory too, so a file must stay about as long as what is in use.
class FileSpace {
 public:
  explicit FileSpace(uint64_t start) : free_{{start, UINT64_MAX}} {}

  /// Returns the part's offset.
  uint64_t take(uint64_t size);
  void give_back(uint64_t offset, uint64_t size);

 private:
  std::map<uint64_t, uint64_t> free_;  ///< Each gap's end, by its start. No two touch.
};

}  // namespace seamgrid::pool
