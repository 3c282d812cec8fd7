#include <gtest/gtest.h>

#include <thread>

#include "client/live_cluster.testing.h"
#include "model/compile.h"
#include "rounds/codec.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

void run_example(const std::string& dem_text, const RoundLists& defects, const Bytes& my_tally){
#include "manual_example.inc"
}

TEST(Manual, TheExampleSavesItsRoundsAndItsTally) {
  const LiveCluster cluster;
  const TemporaryDirectory directory;
  std::filesystem::create_directory_symlink(cluster.file().parent_path(), directory.path() / "cluster");
  RoundLists defects;
  for (uint32_t round = 0; round < 100; round++) defects.add_round(std::vector<uint32_t>(round % 2));

  const Path before = std::filesystem::current_path();
  std::filesystem::current_path(directory.path());
  EXPECT_NO_THROW(run_example("error(0.1) D0 L0", defects, {42}));
  std::filesystem::current_path(before);

  const Cursor saved = Client(cluster.file()).open_consumer({.name = "run-1"})->saved();
  EXPECT_EQ(saved.position, (Position{100, 100, 0}));
  EXPECT_EQ(saved.state, Bytes{42});
}

}  // namespace
}  // namespace seamgrid
