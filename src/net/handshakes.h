#pragma once

#include <functional>

namespace asio {
class io_context;
}  // namespace asio

namespace seamgrid {

/// Runs `step` on the one thread that `io` has for handshakes, and then `then` on `io`. A handshake takes a
/// millisecond of CPU, and they come by the dozen when a rack returns. Both are destroyed on the thread of
/// `io`. Throws `Error` if that thread can't be started.
void run_handshake_step(asio::io_context& io, std::function<void()> step, std::function<void()> then);

}  // namespace seamgrid
