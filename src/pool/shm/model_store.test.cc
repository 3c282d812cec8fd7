#include "pool/shm/model_store.h"

#include <gtest/gtest.h>

#include <random>

#include "pool/pool_model.h"
#include "pool/shm/order_store.h"
#include "pool/test_stream.testing.h"
#include "pool/unit/mapped_models.h"

namespace seamgrid::pool {
namespace {

TEST(ModelStore, UsesAPlaceAgainAndNoUnitTakesOneModelForAnother) {
  const auto store = std::make_shared<ModelStore>();
  MappedModels unit(*store);
  for (const uint32_t distance : {3, 5, 3, 7}) {
    const Model model = windowed_surface_code(distance).model;
    const PoolModel shared(store, model);
    EXPECT_EQ(shared.place().offset, 0);
    EXPECT_TRUE(std::ranges::equal(unit.model(shared.place())->model().bytes().view(), model.bytes().view()));
  }
}

TEST(OrderStore, StaysAboutAsLongAsWhatItHoldsAndOverwritesNothing) {
  constexpr uint64_t kMiB = 1 << 20;
  OrderStore store;
  std::mt19937 random(1);  // NOLINT: the same sizes in each run.
  std::array<std::optional<OrderPlace>, 4> held;
  for (int turn = 0; turn < 200; turn++) {
    const uint8_t slot = random() % held.size();
    if (const auto& old = held[slot]) {
      EXPECT_TRUE(std::ranges::equal(store.read(*old).view(), Bytes(old->size, slot)));
      store.release(*old);
    }
    held[slot] = store.add(Bytes(2 * kMiB + 1 + random() % kMiB, slot));
    ASSERT_LT(held[slot]->offset, (128 + 24) * kMiB);
  }
}

}  // namespace
}  // namespace seamgrid::pool
