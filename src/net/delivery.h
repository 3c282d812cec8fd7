#pragma once

#include <cstdint>

#include "net/connection.h"

namespace seamgrid {

/// What has become of the bytes that were sent on a connection.
enum class Delivery : uint8_t {
  kAwaitsName,  ///< The host's address isn't known yet.
  kUnderWay,    ///< Or nothing is known of them.
  kDone,        ///< The peer's machine has them all, though its program may not have read them.
  kDoneLate,    ///< The same, but only after a timeout, and nothing has come since before that.
  kStuck,       ///< They were lost again and again, and TCP now waits long before each try.
};

/// A `Connection` that can ask its system about that is this too.
class KnowsDelivery {
 public:
  virtual ~KnowsDelivery() = default;

  virtual Delivery delivery() = 0;
};

inline Delivery delivery_of(Connection& connection) {
  auto* const knowing = dynamic_cast<KnowsDelivery*>(&connection);
  return knowing != nullptr ? knowing->delivery() : Delivery::kUnderWay;
}

}  // namespace seamgrid
