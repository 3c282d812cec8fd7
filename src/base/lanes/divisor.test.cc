#include "base/lanes/divisor.h"

#include <gtest/gtest.h>

#include <random>

namespace seamgrid {
namespace {

TEST(Divisor, IsExactAroundMultiplesUpTo2To31) {
  std::mt19937 random(1);
  for (uint32_t trial = 1; trial < 20000; trial++) {
    const uint32_t value = trial < 5000 ? trial : 1 + (random() >> (1 + trial % 20));
    const Divisor divisor(value);
    const uint32_t last_multiple = INT32_MAX / value * value;
    for (const uint32_t number :
         {0U, value - 1, value, last_multiple - 1, last_multiple, uint32_t{INT32_MAX}}) {
      ASSERT_EQ(divisor.divide(number), number / value) << number << " / " << value;
    }
  }
}

}  // namespace
}  // namespace seamgrid
