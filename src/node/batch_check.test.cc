#include "node/batch_check.h"

#include <gtest/gtest.h>

#include "base/error.h"
#include "model/compile.h"
#include "model/fixtures.testing.h"

namespace seamgrid {
namespace {

struct ReadCheckTest : testing::Test {
  const Model model = compile_model(surface_code_dem(), "test").with_windowing({.core = 10, .buffer = 2});
};

TEST_F(ReadCheckTest, StartsAWindowBeforeAJunction) {
  ReadCheck check(model, {120, 1, 20});
  EXPECT_EQ(check.first_round(), 109);
  EXPECT_TRUE(check.wanted({.first = {90, 0, 90}, .rounds = 25, .shot_length = 100}));
  EXPECT_TRUE(check.wanted({.first = {115, 1, 15}, .rounds = 25, .shot_length = 100}));
  EXPECT_THROW(check.wanted({.first = {141, 1, 41}, .rounds = 1, .shot_length = 100}), Error);
}

TEST_F(ReadCheckTest, SkipsTheSealOfTheShotBefore) {
  ReadCheck check(model, {7, 1, 0});
  EXPECT_FALSE(check.wanted({.first = {7, 0, 7}, .sealed = true}));
  EXPECT_TRUE(check.wanted({.first = {7, 1, 0}, .rounds = 5}));
}

TEST_F(ReadCheckTest, RefusesPositionsThatStartNoSegment) {
  EXPECT_THROW(ReadCheck(model, {5, 0, 5}), Error);
  EXPECT_THROW(ReadCheck(model, {5, 0, 10}), Error);
  const auto read = [&](const Position& from, const Extent& extent) {
    ReadCheck(model, from).wanted(extent);
  };
  EXPECT_THROW(read({10, 1, 0}, {.rounds = 100, .shot_length = 30}), Error);   // The shots are elsewhere.
  EXPECT_THROW(read({20, 0, 20}, {.rounds = 100, .shot_length = 22}), Error);  // The last segment is long.
  EXPECT_THROW(read({20, 0, 20}, {.rounds = 15, .sealed = true}), Error);
  EXPECT_NO_THROW(read({20, 0, 20}, {.rounds = 100, .shot_length = 23}));
}

TEST_F(ReadCheckTest, RefusesAFirstBatchThatTheModelCannotHave) {
  EXPECT_THROW(ReadCheck(model, {}).wanted({.rounds = 4, .shot_length = 1}), Error);
  EXPECT_THROW(check_batch(model, std::nullopt, {.first = {50, 0, 50}, .rounds = 1, .shot_length = 30}),
               Error);
}

}  // namespace
}  // namespace seamgrid
