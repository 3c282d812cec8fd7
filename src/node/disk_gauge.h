#pragma once

#include "node/machine.h"

namespace seamgrid {

/// Measures a disk's free space on a thread of its own, since a sick disk may block the call.
class DiskGauge {
 public:
  /// Not even rounds that other replicas have acknowledged may take these. Freeing a segment takes room.
  static constexpr uint64_t kLastBytes = uint64_t{128} << 20;

  /// `on_free` gets the free bytes, on the loop.
  DiskGauge(Machine& machine, std::function<void(uint64_t)> on_free)
      : machine_(machine), on_free_(std::move(on_free)), thread_(machine.control().threads().make_pool(1)) {}

  /// Starts a measurement, unless one is under way.
  void measure() {
    if (std::exchange(measuring_, true)) return;
    thread_->run([this] {
      machine_.control().loop().post([this, free = machine_.free_disk_bytes()] {
        measuring_ = false;
        if (free) on_free_(*free);
      });
    });
  }

 private:
  Machine& machine_;
  const std::function<void(uint64_t)> on_free_;
  bool measuring_ = false;
  const std::unique_ptr<ThreadPool> thread_;
};

}  // namespace seamgrid
