#include "base/file.h"

#include <gmock/gmock.h>

#include "base/error.h"

namespace seamgrid {
namespace {

TEST(File, ReplacesReadsAndMaps) {
  const TemporaryDirectory directory;
  const Path path = directory.path() / "file";
  for (const size_t size : {200'000, 65'536, 0, 1}) {
    const Bytes bytes(size, size % 251);
    replace_file(path, bytes);
    EXPECT_TRUE(read_file(path) == bytes);
    EXPECT_TRUE(map_file(path) == Blob(bytes));
  }
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(directory.path()), {}), 1);
}

TEST(File, ErrorsNameThePath) {
  const TemporaryDirectory directory;
  EXPECT_THAT([&] { read_file(directory.path() / "absent"); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("absent: No such file")));
}

TEST(File, StopsReadingAtTheLimit) {
  EXPECT_THROW(read_file("/dev/zero", 1 << 20), Error);
  const TemporaryDirectory top;
  replace_file(top.path() / "file", Bytes(1 << 17));
  EXPECT_EQ(read_file(top.path() / "file", 1 << 17).size(), 1 << 17);
  EXPECT_THROW(read_file(top.path() / "file", (1 << 17) - 1), Error);
}

TEST(File, MakesMissingDirectories) {
  const TemporaryDirectory top;
  for (int turn = 0; turn < 2; turn++) make_directories(top.path() / "a/../b/c/");
  EXPECT_TRUE(std::filesystem::is_directory(top.path() / "b/c"));
  replace_file(top.path() / "file", {});
  EXPECT_ANY_THROW(make_directories(top.path() / "file/below"));
}

}  // namespace
}  // namespace seamgrid
