#pragma once

#include "control/local_control_machine.h"
#include "node/local_socket_threads.h"
#include "node/node.h"
#include "pool/pool_thread.h"
#include "system/asio_loop.h"

namespace seamgrid {

struct LocalMachineOptions {
  Path data_dir;
  PoolOptions pool;
  LocalControlMachine::MakeJobs make_jobs;
  /// Optional: the inside of the `Door` through which its own generator calls.
  const Fd* door = nullptr;
  /// Optional: called first on each thread beside the loop that allocates the rounds' memory.
  Loop::Task on_socket_thread;
  /// The pool and every connection get the threads that they have on a large, busy machine. Elsewhere those
  /// only add hand-offs, so it is for fault tests. See journal/decisions/socket-threads.md.
  bool uses_all_threads = false;
};

/// The real `Machine`.
class LocalMachine final : public Machine {
 public:
  /// Locks the data directory. Throws `Error`.
  LocalMachine(AsioLoop& loop, const NodeOptions& node, LocalMachineOptions options);

  ControlMachine& control() override { return control_; }
  void set_least_period(Duration period) override;
  Duration take_longest_turn() override { return loop_.take_longest_turn(); }
  SocketThreads* threads_for_sockets() override;
  Network& network() override { return network_; }
  TlsContext tls() const override { return tls_; }
  std::shared_ptr<void> listen(Listener::OnAccept on_accept) override;
  size_t most_connections() const override;
  std::unique_ptr<roundlog::Disk> open_journal() override;
  std::unique_ptr<Files> open_models() override;
  std::optional<uint64_t> free_disk_bytes() const override;
  std::unique_ptr<Decoders> start_pool() override;
  double cpu_seconds() const override;

 private:
  AsioLoop& loop_;
  const LocalMachineOptions options_;
  const Member self_;
  const bool has_peers_;
  const std::string own_name_;  ///< As its generator would have over TCP.
  const TlsContext tls_;
  TcpNetwork network_;
  LocalControlMachine control_;
  LocalSocketThreads socket_threads_;
  std::pair<Time, Duration> busy_time_;  ///< When it was last read, and what it was.
  PoolThread* pool_thread_ = nullptr;    ///< The node's, if it has one.
};

}  // namespace seamgrid
