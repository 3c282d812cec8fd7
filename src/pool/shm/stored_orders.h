#pragma once

#include "pool/messages.h"
#include "pool/shm/order_store.h"

namespace seamgrid::pool {

/// The orders of one attempt in an `OrderStore`. Their rounds lie there once, however the boxes overlap, and
/// units decode them in place.
struct StoredOrders {
  /// Release it once all are answered.
  std::optional<OrderPlace> rounds;
  std::vector<OrderPlace> orders;
};

StoredOrders store_orders(std::vector<Order> orders, OrderStore& store);
/// The order's rounds are valid until it is answered.
Order load_order(const OrderStore& store, const OrderPlace& place);

}  // namespace seamgrid::pool
