#include "control/owed_entries.h"

#include <gtest/gtest.h>

#include <bitset>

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
  EXPECT_TRUE(owed.are_saved_by(2, node_with(std::nullopt))) << "an earlier release counts no entries";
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

TEST(OwedEntries, IncludeATailThatASilentReplicaMayHaveAcknowledged) {
  ClusterStatus status = status_with({5, 3, 3}, {});
  status.nodes[1].reply.reset();
  EXPECT_FALSE(OwedEntries(status).are_saved_by(2, node_with(LogLengths{3, 3, 3})));
  EXPECT_TRUE(OwedEntries(status).are_saved_by(0, node_with(LogLengths{5, 3, 3})));
}

TEST(OwedEntries, IncludeWhatAWholeReplicaShowsThoughItsNodeLacksAnotherStream) {
  ClusterStatus status = status_with({9, 9, 9, true}, {3, 3, 3});
  status.nodes[0].reply->report.streams_catching_up = 1;
  EXPECT_FALSE(OwedEntries(status).are_saved_by(2, node_with(LogLengths{3, 3, 3})));
}

TEST(OwedEntries, AreRoundsForAReleaseThatCountsNoEntries) {
  ClusterStatus status = status_with({5, 5, 5}, {5, 5, 5});
  status.nodes[0].reply->report.streams[0].acknowledged = 50;
  NodeStatus older = node_with(std::nullopt);
  EXPECT_FALSE(OwedEntries(status).are_saved_by(2, older));
  older.report.streams[0].acknowledged = 50;
  EXPECT_TRUE(OwedEntries(status).are_saved_by(2, older));
}

/// Tries every set of replicas that has an entry or a cursor, with every set that is silent or has lost it.
TEST(OwedEntries, NoReplicaPassesWithoutWhatAMajorityAnsweredFor) {
  for (const NodeId copies : {3, 4, 5}) {
    for (uint32_t story = 0; story < 4U << 2 * copies; ++story) {
      const bool is_cursor = (story & 1) != 0;
      const bool answers_empty = (story & 2) != 0;
      const std::bitset<5> holders(story >> 2 & ((1U << copies) - 1));
      const std::bitset<5> failed(story >> (2 + copies));
      ClusterStatus status{.catalog = {.revision = 2000, .streams = {{kStream, {.id = kStream}}}}};
      for (NodeId id = 0; id < copies; ++id) {
        status.catalog.members[id] = {id};
        status.catalog.streams[kStream].replicas.push_back(id);
      }
      for (NodeId id = 0; id < copies; ++id) {
        const uint64_t held = holders[id] && !failed[id] ? 1 : 0;
        NodeStatus node =
            node_with(LogLengths{is_cursor ? 0 : held, 0, 0, !failed[id], is_cursor ? held : 0});
        node.catalog = status.catalog;
        node.report.streams_catching_up = failed[id] ? 1 : 0;
        status.nodes[id].reply = failed[id] && !answers_empty ? std::nullopt : std::optional(node);
      }
      const OwedEntries owed(status);
      for (NodeId id = 0; id < copies; ++id) {
        if (failed[id] || holders[id]) continue;
        const bool passes = !owed.unsure().contains(id) && owed.are_saved_by(id, *status.nodes[id].reply);
        const bool was_acknowledged = holders.count() >= majority_of(copies);
        ASSERT_TRUE(was_acknowledged ? !passes : passes || failed.any())
            << copies << " copies, story " << story;
      }
    }
  }
}

}  // namespace
}  // namespace seamgrid
