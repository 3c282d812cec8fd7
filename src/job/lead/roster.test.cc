#include "job/lead/roster.h"

#include <gmock/gmock.h>

namespace seamgrid {
namespace {

TEST(Roster, OneGeneratorsTroubleBesideTwoWitnessesFailsNoStream) {
  Roster roster;
  roster.follow(std::make_shared<JobCatalog>(JobCatalog{.members = {{0, {0}}, {1, {1}}, {2, {2}}}}), {}, {},
                {});
  GeneratorReport failing;
  failing.runs[7].stream_failures[0] = {"no memory", {0, 1, 2}};
  roster.on_report(0, failing, true, {});
  for (const NodeId node : {1, 2}) roster.on_report(node, {.is_witness = true}, true, {});
  EXPECT_THAT(roster.hopeless_streams(7), testing::IsEmpty());
  roster.on_report(1, failing, true, {});
  EXPECT_THAT(roster.hopeless_streams(7), testing::SizeIs(1));
}

TEST(Roster, ANewGeneratorAddsNoneOfItsNodesPastCpuTime) {
  Roster roster;
  roster.follow(std::make_shared<JobCatalog>(JobCatalog{.members = {{0, {0}}}}), {}, {}, {});
  const auto gain = [&](double of_node) {
    return roster.on_report(0, {.load = {.cpu_seconds = of_node}}, true, {}).server;
  };
  EXPECT_EQ(gain(0), 0);
  EXPECT_EQ(gain(5000), 0);
  EXPECT_EQ(gain(5001), 1);
  EXPECT_EQ(gain(0), 0);
  EXPECT_EQ(gain(5003), 2);
}

}  // namespace
}  // namespace seamgrid
