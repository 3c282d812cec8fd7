#pragma once

// What the bindings of producers and consumers share.
//
// All of a stream's state lives in C++, and changes in one step with the GIL held. Python looks for Ctrl-C
// only between its own instructions, so an interrupt can't leave a call half done.

#include <optional>

#include "client/stream_handle.h"
#include "python/bindings.h"

namespace seamgrid {

void bind_producer(nb::module_& module);
void bind_consumer(nb::module_& module);

/// In seconds. None never ends.
using Seconds = std::optional<double>;

/// Calls `attempt(timeout)`, which returns whether it is done. The GIL is released only if it must wait:
/// getting that back from a busy thread takes 5 ms.
template <class Attempt>
bool wait_for(Seconds timeout, const Attempt& attempt) {
  constexpr double kForever = 1e9;
  if (attempt(Duration::zero())) return true;
  if (timeout && !(*timeout > 0)) return false;
  const GilReleased released;
  return attempt(from_seconds(std::min(timeout.value_or(kForever), kForever)));
}

/// Marks a call that changes state across a release of the GIL. Throws `Error` if another is under way.
class Exclusive {
 public:
  Exclusive(bool& busy, const StreamHandle& stream) : busy_(busy) {
    if (std::exchange(busy, true)) throw Error("{} is in use by another thread", stream.title());
  }
  Exclusive(const Exclusive&) = delete;
  Exclusive& operator=(const Exclusive&) = delete;
  ~Exclusive() { busy_ = false; }

 private:
  bool& busy_;
};

/// For a worker's call that has taken its rounds, and so can't raise `BacklogFull`. It calls `flush` without
/// the GIL, and raises `TimeoutError` if that gives a refusal.
void save_unless_stuck(const std::function<std::optional<Refusal>()>& flush);

/// For leaving a `with` block. If an exception is `already_raising`, it reports on standard error instead of
/// raising another.
void save_streams(const std::vector<std::shared_ptr<StreamHandle>>& streams, bool already_raising);

}  // namespace seamgrid
