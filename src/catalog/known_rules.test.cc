#include "catalog/known_rules.h"

#include <gtest/gtest.h>

namespace seamgrid {
namespace {

TEST(KnownRules, RevisedModelsWaitUntilEveryNodeHasThem) {
  EXPECT_NO_THROW(check_cluster_knows_model(ClusterVersion::k5, 7));
  EXPECT_THROW(check_cluster_knows_model(ClusterVersion::k5, 8), Error);
  EXPECT_NO_THROW(check_cluster_knows_model(ClusterVersion::k6, 8));
  EXPECT_THROW(check_cluster_knows_rule(ClusterVersion::k5, 4), Error);
  EXPECT_NO_THROW(check_cluster_knows_rule(ClusterVersion::k6, 4));
}

}  // namespace
}  // namespace seamgrid
