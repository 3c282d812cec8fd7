#pragma once

#include <functional>
#include <memory>

#include "control/cluster_file.h"

namespace seamgrid {

/// etcd can't tell which Unix user is at the other end of a connection. So without credentials it listens
/// only on Unix sockets in a private directory, and this takes its two ports and passes on the connections
/// that are admitted, and aren't a browser's.
class EtcdPortGuard {
 public:
  /// The sockets' names. etcd wants them to look like a host and a port.
  static constexpr const char* kClientSocket = "etcd-client:0";
  static constexpr const char* kPeerSocket = "etcd-peer:0";
  /// Called on the guard's thread, with a `local_peer_name`.
  using Admits = std::function<bool(const std::string&)>;

  /// Throws `Error` if a port can't be had.
  EtcdPortGuard(const Member& self, const Admits& admits);
  ~EtcdPortGuard();

  /// Removes the sockets of an earlier etcd, and returns a new directory for the next one to run in.
  Path prepare_directory() const;

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace seamgrid
