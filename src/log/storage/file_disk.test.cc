#include <gtest/gtest.h>
#include <sys/resource.h>

#include <algorithm>
#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>
#include <asio/post.hpp>
#include <optional>

#include "base/error.h"
#include "log/disk.h"

namespace seamgrid::roundlog {
namespace {

class FileDiskTest : public testing::Test {
 protected:
  void reopen() {
    disk.reset();
    disk = open_file_disk(path, [this](std::function<void()> done) { asio::post(io, std::move(done)); });
  }
  std::string write(uint64_t segment, uint32_t offset, const Blob& bytes) {
    std::optional<std::string> result;
    disk->write(
        {segment, offset, static_cast<uint32_t>(bytes.size())},
        [&](std::span<uint8_t> out) { std::ranges::copy(bytes.view(), out.begin()); },
        [&](std::string error) { result = std::move(error); });
    while (!result) io.run_one();
    return *result;
  }

  asio::io_context io;
  asio::executor_work_guard<asio::io_context::executor_type> work{io.get_executor()};
  TemporaryDirectory directory;
  Path path = directory.path() / "journal";
  std::unique_ptr<Disk> disk;
  const Blob small{Bytes(kDiskBlock, 1)};
  const Blob large{Bytes(9 << 20, 2)};
};

TEST_F(FileDiskTest, KeepsSegmentsAcrossRuns) {
  reopen();
  EXPECT_EQ(write(3, 0, small), "");
  EXPECT_EQ(write(3, kDiskBlock, large), "");
  EXPECT_EQ(write(12, 0, small), "");
  replace_file(path / "notes.txt", {});
  reopen();
  EXPECT_EQ(disk->segments(), (std::vector<uint64_t>{3, 12}));
  const Blob whole = disk->read_now({3, 0, UINT32_MAX});
  EXPECT_EQ(whole.slice(0, kDiskBlock), small);
  EXPECT_EQ(whole.slice(kDiskBlock, large.size()), large);
}

TEST_F(FileDiskTest, WritesMoreThanItsOwnBufferHolds) {
  reopen();
  Bytes bytes;
  while (bytes.size() <= size_t{32} << 20)
    bytes.insert(bytes.end(), large.view().begin(), large.view().end());
  const Blob huge(std::move(bytes));
  ASSERT_EQ(write(1, 0, huge), "");
  EXPECT_TRUE(disk->read_now({1, 0, static_cast<uint32_t>(huge.size())}) == huge);
}

TEST_F(FileDiskTest, ReadsPiecesAndReusesRemovedFiles) {
  reopen();
  ASSERT_EQ(write(1, 0, small), "");
  std::vector<Blob> got;
  disk->read({{1, 7, 10}, {1, 0, 0}, {5, 0, 10}}, ReadFrom::kMedium,
             [&](std::vector<Blob> payloads) { got = std::move(payloads); });
  while (got.empty()) io.run_one();
  EXPECT_EQ(got, (std::vector<Blob>{small.slice(7, 10), {}, {}}));
  for (const uint64_t segment : {2, 3, 4}) ASSERT_EQ(write(segment, 0, small), "");
  for (const uint64_t segment : {1, 2, 3, 4}) disk->remove(segment);
  reopen();
  EXPECT_TRUE(disk->segments().empty());
  ASSERT_EQ(write(5, 0, large), "");
  EXPECT_EQ(disk->read_now({5, 0, static_cast<uint32_t>(large.size())}), large);
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(path), {}), 2);
}

TEST_F(FileDiskTest, AKeptCopyOutlivesTheReuseOfItsSegments) {
  reopen();
  ASSERT_EQ(write(1, 0, small), "");
  disk->keep_copy(std::nullopt);
  disk->remove(1);
  reopen();
  ASSERT_EQ(write(2, 0, large), "");
  EXPECT_EQ(disk->segments(), std::vector<uint64_t>{2});
  const std::filesystem::directory_iterator files(path);
  const auto aside = std::ranges::find_if(files, [](const auto& file) { return file.is_directory(); });
  ASSERT_NE(aside, end(files));
  path = aside->path();
  reopen();
  EXPECT_EQ(disk->read_now({1, 0, kDiskBlock}), small);
}

