#include "base/slow_remover.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <unistd.h>

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

TEST(SlowRemover, FreesAFileInStepsAndSparesOneThatHasAnotherName) {
  const TemporaryDirectory directory;
  const Path linked = directory.path() / "linked";
  const Path backup = directory.path() / "backup";
  const Path lone = directory.path() / "lone";
  for (const Path& path : {linked, lone}) replace_file(path, Bytes(1000, 1));
  std::filesystem::create_hard_link(linked, backup);
  const Fd seen = open_file(lone, O_RDONLY);
  const auto size = [&] { return lseek(seen.get(), 0, SEEK_END); };
  {
    SlowRemover remover({.step_bytes = 100, .rest = 1h, .least_room = 0});
    for (const Path& path : {linked, lone}) {
      remover.remove(path);
      EXPECT_FALSE(std::filesystem::exists(path));
    }
    for (const Time deadline = Clock::now() + 1min; size() == 1000 && Clock::now() < deadline;)
      std::this_thread::sleep_for(1ms);
  }
  EXPECT_EQ(size(), 900);
  EXPECT_EQ(read_file(backup), Bytes(1000, 1));
}

}  // namespace
}  // namespace seamgrid
