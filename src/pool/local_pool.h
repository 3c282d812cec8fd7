#pragma once

#include "pool/pool.h"
#include "system/asio_loop.h"

namespace seamgrid {

/// A pool that takes its time, timers and turns from the loop, which must outlive it.
std::unique_ptr<Pool> make_pool_on(AsioLoop& loop, const PoolOptions& options);

}  // namespace seamgrid
