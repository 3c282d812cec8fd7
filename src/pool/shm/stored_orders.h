#pragma once

#include "pool/messages.h"
#include "pool/shm/order_store.h"

namespace seamgrid::pool {

/// The orders of one attempt in an `OrderStore`. Their rounds lie there once, however the boxes overlap, and
/// units decode them in place.
struct StoredOrders {
  std::optional<OrderPlace> rounds;
  std::vector<OrderPlace> orders;  ///< By box. Those that share an order lie together.

  /// Once all are answered.
  void release(OrderStore& store) const;
};

StoredOrders store_orders(std::vector<Order> orders, OrderStore& store);

/// The order for the box at `index` in `StoredOrders::orders`. It is valid until it is answered.
Order load_order(const OrderStore& store, const OrderPlace& place, uint32_t index);

}  // namespace seamgrid::pool
