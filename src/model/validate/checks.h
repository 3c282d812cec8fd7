#pragma once

// The parts of `Model::validate`.

#include <algorithm>
#include <set>
#include <string_view>

#include "base/error.h"
#include "model/model.h"

namespace seamgrid::validation {

inline void require(bool condition, std::string_view what) {
  if (!condition) throw Error("the compiled model is damaged: {}", what);
}

/// Whether `starts` divides `items` among `owners`.
inline bool indexes(std::span<const uint32_t> starts, size_t owners, size_t items) {
  return starts.size() == owners + 1 && starts.front() == 0 && starts.back() == items &&
         std::ranges::is_sorted(starts);
}

/// The indices of the kinds that follow each other in some shot.
std::set<std::pair<uint32_t, uint32_t>> successive_kinds(const Model& model);

// Each checks what only its version has. All else is known to be sound.
void check_version_1(const Model& model);
void check_version_2(const Model& model);
void check_version_3(const Model& model);

}  // namespace seamgrid::validation
