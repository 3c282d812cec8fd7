// A pool on this machine's own processes and sockets.

#include "pool/local_pool.h"

#include "pool/local_units.h"
#include "pool/pool_model.h"
#include "system/io_loop.h"

namespace seamgrid {
namespace {

pool::PoolSeams local_seams(std::shared_ptr<Loop> loop, asio::io_context& io, const PoolOptions& options) {
  const auto store = std::make_shared<pool::ModelStore>();
  return {.loop = std::move(loop),
          .prepare = [store](const Model& model) { return std::make_shared<const PoolModel>(store, model); },
          .start_units =
              [&io, options, store](pool::Units::Handlers handlers) {
                return std::make_unique<pool::LocalUnits>(io, options, *store, std::move(handlers));
              },
          .connect = [&io](const LenderAddress& to) { return connect_to(io, to.address, to.tls); }};
}

}  // namespace

Pool::Pool(asio::io_context& io, const PoolOptions& options)
    : Pool(local_seams(std::make_shared<IoLoop>(io), io, options), options.late_windows) {}

std::unique_ptr<Pool> make_pool_on(AsioLoop& loop, const PoolOptions& options) {
  pool::PoolSeams seams =
      local_seams({&loop, [](AsioLoop* used) { used->set_interlude_task(nullptr); }}, loop.io(), options);
  // Corrections that are ready leave with the acknowledgements.
  seams.start_units = [&loop, start = std::move(seams.start_units)](const pool::Units::Handlers& handlers) {
    std::unique_ptr<pool::OwnUnits> units = start(handlers);
    loop.set_interlude_task([&loop, &units = *units, on_quiet = handlers.on_quiet] {
      units.poll(loop.now());
      on_quiet();
    });
    return units;
  };
  return std::make_unique<Pool>(std::move(seams), options.late_windows);
}

}  // namespace seamgrid
