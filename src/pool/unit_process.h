#pragma once

#include <asio/posix/stream_descriptor.hpp>
#include <functional>

#include "pool/pool.h"
#include "pool/shm/backplane.h"
#include "pool/shm/model_store.h"

namespace seamgrid::pool {

/// What a unit shares with its pool.
struct UnitFiles {
  const Backplane& backplane;
  const ModelStore& models;
  const OrderStore& orders;
};

/// One running unit, as its pool sees it. Destroying it kills the process.
class UnitProcess {
 public:
  /// Gets the status of wait(2), and may destroy this.
  using OnExit = std::function<void(int status)>;

  /// Throws `Error` if the program can't be started.
  UnitProcess(asio::io_context& io, const PoolOptions& options, uint32_t index, const UnitFiles& files,
              OnExit on_exit);
  UnitProcess(const UnitProcess&) = delete;
  UnitProcess& operator=(const UnitProcess&) = delete;
  ~UnitProcess();

  void kill() const;
  pid_t pid() const { return pid_; }
  /// Still valid in `OnExit`.
  double cpu_seconds() const;

 private:
  int reap();

  pid_t pid_ = 0;
  std::optional<double> final_cpu_seconds_;  ///< Set once the process has been waited for.
  /// Shared, so that a handler that is already queued can tell that this is gone.
  std::shared_ptr<asio::posix::stream_descriptor> lifeline_;
};

}  // namespace seamgrid::pool
