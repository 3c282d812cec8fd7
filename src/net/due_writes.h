#pragma once

namespace asio {
class io_context;
}

namespace seamgrid {

/// Lets the connections of `io` write what they have queued, without reading anything. They would do so when
/// `io` next runs. Returns whether it should run at once, for what is left.
bool write_what_is_due(asio::io_context& io);

}  // namespace seamgrid
