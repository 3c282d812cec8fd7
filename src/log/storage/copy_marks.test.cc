#include "log/storage/copy_marks.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <thread>

namespace seamgrid::roundlog {
namespace {

class CopyMarks : public testing::Test {
 protected:
  void start_node() {
    run("rm -rf ./* && mkdir data");
    marked = write_mark(directory.path() / "data/mark", marked);
    write_frame();
  }
  void write_frame() const { run("echo frame >> data/segment"); }
  void run(const std::string& command) const {
    std::this_thread::sleep_for(std::chrono::milliseconds(15));  // A tick of the files' clock.
    ASSERT_EQ(std::system(fmt::format("cd '{}' && {}", directory.path().string(), command).c_str()), 0);
  }
  Provenance found() const { return read_provenance(directory.path() / "data/mark", segment); }

  const TemporaryDirectory directory;
  const Path segment = directory.path() / "data/segment";
  uint64_t marked = 0;
};

TEST_F(CopyMarks, ShowEveryWayOfPuttingACopyBack) {
  for (const char* const backup : {"cp -a data copy", "cp -r data copy"}) {
    for (const char* const restore :
         {"cp -aT copy data", "cp -rT copy data", "rm -r data && mv copy data",
          "rm -r data && cp -r copy data", "tar -cC copy . | tar -xC data", "cp -a copy/segment data"}) {
      start_node();
      run(backup);
      write_frame();
      EXPECT_FALSE(found().copied);
      run(restore);
      EXPECT_TRUE(found().copied) << backup << "; " << restore;
      EXPECT_EQ(found().mark, marked);
    }
  }
}

TEST_F(CopyMarks, ShowACopyOfFilesThatWereNeverMarked) {
  start_node();
  run(": > data/mark");
  EXPECT_FALSE(found().copied);
  run("rm data/mark");
  write_frame();
  EXPECT_FALSE(found().copied);
  run("mv data copy && cp -a copy data");
  EXPECT_TRUE(found().copied);
}

TEST_F(CopyMarks, ShowThatALaterRunsFilesWereRemoved) {
  start_node();
  run("sleep 3 && rm data/mark");
  EXPECT_TRUE(found().copied);
}

TEST_F(CopyMarks, ShowABackupOfWhichOnlyTheMarkHadToBePutBack) {
  for (const char* const restore : {"cp -a copy/mark data", "cp -a --remove-destination copy/mark data"}) {
    start_node();
    run("cp -a data copy && sleep 2");
    write_mark(directory.path() / "data/mark", marked);
    EXPECT_FALSE(found().copied);
    run(restore);
    EXPECT_TRUE(found().copied) << restore;
  }
}

TEST_F(CopyMarks, AreNotSureOfFilesThatWereOnlyTouched) {
  for (const char* const change : {"chmod -R u+r data", "touch data/*"}) {
    start_node();
    run(change);
    EXPECT_TRUE(found().copied) << change;
  }
}

TEST_F(CopyMarks, TakeNeitherAMoveNorTheNodesOwnLinkForACopy) {
  start_node();
  run("mv data moved && mv moved data");
  EXPECT_FALSE(found().copied);
  run("ln data/segment aside");
  own_change(open_file(segment, O_RDONLY));
  EXPECT_FALSE(found().copied);
}

}  // namespace
}  // namespace seamgrid::roundlog
