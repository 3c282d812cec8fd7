#pragma once

// Identities come from the kernel's generator (`getrandom`), so that no two machines, copies of a disk or
// forked processes draw the same.

#include <cstdint>
#include <functional>
#include <string>

namespace seamgrid {

/// 64 random bits. Never 0, which formats use for "none".
uint64_t random_id();

/// A `random_id` as sixteen hexadecimal digits.
std::string random_name();

/// For simulators: while it lives, this thread's ids come from `source`, so that a run can be replayed.
class SeededIds {
 public:
  explicit SeededIds(std::function<uint64_t()> source);
  SeededIds(const SeededIds&) = delete;
  SeededIds& operator=(const SeededIds&) = delete;
  ~SeededIds();

 private:
  const std::function<uint64_t()> source_;
  const std::function<uint64_t()>* const earlier_;
};

}  // namespace seamgrid
