#include "log/storage/birth_mark.h"

#include <gtest/gtest.h>

#include <thread>

namespace seamgrid::roundlog {
namespace {

TEST(BirthMark, TellsCopiesFromMovesAndDamage) {
  const TemporaryDirectory directory;
  const Path mark = directory.path() / "mark", copy = directory.path() / "copy";
  const auto let_the_clock_tick = [] { std::this_thread::sleep_for(std::chrono::milliseconds(30)); };
  EXPECT_FALSE(original_of_birth_mark(mark));
  write_birth_mark(copy);
  let_the_clock_tick();
  std::filesystem::rename(copy, mark);
  EXPECT_FALSE(original_of_birth_mark(mark));
  if (file_size(mark) == 1) GTEST_SKIP() << "this file system keeps no times of birth";

  copy_file(mark, copy);
  EXPECT_TRUE(original_of_birth_mark(copy));
  write_birth_mark(mark);
  EXPECT_FALSE(original_of_birth_mark(mark));
  copy_file(copy, mark, std::filesystem::copy_options::overwrite_existing);
  EXPECT_TRUE(original_of_birth_mark(mark));
  resize_file(mark, 0);
  EXPECT_FALSE(original_of_birth_mark(mark));
}

}  // namespace
}  // namespace seamgrid::roundlog
