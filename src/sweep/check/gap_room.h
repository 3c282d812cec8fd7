#pragma once

#include <atomic>
#include <cstdint>
#include <memory>

namespace seamgrid {

/// Bounds the memory that one user's search for gaps keeps between shots. What has no room is built again for
/// each use. For any threads.
class GapRoom {
 public:
  /// The room is given back when its last copy goes.
  using Claim = std::shared_ptr<void>;

  void set_limit(uint64_t bytes) { limit_ = bytes; }
  /// For a graph or a decoder of a shot with so many detectors. Null if there is no room.
  Claim claim(uint64_t detectors) {
    const uint64_t bytes = kBytesPerDetector * detectors;
    const bool fits = (*held_ += bytes) <= limit_;
    const Claim claimed(held_.get(), [held = held_, bytes](void*) { *held -= bytes; });
    return fits ? claimed : nullptr;
  }

 private:
  /// About what a surface code's graph takes. A decoder takes less.
  static constexpr uint64_t kBytesPerDetector = 128;

  std::atomic<uint64_t> limit_ = UINT64_MAX;
  const std::shared_ptr<std::atomic<uint64_t>> held_ = std::make_shared<std::atomic<uint64_t>>(0);
};

}  // namespace seamgrid
