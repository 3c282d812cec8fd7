#include "pool/schedule/open_streams.h"

#include <gtest/gtest.h>

#include <vector>

namespace seamgrid::pool {
namespace {

TEST(OpenStreams, ParcelsWaitLongerOnlyAmongManyStreamsOfWhichNoneWantsLowLatency) {
  OpenStreams streams;
  std::vector<std::shared_ptr<void>> open;
  while (open.size() < policy::kManyStreams) {
    EXPECT_EQ(streams.parcel_wait(), policy::kShortWait);
    open.push_back(streams.add(false));
  }
  EXPECT_EQ(streams.parcel_wait(), policy::kWaitAmongMany);
  open.push_back(streams.add(true));
  EXPECT_EQ(streams.parcel_wait(), policy::kShortWait);
  open.pop_back();
  EXPECT_EQ(streams.parcel_wait(), policy::kWaitAmongMany);
  open.pop_back();
  EXPECT_EQ(streams.parcel_wait(), policy::kShortWait);
}

}  // namespace
}  // namespace seamgrid::pool
