#pragma once

#include <cstdint>
#include <string_view>

namespace seamgrid {

/// How many effects, each a set of detectors and observables, two error models give different chances. The
/// `^` pieces of an error count together. 0 proves that both have the same noise. Texts with other loops or
/// shifts may have the same noise and still get more. Throws `Error` if a text is malformed.
uint64_t count_unmatched_errors(std::string_view first, std::string_view second);

/// Whether the pieces of `decomposed` can cancel each error of `whole`. Only those between the same loops and
/// shifts count, as in Stim's own decomposing.
bool has_edges_for(std::string_view decomposed, std::string_view whole);

}  // namespace seamgrid
