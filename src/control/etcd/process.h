#pragma once

#include <sys/types.h>

#include <atomic>

#include "control/etcd/client.h"

namespace seamgrid {

/// Looks on the PATH. Throws `Error`, saying how to get etcd, if it isn't there.
Path find_etcd();

std::string etcd_peer_url(const Member& member, const TlsIdentity& tls);

/// A node's etcd and its data directory. The process dies with the thread that started it.
class EtcdProcess {
 public:
  EtcdProcess(Member self, TlsIdentity tls, const Path& directory);
  ~EtcdProcess() { stop(); }

  /// Discards the data, and starts as the only member of a new cluster.
  void found();
  /// Discards the data, and starts in the seat that was just added.
  void join(const std::vector<EtcdSeat>& seats);
  /// Starts from the data.
  void resume();
  void stop();
  void wipe();

  bool running();
  bool has_data() const;
  /// The one method that any thread may call.
  double cpu_seconds() const;

 private:
  void start(const std::string& initial_cluster, const std::string& cluster_state);
  bool reap(int wait_options);

  const Path program_ = find_etcd();
  const Member self_;
  const TlsIdentity tls_;
  const Path data_;
  const Path log_;
  std::atomic<pid_t> pid_ = 0;  ///< 0 unless there is a child to reap.
  std::atomic<double> ended_cpu_seconds_ = 0;
};

}  // namespace seamgrid
