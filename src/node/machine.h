#pragma once

#include "control/control_machine.h"
#include "log/disk.h"
#include "pool/pool.h"
#include "runtime/network.h"

namespace seamgrid {

class SocketThreads;

/// All that a node needs of the world, for one run. `LocalMachine` is the real one, and sim/machine has the
/// other.
class Machine {
 public:
  virtual ~Machine() = default;

  /// It has the loop and the threads too.
  virtual ControlMachine& control() = 0;
  /// From now on the loop's turns start at least this far apart. See `TurnClock`.
  virtual void set_least_period(Duration period) = 0;
  /// The most CPU time that one turn of the loop has taken since the last call.
  virtual Duration take_longest_turn() { return {}; }
  /// Null unless the loop has been busy since the last call, and the machine has cores to relieve it.
  virtual SocketThreads* threads_for_sockets() { return nullptr; }

  virtual Network& network() = 0;
  /// For `LenderAddress`.
  virtual TlsContext tls() const = 0;
  /// On the node's own port, until the result is dropped. Throws `Error` if that can't be had.
  virtual std::shared_ptr<void> listen(Listener::OnAccept on_accept) = 0;
  virtual size_t most_connections() const = 0;

  virtual std::unique_ptr<roundlog::Disk> open_journal() = 0;
  virtual std::unique_ptr<Files> open_models() = 0;
  /// Blocks. Nothing if it can't be told.
  virtual std::optional<uint64_t> free_disk_bytes() const = 0;

  virtual std::unique_ptr<Decoders> start_pool() = 0;
  /// Of the node's own process.
  virtual double cpu_seconds() const = 0;
};

}  // namespace seamgrid
