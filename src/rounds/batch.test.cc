#include "rounds/batch.h"

#include <gtest/gtest.h>

#include "base/error.h"
#include "model/compile.h"
#include "model/fixtures.testing.h"

namespace seamgrid {
namespace {

TEST(Extent, EndsAcrossShotsAndSeals) {
  EXPECT_EQ((Extent{{100, 3, 7}, 25, 10}.end()), (Position{125, 6, 2}));
  EXPECT_EQ((Extent{{100, 3, 7}, 25, 10, true}.end()), (Position{125, 7, 0}));
  EXPECT_EQ((Extent{{100, 3, 7}, 23, 10, true}.end()), (Position{123, 6, 0}));
  EXPECT_EQ((Extent{{100, 3, 7}, 25, kEndless}.end()), (Position{125, 3, 32}));
}

TEST(CheckFollows, AllowsOnlyTheNextRoundsOfTheSameShot) {
  const Model model = compile_model(surface_code_dem(), "test");
  const Extent fixed{{}, 25, 20};
  EXPECT_NO_THROW(check_follows(model, std::nullopt, fixed));
  EXPECT_NO_THROW(check_follows(model, fixed, {fixed.end(), 0, 20, true}));
  EXPECT_THROW(check_follows(model, fixed, fixed), Error);
  EXPECT_THROW(check_follows(model, fixed, {fixed.end(), 0, 20}), Error);
  EXPECT_THROW(check_follows(model, fixed, {fixed.end(), kMaxBatchRounds + 1, 20}), Error);
  EXPECT_THROW(check_follows(model, fixed, {fixed.end(), 1, 30}), Error);
  EXPECT_THROW(check_follows(model, std::nullopt, {{}, 1, 1}), Error);
}

TEST(CheckFollows, AnEndlessShotLeavesRoomForItsTail) {
  const Model model = compile_model(surface_code_dem(), "test");
  const Extent endless{{}, 25, kEndless};
  const Round least = 25 + model.folding().tail;
  EXPECT_NO_THROW(check_follows(model, endless, {endless.end(), 1, least}));
  EXPECT_THROW(check_follows(model, endless, {endless.end(), 1, least - 1}), Error);
  EXPECT_THROW(check_follows(compile_model(toric_code_dem(3, 12, 0.01), "test"), std::nullopt, endless),
               Error);
}

}  // namespace
}  // namespace seamgrid
