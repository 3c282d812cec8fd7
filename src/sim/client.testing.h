#pragma once

#include <list>

#include "sim/cluster.testing.h"
#include "sim/ends.testing.h"

namespace seamgrid::simulator {

/// A user's machine, on which the real `ClientCore` may be running.
class Client {
 public:
  Client(Cluster& cluster, HostId host);
  Client(const Client&) = delete;
  Client& operator=(const Client&) = delete;
  ~Client();

  HostId host() const { return host_; }
  /// It lasts as long as the client. Its name is new in the cluster.
  Stream& open(const StreamOptions& options = {});
  std::list<Stream>& streams() { return streams_; }

  /// Each run opens all the streams again, and goes on from their ends and their cursors.
  void start();
  void kill();
  void lose_power();
  bool is_up() const { return run_ != nullptr; }
  /// Until the result is dropped.
  std::shared_ptr<void> pause();
  /// Pauses the run and starts another. The first wakes after `span`, and goes on for a while as if it were
  /// the only one. Returns false, and does nothing, if the run is opening or deleting a stream.
  bool leave_zombie(Duration span);

 private:
  class Run;
  class Device;

  Cluster& cluster_;
  const HostId host_;
  std::list<Stream> streams_;
  std::unique_ptr<Run> run_;
  std::unique_ptr<Run> zombie_;
};

}  // namespace seamgrid::simulator
