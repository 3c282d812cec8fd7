#include "node/local_machine.h"

#include <sys/resource.h>

#include "control/credentials.h"
#include "control/disk_room.h"
#include "net/local_link.h"
#include "net/peer_name.h"
#include "pool/local_pool.h"
#include "system/directory.h"

namespace seamgrid {

LocalMachine::LocalMachine(AsioLoop& loop, const NodeOptions& node, LocalMachineOptions options)
    : loop_(loop),
      options_(std::move(options)),
      self_(node.cluster.node(node.id)),
      has_peers_(node.cluster.nodes.size() > 1),
      own_name_(node.cluster.credentials.empty() ? unix_user_name(geteuid()) : node_common_name(node.id)),
      tls_(node_tls(node.cluster, node.id)),
      network_(loop.io(), tls_),
      control_(loop, node.cluster, node.id, options_.data_dir, node.access, options_.make_jobs),
      socket_threads_(loop,
                      std::max<size_t>((options_.pool.units + 1) / SocketThreads::Policy::kCoresForThread, 1),
                      options_.on_socket_thread) {
  if (options_.uses_all_threads) socket_threads_.busy_bytes = 0;
}

SocketThreads* LocalMachine::threads_for_sockets() {
  using Policy = SocketThreads::Policy;
  if (options_.uses_all_threads) return &socket_threads_;
  const auto [since, busy_before] = std::exchange(busy_time_, {loop_.now(), loop_.busy_time()});
  const bool is_busy = loop_.busy_time() - busy_before > Policy::kBusyLoop * (loop_.now() - since);
  return is_busy && options_.pool.units + 1 >= Policy::kLeastCores ? &socket_threads_ : nullptr;
}

std::shared_ptr<void> LocalMachine::listen(Listener::OnAccept on_accept) {
  auto port =
      std::make_shared<Listener>(loop_.io(), Address{listen_host(self_), self_.port}, tls_, on_accept);
  if (options_.door == nullptr) return port;
  return std::make_shared<std::array<std::shared_ptr<void>, 2>>(std::to_array<std::shared_ptr<void>>(
      {port, listen_at(loop_.io(), *options_.door, own_name_, std::move(on_accept))}));
}

// Connections get at most half of the process's descriptors, so that the journal, the units and the links to
// other nodes always find one.
size_t LocalMachine::most_connections() const {
  constexpr rlim_t kMost = 4096;
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return std::min(kMost, limit.rlim_cur / 2);
}

std::unique_ptr<roundlog::Disk> LocalMachine::open_journal() {
  return roundlog::open_file_disk(options_.data_dir / "journal",
                                  std::bind_front(&AsioLoop::post_at_once, &loop_), has_peers_);
}

std::unique_ptr<Files> LocalMachine::open_models() {
  return std::make_unique<Directory>(options_.data_dir / "models");
}

std::optional<uint64_t> LocalMachine::free_disk_bytes() const {
  return free_bytes_of_node(options_.data_dir);
}

std::unique_ptr<Decoders> LocalMachine::start_pool() {
  if (options_.pool.units < PoolThread::kLeastUnits && !options_.uses_all_threads)
    return make_pool_on(loop_, options_.pool);
  auto pool = std::make_unique<PoolThread>(loop_, options_.pool);
  pool_thread_ = pool.get();
  return pool;
}

void LocalMachine::set_least_period(Duration period) {
  loop_.set_least_period(period);
  if (pool_thread_ != nullptr) pool_thread_->set_least_period(period);
}

double LocalMachine::cpu_seconds() const { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

}  // namespace seamgrid
