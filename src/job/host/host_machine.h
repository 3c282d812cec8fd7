#pragma once

#include <set>

#include "base/clock.h"
#include "control/control_messages.h"
#include "job/job_catalog.h"
#include "job/progress_news.h"
#include "runtime/threads.h"

namespace seamgrid {

/// All that a `JobHost` needs of the world. local_host.cc has the real one, and sim/job_machine the other.
/// Any thread may call these.
class HostMachine {
 public:
  virtual ~HostMachine() = default;

  virtual Threads& threads() = 0;
  virtual Time now() const = 0;
  virtual int64_t unix_ms() const = 0;

  /// Whether the node should have a generator. It doesn't block, like the next.
  virtual void want_generator(bool is_wanted) = 0;
  virtual void on_pulse() = 0;

  // See `JobStore`.
  virtual void put(const Caller& caller, const PutJobPiece& put) = 0;
  virtual std::optional<Blob> piece(RunTag run, const std::string& id) const = 0;
  virtual void want_pieces(const WantedPieces& wanted) = 0;
  virtual void add_to(NodeStatus& status) = 0;
  virtual std::set<RunTag> hopeless_runs() const = 0;
  virtual bool can_save_pieces() const = 0;
  virtual void add_progress(RunTag run, const ProgressNews& news) = 0;
  virtual JobsProgress progress() const = 0;
  /// The disk's free bytes beyond its reserve.
  virtual uint64_t room() const = 0;
};

}  // namespace seamgrid
