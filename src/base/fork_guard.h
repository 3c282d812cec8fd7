#pragma once

#include <cstdint>

namespace seamgrid {

/// Makes `fork` wait while this thread is in a library that takes process-wide locks. A child would find them
/// held for ever. Guards may nest, but nothing under one may wait for another thread.
class ForkGuard {
 public:
  enum class Kind : uint8_t {
    kBrief,
    /// The call may wait long for the network, though not under a lock. `fork` waits for it only a second.
    kMayBlock,
  };

  explicit ForkGuard(Kind kind = Kind::kBrief);
  ForkGuard(const ForkGuard&) = delete;
  ForkGuard& operator=(const ForkGuard&) = delete;
  ~ForkGuard();

  /// Whether this process was forked off beside a call that may block, whose locks may so be held for ever.
  static bool was_overrun();

 private:
  const Kind kind_;
};

}  // namespace seamgrid