TEST_F(FileDiskTest, ALaterRunDropsOnlyTheCopyThatItNames) {
  const auto copies = [&] {
    return std::ranges::count_if(std::filesystem::directory_iterator(path),
                                 [](const auto& file) { return file.is_directory(); });
  };
  reopen();
  ASSERT_EQ(write(1, 0, small), "");
  disk->keep_copy(std::nullopt);
  disk->keep_copy(7);
  reopen();
  EXPECT_EQ(copies(), 2);
  disk->drop_copy(7);
  reopen();
  EXPECT_EQ(copies(), 1);
  EXPECT_EQ(disk->read_now({1, 0, kDiskBlock}), small);
}

TEST_F(FileDiskTest, ReadsWithNoDescriptorToSpare) {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  // UBSan opens a pipe when it first meets a type, so another disk shows it the types beforehand.
  for (const rlimit allowed : {limit, rlimit{0, limit.rlim_max}}) {
    disk.reset();
    std::filesystem::remove_all(path);
    make_directories(path);
    reopen();
    ASSERT_EQ(write(1, 0, small), "");
    setrlimit(RLIMIT_NOFILE, &allowed);
    std::vector<Blob> got;
    disk->read({{1, 7, 10}}, ReadFrom::kAnywhere,
               [&](std::vector<Blob> payloads) { got = std::move(payloads); });
    while (got.empty()) io.run_one();
    setrlimit(RLIMIT_NOFILE, &limit);
    EXPECT_EQ(got, std::vector{small.slice(7, 10)});
  }
}

TEST_F(FileDiskTest, PutsBackItsMarkSoAsNotToPassForACopy) {
  reopen();
  uint64_t marked = 0;
  disk->mark_as_original(0, [&](uint64_t mark) { marked = mark; });
  while (marked == 0) io.run_one();
  ASSERT_EQ(write(1, 0, small), "");
  std::filesystem::remove_all(path);
  ASSERT_EQ(write(1, kDiskBlock, small), "");
  reopen();
  EXPECT_GE(disk->provenance(1).mark, marked);
  EXPECT_FALSE(disk->provenance(1).copied);
}

TEST_F(FileDiskTest, PutsBackFilesThatSomethingRemoved) {
  reopen();
  ASSERT_EQ(write(1, 0, large), "");
  ASSERT_EQ(write(2, 0, small), "");
  std::filesystem::remove_all(path);
  ASSERT_EQ(write(2, kDiskBlock, small), "");
  ASSERT_EQ(write(2, 2 * kDiskBlock, small), "");
  reopen();
  EXPECT_EQ(disk->read_now({1, 0, static_cast<uint32_t>(large.size())}), large);
  EXPECT_EQ(disk->read_now({2, 0, 3 * kDiskBlock}), Blob(Bytes(3 * kDiskBlock, 1)));
}

TEST_F(FileDiskTest, PutsBackAFolderThatWasRemovedBehindItsLink) {
  const TemporaryDirectory other_disk;
  const Path target = other_disk.path() / "journal";
  make_directories(target);
  path = other_disk.path() / "link";
  std::filesystem::create_directory_symlink("journal", path);
  reopen();
  ASSERT_EQ(write(1, 0, small), "");
  std::filesystem::remove_all(target);
  ASSERT_EQ(write(1, kDiskBlock, small), "");
  reopen();
  EXPECT_EQ(disk->read_now({1, 0, kDiskBlock}), small);
  disk.reset();
}

TEST_F(FileDiskTest, SetsSegmentsAsideWithoutDeletingThem) {
  reopen();
  ASSERT_EQ(write(1, 0, small), "");
  reopen();
  disk->set_aside();
  reopen();
  EXPECT_TRUE(disk->segments().empty());
  path = std::filesystem::directory_iterator(path)->path();
  reopen();
  EXPECT_EQ(disk->read_now({1, 0, kDiskBlock}), small);
}

TEST_F(FileDiskTest, ReportsAWriteThatFails) {
  reopen();
  std::filesystem::remove(path);
  replace_file(path, {});
  EXPECT_NE(write(1, 0, small).find(path.string()), std::string::npos);
  EXPECT_THROW(reopen(), Error);
}

}  // namespace
}  // namespace seamgrid::roundlog
