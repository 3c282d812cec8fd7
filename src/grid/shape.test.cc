#include "grid/shape.h"

#include <gtest/gtest.h>

#include "base/error.h"

namespace seamgrid {
namespace {

TEST(GridShape, ReadsWhatItWrites) {
  EXPECT_EQ(parse_grid_shape("12x6X4"), (GridShape{12, 6, 4}));
  EXPECT_EQ(to_string(parse_grid_shape("512x1x1")), "512x1x1");
}

TEST(GridShape, RefusesAnythingElse) {
  for (const char* text : {"", "3", "3x2", "3x2x", "3x2x1x1", "0x1x1", "-1x1x1", "3 x2x1", "9x8x8",
                           "65536x65536x1", "99999999999x1x1"}) {
    EXPECT_THROW(parse_grid_shape(text), Error) << text;
  }
}

TEST(GridProtocol, IgnoresLetterCase) {
  EXPECT_EQ(parse_grid_protocol("Chain"), GridProtocol::kChain);
  EXPECT_EQ(parse_grid_protocol(protocol_name(GridProtocol::kSettleAlone)), GridProtocol::kSettleAlone);
  EXPECT_THROW(parse_grid_protocol("lock"), Error);
}

}  // namespace
}  // namespace seamgrid
