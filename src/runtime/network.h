#pragma once

#include <memory>

namespace seamgrid {

struct Address;
class Connection;

/// Makes the connections of one `Loop`.
class Network {
 public:
  virtual ~Network() = default;

  /// Returns at once. If the address can't be reached, the connection closes later.
  virtual std::shared_ptr<Connection> connect(const Address& address) = 0;
};

}  // namespace seamgrid
