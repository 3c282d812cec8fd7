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
  return std::make_unique<Pool>(local_seams({&loop, [](Loop*) {}}, loop.io(), options), options.late_windows);
}

}  // namespace seamgrid
