// The real placement and every node's real `Replacer`, at a size that is too slow for the simulator.

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <deque>
#include <random>

#include "base/setting.testing.h"
#include "catalog/placement.h"
#include "node/replacer.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

/// 80 machines, with ids that run along eight racks, and 10,000 streams. A move takes one review.
struct RackLoad : testing::Test {
  static constexpr NodeId kNodes = 80;
  static constexpr size_t kStreams = 10'000;

  RackLoad() {
    for (NodeId id = 0; id < kNodes; id++) replacers.emplace_back(id, file);
    write({ClusterMetadata{.version = ClusterVersion::k3}});
    deal_to(0);
  }

  void deal_to(NodeId racks) {
    std::vector<CatalogWrite> members;
    for (NodeId id = 0; id < kNodes; id++) {
      members.emplace_back(Member{.id = id,
                                  .host = std::to_string(id),
                                  .rack = racks == 0 ? "" : std::to_string(id * racks / kNodes)});
    }
    write(members);
  }

  void write(std::vector<CatalogWrite> writes) {
    const std::vector<StreamId> changed = catalog.apply({.writes = std::move(writes)});
    for (Replacer& replacer : replacers) replacer.follow(*catalog, changed);
  }

  void open_all(const std::vector<uint32_t>& work = {}) {
    const CatalogKeys keys(file);
    for (StreamId id = 1; id <= kStreams; id++) {
      StreamRecord stream{.id = id, .name = std::to_string(id), .model_id = std::to_string(id % 30)};
      if (!work.empty()) stream.expected_microcores = work[id - 1];
      stream.replicas = choose_replicas(stream, {file, lost}, CatalogEdit(keys, catalog, 1, 0));
      write({stream});
    }
  }

  void lose_rack(NodeId rack) {
    for (NodeId id = 10 * rack; id < 10 * rack + 10; id++) lost.insert(id);
  }

  /// Returns how many reviews it took.
  size_t settle() {
    FailureDetector detector;
    Time now = Time() + 1h;
    for (NodeId id = 0; id < kNodes; id++) detector.watch(id, now);
    for (const Time end = now + 3s; now < end;) {
      detector.tick(now += 100ms);
      for (NodeId id = 0; id < kNodes; id++) {
        if (!lost.contains(id)) detector.heard(id, now);
      }
    }
    for (size_t reviews = 0; reviews < 1000; reviews++) {
      std::vector<CatalogWrite> moved;
      for (NodeId id = 0; id < kNodes; id++) {
        if (lost.contains(id)) continue;
        for (const ReplaceReplica& move : replacers[id].review(catalog, detector, now)) {
          StreamRecord stream = *catalog->stream(move.stream);
          stream.replicas = swapped(stream.replicas, move.leaving, move.spare);
          moved.emplace_back(stream);
        }
      }
      if (moved.empty()) return reviews;
      moves += moved.size();
      write(std::move(moved));
    }
    return SIZE_MAX;
  }

  /// Checks that each stream is in five racks that are up. Returns the fullest machine's share of the mean.
  double unevenness() const {
    std::map<NodeId, size_t> held;
    std::map<NodeId, std::set<NodeId>> peers;
    for (const auto& [id, stream] : catalog->streams) {
      std::set<NodeId> racks;
      for (const NodeId node : stream.replicas) {
        held[node]++;
        peers[node].insert(stream.replicas.begin(), stream.replicas.end());
        if (!lost.contains(node)) racks.insert(node / 10);
      }
      EXPECT_EQ(racks.size(), 5) << id;
      if (racks.size() != 5) break;
    }
    size_t most = 0;
    double links = 0;
    for (const auto& [node, count] : held) {
      most = std::max(most, count);
      links += double(peers[node].size() - 1) / double(held.size());
    }
    const double share = double(most * (kNodes - lost.size())) / (5.0 * kStreams);
    fmt::print("{} moves; the fullest machine has {:.2f} of the mean; a node has {:.1f} peers\n", moves,
               share, links);
    return share;
  }

  const ClusterFile file{.replicas = 5, .limits = {.replace_after_s = 2}};
  IndexedCatalog catalog;
  std::deque<Replacer> replacers;
  std::set<NodeId> lost;
  size_t moves = 0;
};

TEST_F(RackLoad, IsEvenBeforeAndAfterARackIsLost) {
  deal_to(8);
  open_all();
  EXPECT_EQ(settle(), 0);
  EXPECT_LT(unevenness(), 1.02);
  lose_rack(setting("SEAMGRID_RACK", 0));
  const size_t reviews = settle();
  fmt::print("{} reviews\n", reviews);
  EXPECT_LT(reviews, 80);  // So moves of a second would all end within 100 s.
  EXPECT_LT(unevenness(), 1.1);
  EXPECT_NEAR(double(moves), 5 * kStreams / 8.0, 50);
}

TEST_F(RackLoad, IsEvenForStreamsThatOpenWithoutARack) {
  deal_to(8);
  lose_rack(setting("SEAMGRID_RACK", 3));
  open_all();
  EXPECT_LT(unevenness(), 1.1);
}

TEST_F(RackLoad, IsEvenOnceAClusterHasBeenGivenRacks) {
  open_all();
  deal_to(8);
  settle();
  EXPECT_LT(unevenness(), 1.02);
  EXPECT_EQ(moves, 4 * kStreams);
}

/// Rates that differ ten thousand times, as in the second target: a few streams take a third of all the work.
TEST_F(RackLoad, WorkIsEvenHoweverStreamsDiffer) {
  deal_to(8);
  std::mt19937 dice(0);
  std::vector<uint32_t> work;
  for (size_t i = 0; i < kStreams; i++)
    work.push_back(i < 55 ? 1'000'000 + dice() % 1'000'000 : 5000 + (100 << dice() % 10));
  std::ranges::sort(work, std::greater());
  lose_rack(3);
  open_all(work);
  const Cells cells(*catalog, 5);
  std::vector<double> per_machine(cells.count());
  for (const auto& [id, stream] : catalog->streams) {
    const size_t cell = cells.index_of(stream.replicas.front());
    per_machine[cell] += work[id - 1] / double(std::ranges::count_if(
                                            cells[cell], [&](NodeId node) { return !lost.contains(node); }));
  }
  const auto [least, most] = std::ranges::minmax(per_machine);
  fmt::print("a cell's machines have {:.2f} to {:.2f} cores\n", least / 1e6, most / 1e6);
  EXPECT_LT(most, 1.02 * least);
  EXPECT_LT(unevenness(), 1.3);
}

}  // namespace
}  // namespace seamgrid
