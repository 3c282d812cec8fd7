#include "catalog/keys.h"

#include <gtest/gtest.h>

#include "catalog/record.h"

namespace seamgrid {
namespace {

TEST(CatalogKeys, CutManyChangesOnlyBetweenTransactions) {
  constexpr uint64_t kEach = 100;
  const CatalogKeys keys(ClusterFile{.name = "lab"});
  std::vector<EtcdEntry> changes;
  for (uint64_t i = 0; i < 9 * kEach; ++i) {
    const User user{.name = std::to_string(i)};
    changes.push_back({keys.of(user), write_record(user), 1 + i / kEach, 1 + i / kEach});
  }
  IndexedCatalog catalog;
  const std::vector<CatalogUpdate> parts = keys.updates(*catalog, changes, 9);
  EXPECT_EQ(parts.size(), 5U);
  for (const CatalogUpdate& part : parts) {
    catalog.apply(part);
    EXPECT_EQ(catalog->users.size(), kEach * catalog->etcd_revision());
  }
  EXPECT_EQ(catalog->etcd_revision(), 9U);
}

}  // namespace
}  // namespace seamgrid
