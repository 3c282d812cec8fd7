#include "job/job_catalog.h"

#include <gmock/gmock.h>

namespace seamgrid {
namespace {

/// Each digit says whether a stream is absent, or where it is.
std::vector<StreamRecord> streams_of(uint32_t base_3) {
  std::vector<StreamRecord> streams;
  for (StreamId id = 1; base_3 != 0; ++id, base_3 /= 3) {
    if (base_3 % 3 != 0) streams.push_back({.id = id, .replicas = {base_3 % 3}});
  }
  return streams;
}

TEST(StreamChanges, TakeAnyListToAnyOtherAndHoldNothingUnchanged) {
  for (uint32_t from = 0; from < 81; ++from) {
    for (uint32_t to = 0; to < 81; ++to) {
      const auto [before, after] = std::pair(streams_of(from), streams_of(to));
      const StreamChanges changes = StreamChanges::between(before, after);
      ASSERT_EQ(changes.applied_to(before), after);
      ASSERT_EQ(std::ranges::find_first_of(changes.added, before), changes.added.end());
    }
  }
}

}  // namespace
}  // namespace seamgrid
