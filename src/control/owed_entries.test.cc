#include "control/owed_entries.h"

#include <gtest/gtest.h>

namespace seamgrid {
namespace {

constexpr StreamId kStream = 1024;

NodeStatus node_with(std::optional<LogLengths> log) {
  return {.settled = true,
          .report = {.streams = {{.id = kStream, .log = log}}},
          .catalog = {.revision = 2000,
                      .members = {{0, {0}}, {1, {1}}, {2, {2}}},
                      .streams = {{kStream, {.id = kStream, .replicas = {1, 2, 0}}}},
                      .identity = 7}};
}

ClusterStatus status_with(LogLengths first, LogLengths second) {
  ClusterStatus status{.catalog = node_with({}).catalog};
  status.nodes[0].reply = node_with(first);
  status.nodes[1].reply = node_with(second);
  status.nodes[2].reply = node_with(LogLengths{});
  return status;
}

TEST(OwedEntries, AreOwedUntilTheyAreSynced) {
  const OwedEntries owed(status_with({5, 5, 5}, {5, 4, 4}));
  EXPECT_FALSE(owed.are_saved_by(2, node_with(LogLengths{})));
  EXPECT_FALSE(owed.are_saved_by(2, node_with(LogLengths{9, 9, 4})));
  EXPECT_TRUE(owed.are_saved_by(2, node_with(LogLengths{9, 9, 5})));
  EXPECT_TRUE(owed.are_saved_by(2, node_with(std::nullopt))) << "an earlier release is taken at its word";
}

TEST(OwedEntries, IncludeATailOnlyIfAMajorityHasIt) {
  const NodeStatus third = node_with(LogLengths{3, 3, 3});
  EXPECT_FALSE(OwedEntries(status_with({5, 3, 3}, {4, 3, 3})).are_saved_by(2, third));
  EXPECT_TRUE(OwedEntries(status_with({5, 3, 3}, {3, 3, 3})).are_saved_by(2, third));
}

TEST(OwedEntries, LeaveOutWhatOnlyAnUnhealthyNodeShows) {
  ClusterStatus status = status_with({9, 9, 9}, {3, 3, 3});
  status.nodes[0].reply->report.streams_catching_up = 1;
  EXPECT_TRUE(OwedEntries(status).are_saved_by(2, node_with(LogLengths{3, 3, 3})));
}

TEST(OwedEntries, TellAStreamThatIsUnheardOfFromOneThatWasDeleted) {
  const OwedEntries owed(status_with({5, 5, 5}, {5, 5, 5}));
  EXPECT_FALSE(owed.are_saved_by(2, {.catalog = {.revision = kStream - 1}}));
  EXPECT_TRUE(owed.are_saved_by(2, {.catalog = {.revision = 3000}}));
}

}  // namespace
}  // namespace seamgrid
