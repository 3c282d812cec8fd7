// A replica that acknowledges a round keeps all that decodes it.

#include "log/sim/scenario.testing.h"
#include "rounds/named_model.h"
#include "rounds/notes.h"

namespace seamgrid::roundlog::sim {
namespace {

using Ids = std::set<std::string>;

class NamedModels : public Scenario {
 protected:
  NamedModels() : Scenario(6) {
    for (Node& node : nodes) node.reads = false, node.reread();
  }

  void offer(const std::string& id) {
    Bytes code;
    append_note(note_of({0, id}), code);
    const Extent extent{producer->writer.end().position(), 1, 1};
    EXPECT_FALSE(producer->writer.offer({extent, Blob(std::move(code))}, world.now()));
  }
  bool is_acknowledged() { return producer->reaches(State::kOpen, 5s); }
};

TEST_F(NamedModels, AreOnAMajorityBeforeTheirRoundsAreAcknowledged) {
  nodes[0].named_models = {"a"};
  offer("a");
  EXPECT_FALSE(is_acknowledged());
  nodes[1].named_models = {"a"};
  EXPECT_TRUE(is_acknowledged());

  world.run_for(10s);
  EXPECT_EQ(view(2).named_models, Ids{"a"});
  EXPECT_FALSE(nodes[2].is_whole());
  EXPECT_EQ(nodes[2].service->entry_counts(stream).saved, 0);
}

TEST_F(NamedModels, MoveWithTheirStream) {
  for (const NodeId node : {0, 1, 2}) nodes[node].named_models = {"a"};
  offer("a");
  ASSERT_TRUE(is_acknowledged());
  cluster.move_stream(stream, {3, 4, 5});
  const auto has_moved = [&] { return cluster.catalog.at(stream).moving_to.empty(); };
  EXPECT_FALSE(world.run_until(15s, has_moved));
  for (const NodeId node : {3, 4}) nodes[node].named_models = view(node).named_models;
  EXPECT_TRUE(world.run_until(15s, has_moved));
}

TEST_F(NamedModels, AreLetGoWithTheirRounds) {
  for (Node& node : nodes) node.named_models = {"a", "b"};
  for (const char* const id : {"a", "b", "b"}) offer(id);
  ASSERT_TRUE(is_acknowledged());
  world.run_for(1s);
  const Progress read{{1, 1, 0}, 1};
  const Epoch epoch{1, 1};
  for (const Request& each :
       {request(ClaimCursor{epoch, true}), request(SaveCursor{{epoch, 1}, {read}}), request(Release{read})})
    nodes[0].receive(kFirstClient + 1, each);
  EXPECT_EQ(view(0).named_models, Ids{"b"});
}

TEST_F(NamedModels, AreWithEveryMajorityOfDisksWhateverTheFaults) {
  // As a node does: it keeps those that its batches name, and the latest upload, and fetches them late.
  std::string upload;
  const auto look_after = [&](NodeId id) {
    Node& node = nodes[id];
    if (!node.is_up() || !node.service->view(stream) || !world.chance(0.02)) return;
    Ids kept = view(id).named_models;
    std::erase_if(kept, [&](const std::string& model) {
      return std::ranges::none_of(
          nodes, [&](const Node& other) { return other.is_up() && other.named_models.contains(model); });
    });
    kept.insert(upload);
    node.named_models = kept;
  };
  for (int step = 0; step < 150; step++) {
    const NodeId victim = world.below(3);
    if (world.chance(0.5)) nodes[victim].crash();
    offer(upload = std::to_string(step));
    ASSERT_TRUE(world.run_until(60s, [&] {
      for (const NodeId id : {0, 1, 2}) look_after(id);
      return producer->writer.all_acknowledged();
    }));
    for (int earlier = 0; earlier <= step; earlier++) {
      const auto keeps = [&](const Node& node) {
        return node.named_models.contains(std::to_string(earlier));
      };
      ASSERT_GE(std::ranges::count_if(nodes, keeps), 2) << earlier << " at " << step;
    }
    nodes[victim].start();
  }
}

}  // namespace
}  // namespace seamgrid::roundlog::sim
