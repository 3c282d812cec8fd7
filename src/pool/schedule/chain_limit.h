#pragma once

#include <algorithm>

#include "base/clock.h"

namespace seamgrid::pool {

/// The most boxes that a chain should have, by how the pool's last chains went. A chain stalls whenever one
/// of its units lacks a core, and no figure of the system's shows all who take cores. So chains narrow while
/// they keep stalling, and then try to widen again. journal/decisions/stalled-chains.md has the gains.
class ChainLimit {
 public:
  /// For one more window that could take a chain.
  uint32_t next(Time now) {
    if (now - last_stall_ > kMemory) *this = {};
    calm_windows_ = std::min(calm_windows_ + 1, kNone);
    return most();
  }

  void on_stall(uint32_t boxes, Time now) {
    narrowed_ = calm_windows_ < kCloseStalls ? std::clamp(boxes * 3 / 4, 1U, most()) : most();
    calm_windows_ = 0;
    last_stall_ = now;
  }

 private:
  static constexpr uint32_t kNone = 1 << 20;
  /// In windows. A lone stall says nothing of the next window.
  static constexpr uint32_t kCloseStalls = 32;
  /// After so many without a stall, each window may have one more box. So about one in thirty stalls.
  static constexpr uint32_t kRest = 64;
  static constexpr Duration kMemory = std::chrono::seconds(1);

  uint32_t most() const { return std::min(narrowed_ + std::max(calm_windows_, kRest) - kRest, kNone); }

  uint32_t narrowed_ = kNone;
  uint32_t calm_windows_ = kNone;  ///< Since the last stall.
  Time last_stall_;
};

}  // namespace seamgrid::pool
