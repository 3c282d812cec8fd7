#include "log/storage/witness.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <thread>

namespace seamgrid::roundlog {
namespace {

namespace fs = std::filesystem;

class WitnessTest : public testing::Test {
 protected:
  Path directory(const std::string& name) {
    fs::create_directories(disk.path() / name);
    return disk.path() / name;
  }
  void note(const Path& data_dir, uint64_t frame) { Witness(data_dir, memory.path()).note({7, frame}); }
  /// 0 if there is none.
  uint64_t found(const Path& data_dir) {
    return Witness(data_dir, memory.path()).found().value_or(Milestone{}).frame;
  }

  TemporaryDirectory disk;
  TemporaryDirectory memory;
  const Path folder = memory.path() / ("seamgrid-witness-" + std::to_string(geteuid()));
};

TEST_F(WitnessTest, OutlastsItsDirectoryUnderAnyName) {
  EXPECT_EQ(found(directory("a")), 0);
  note(directory("a"), 5);
  fs::remove(directory("a"));
  EXPECT_EQ(found(directory("b")), 0);
  fs::create_directory_symlink(directory("a"), disk.path() / "link");
  EXPECT_EQ(found(disk.path() / "link"), 5);
}

TEST_F(WitnessTest, KeepsOnlyTheLatestFiles) {
  note(directory("oldest"), 5);
  fs::last_write_time(*fs::directory_iterator(folder),
                      fs::file_time_type::clock::now() - std::chrono::hours(1));
  for (size_t other = 1; other < Witness::kMostKept; ++other)
    open_file(folder / std::to_string(other), O_CREAT);
  note(directory("latest"), 6);
  EXPECT_EQ(std::distance(fs::directory_iterator(folder), {}), Witness::kMostKept);
  EXPECT_EQ(found(directory("latest")), 6);
  EXPECT_EQ(found(directory("oldest")), 0);
}

TEST_F(WitnessTest, ComesBackIfItIsRemovedWhileItsNodeRuns) {
  Witness running(directory("a"), memory.path());
  running.note({7, 5});
  fs::remove_all(folder);
  for (; !fs::exists(folder); std::this_thread::sleep_for(std::chrono::milliseconds(10)))
    running.note({7, 6});
  EXPECT_EQ(found(directory("a")), 6);
}

TEST_F(WitnessTest, TrustsNoFolderThatOthersCanWrite) {
  note(directory("a"), 5);
  fs::permissions(folder, fs::perms::all);
  EXPECT_EQ(found(directory("a")), 0);
  note(directory("a"), 6);
  fs::permissions(folder, fs::perms::owner_all);
  EXPECT_EQ(found(directory("a")), 5);
}

}  // namespace
}  // namespace seamgrid::roundlog
