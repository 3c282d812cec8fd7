#pragma once

// What the machine has room for.

#include <asio/thread_pool.hpp>
#include <functional>

#include "base/file.h"

namespace asio {
class io_context;
}

namespace seamgrid {

/// The most connections that a node keeps. They get at most half of the process's descriptors, so that the
/// journal, the units and the links to other nodes always find one.
size_t most_connections();

/// Measures a disk's free space on a thread of its own, since a sick disk may block the call.
class DiskGauge {
 public:
  /// Left for etcd's log and snapshots, and the journal's spare segments.
  static constexpr uint64_t kReserveBytes = uint64_t{512} << 20;

  /// `on_free` gets the free bytes beyond the reserve, on the thread that runs `io`.
  DiskGauge(asio::io_context& io, Path directory, std::function<void(uint64_t)> on_free)
      : io_(io), directory_(std::move(directory)), on_free_(std::move(on_free)) {}

  /// Starts a measurement, unless one is under way.
  void measure();

 private:
  asio::io_context& io_;
  const Path directory_;
  const std::function<void(uint64_t)> on_free_;
  bool measuring_ = false;
  asio::thread_pool thread_{1};
};

}  // namespace seamgrid
