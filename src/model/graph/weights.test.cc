#include "model/graph/weights.h"

#include <gtest/gtest.h>

#include <cmath>

namespace seamgrid {
namespace {

TEST(Weights, CostsAgreeWithTheLibrarysLogarithm) {
  for (int step = 0; step < 70'000; step++) {
    const double p = 0.999 * std::pow(0.99, step);
    ASSERT_EQ(cost_of(p), std::lround(std::abs(std::log((1 - p) / p)) * 1024)) << p;
  }
}

}  // namespace
}  // namespace seamgrid
