#pragma once

#include <algorithm>
#include <exception>
#include <functional>
#include <memory>
#include <string>
#include <variant>

#include "base/clock.h"

namespace seamgrid {

/// An operation under way on a loop. Dropping it cancels the operation, even from inside its callback.
using Pending = std::shared_ptr<void>;

/// A value, or the `Error` that stands in its place.
template <class Value>
using Result = std::variant<Value, std::exception_ptr>;

/// Called once, on the loop, and never from inside the call that started the operation.
template <class Value>
using Callback = std::function<void(Result<Value>)>;

/// How long one operation may take: in all, and for each attempt.
struct Timeout {
  Timeout(Time now, Duration in_all) : start(now), deadline(now + in_all) {}

  /// As long as the operation has taken so far, within the bounds. So one failed node costs little, and a
  /// cluster that is only slow gets few repeats.
  Duration for_attempt(Time now, Duration least = std::chrono::milliseconds(200),
                       Duration most = std::chrono::seconds(2)) const {
    return std::clamp<Duration>(now - start, least, most);
  }

  Time start;
  Time deadline;
};

/// For a step of a stream that is open, which waits out any outage.
inline Timeout for_ever(Time now) { return {now, std::chrono::years(100)}; }

/// What the `Error` of a `Result` says.
inline std::string reason_of(const std::exception_ptr& error) try {
  std::rethrow_exception(error);
} catch (const std::exception& thrown) {
  return thrown.what();
}

}  // namespace seamgrid
