#include "base/printable.h"

#include <gtest/gtest.h>

namespace seamgrid {
namespace {

TEST(Printable, SpellsOutControlsAndKeepsOtherText) {
  EXPECT_EQ(printable("a\x1b[2J\r\x7f\xc2\x9b"), R"(a\x1b[2J\x0d\x7f\x9b)");
  EXPECT_EQ(printable("Λ µ\t日本\n"), "Λ µ\t日本\n");
}

}  // namespace
}  // namespace seamgrid
