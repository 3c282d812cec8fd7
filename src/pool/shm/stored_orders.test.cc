#include "pool/shm/stored_orders.h"

#include <gtest/gtest.h>

#include "base/pack.h"
#include "rounds/codec.h"

namespace seamgrid::pool {
namespace {

Blob numbered_bytes(size_t size) {
  Bytes bytes(size);
  for (size_t i = 0; i < size; i++) bytes[i] = i % 251;
  return Blob(std::move(bytes));
}

Order box_with(BoxIndex box, std::initializer_list<Blob> codes) {
  BoxParcel parcel{.box = box};
  for (const Blob& code : codes) parcel.parcel.input.push_back({.rounds = 1, .code = code});
  return {.attempt = 1, .work = parcel};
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
      EXPECT_TRUE(pack(load_order(store, stored.orders[i], i)) == pack(orders[i]));
  }
}

TEST(StoredOrders, GivesEachBoxOfASharedOrderItsNumberAndAnyOfTheRounds) {
  constexpr uint32_t kRounds = 100;
  constexpr uint32_t kSkipped = 9;
  constexpr uint32_t kBoxes = 13;
  RoundLists rounds;
  for (uint32_t round = 0; round < kRounds; round++, rounds.end_round()) {
    for (uint32_t i = 0; i < 10 * round; i++) rounds.items.push_back(3 * i + round);
  }
  Bytes code;
  encode_rounds(rounds, code);
  const Parcel parcel{.input = {{kSkipped, kRounds - kSkipped, kSkipped, Blob(code)}}};
  OrderStore store;
  const StoredOrders stored =
      store_orders({Order{.work = BoxParcel{.parcel = parcel, .boxes = kBoxes}}}, store);
  ASSERT_EQ(stored.orders.size(), kBoxes);
  for (uint32_t box = 0; box < kBoxes; box++) {
    const Order order = load_order(store, stored.orders[box], box);
    EXPECT_EQ(order.box(), box);
    const Round first = kSkipped + 7 * box;
    RoundLists own;
    ASSERT_TRUE(decode_pieces(std::get<BoxParcel>(order.work).parcel.input, first, first + 7, own));
    EXPECT_TRUE(std::ranges::equal(own.items, RoundsView(rounds).slice(first, 7).all_items()));
  }
  stored.release(store);
  const OrderPlace next = store.add(Bytes(stored.orders[0].size));
  EXPECT_NE(store.add(Bytes(next.size)).offset, next.offset) << "the order was released more than once";
}

TEST(StoredOrders, LoadsAWindowOfMoreBatchesThanAMessageMayHave) {
  OrderStore store;
  Parcel parcel;
  parcel.input.assign(Unpacker::kMaxItems / 2 + 1, {.rounds = 1, .code = numbered_bytes(1)});
  const StoredOrders stored = store_orders({Order{.work = parcel}}, store);
  EXPECT_EQ(std::get<Parcel>(load_order(store, stored.orders[0], 0).work).input.size(), parcel.input.size());
}

}  // namespace
}  // namespace seamgrid::pool
