#include "pool/shm/stored_orders.h"

#include <gtest/gtest.h>

#include "base/pack.h"

namespace seamgrid::pool {
namespace {

Blob numbered_bytes(size_t size) {
  Bytes bytes(size);
  for (size_t i = 0; i < size; i++) bytes[i] = i % 251;
  return Blob(std::move(bytes));
}

Order box_with(BoxIndex box, std::initializer_list<Blob> codes) {
  BoxJob job{.box = box};
  for (const Blob& code : codes) job.job.input.push_back({.rounds = 1, .code = code});
  return {.attempt = 1, .work = job};
}

TEST(StoredOrders, KeepsOverlappingRoundsOnceAndGivesEachBoxItsOwn) {
  OrderStore store;
  for (const size_t scale : {1, 100'000}) {  // The larger are not mapped.
    const Blob first = numbered_bytes(30 * scale);
    const Blob second = numbered_bytes(50 * scale);
    const std::vector orders{box_with(0, {first.slice(0, 20 * scale)}),
                             box_with(1, {first.slice(10 * scale, 20 * scale), second.slice(0, scale)}),
                             box_with(2, {second, Blob()}), box_with(3, {}), Order{.work = Junction{}}};
    const StoredOrders stored = store_orders(orders, store);
    EXPECT_EQ(stored.rounds.value().size, 80 * scale);
    for (size_t i = 0; i < orders.size(); i++)
      EXPECT_TRUE(pack(load_order(store, stored.orders[i])) == pack(orders[i]));
  }
}

TEST(StoredOrders, LoadsAWindowOfMoreBatchesThanAMessageMayHave) {
  OrderStore store;
  Job job;
  job.input.assign(Unpacker::kMaxItems / 2 + 1, {.rounds = 1, .code = numbered_bytes(1)});
  const StoredOrders stored = store_orders({Order{.work = job}}, store);
  EXPECT_EQ(std::get<Job>(load_order(store, stored.orders[0]).work).input.size(), job.input.size());
}

}  // namespace
}  // namespace seamgrid::pool
