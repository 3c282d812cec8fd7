#pragma once

// Identities come from the kernel's generator (`getrandom`), so that no two machines, copies of a disk or
// forked processes draw the same.

#include <cstdint>
#include <string>

namespace seamgrid {

/// 64 random bits. Never 0, which formats use for "none".
uint64_t random_id();

/// A `random_id` as sixteen hexadecimal digits.
std::string random_name();

}  // namespace seamgrid
