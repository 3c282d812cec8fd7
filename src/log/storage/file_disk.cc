#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <asio/post.hpp>
#include <asio/thread_pool.hpp>
#include <cstring>
#include <thread>

#include "base/clock.h"
#include "base/error.h"
#include "log/storage/segment_files.h"

namespace seamgrid::roundlog {
namespace {

using namespace std::chrono_literals;

constexpr int kReaderThreads = 2;
constexpr Duration kDirectoryCheckInterval = 1s;
/// A start waits this long for a read error to pass.
constexpr Duration kReadErrorTimeout = 5s;
constexpr Duration kReadRetryInterval = 100ms;

class FileDisk final : public Disk {
 public:
  FileDisk(Path directory, Post post) : post_(std::move(post)), files_(std::move(directory), *closing_) {}

  ~FileDisk() override {
    *closing_ = true;
    readers_.stop();
    readers_.join();
    writer_.join();
    remover_.join();
  }

  std::vector<uint64_t> segments() override { return files_.numbers(); }

  Blob read_now(const Location& location) override {
    const auto file = files_.find(location.segment);
    SG_CHECK(file);
    const off_t rest = std::max<off_t>(lseek(file->get(), 0, SEEK_END) - location.offset, 0);
    const auto size = static_cast<uint32_t>(std::min<off_t>(location.size, rest));
    for (const Time deadline = Clock::now() + kReadErrorTimeout;;) {
      int error = 0;
      Blob bytes = read_at(*file, {location.segment, location.offset, size}, error);
      if (error == 0) return bytes;
      if (Clock::now() >= deadline) {
        throw Error(
            "can't read {}: {}. Nothing was changed. Start the node again when the disk can be read, or with "
            "an empty data directory, which the other nodes will fill",
            files_.path_of(location.segment).string(), std::strerror(error));
      }
      std::this_thread::sleep_for(kReadRetryInterval);
    }
  }

  void set_aside() override { files_.set_aside(); }

  void write(const Location& location, Blob bytes, std::function<void(std::string)> done) override {
    asio::post(writer_, [this, location, bytes = std::move(bytes), done = std::move(done)] {
      std::string failure;
      try {
        files_.write(location, bytes.view());
        if (const Time now = Clock::now(); now >= next_directory_check_) {
          files_.put_back_removed();
          next_directory_check_ = now + kDirectoryCheckInterval;
        }
      } catch (const Error& error) {
        failure = error.what();
      }
      finish([done, failure] { done(failure); });
    });
  }

  void read(std::vector<Location> locations, ReadFrom source,
            std::function<void(std::vector<Blob>)> done) override {
    asio::post(readers_, [this, locations = std::move(locations), source, done = std::move(done)] {
      if (source == ReadFrom::kMedium) advise(locations, POSIX_FADV_DONTNEED);
      advise(locations, POSIX_FADV_WILLNEED);  // Starts them all, so that they overlap.
      std::vector<Blob> payloads;
      payloads.reserve(locations.size());
      int error = 0;
      for (const Location& location : locations) {
        const auto file = files_.find(location.segment);
        payloads.push_back(file ? read_at(*file, location, error) : Blob());
      }
      if (last_read_error_.exchange(error) != error && error != 0)
        spdlog::error("can't read the journal: {}", std::strerror(error));
      finish([done, payloads = std::move(payloads)]() mutable { done(std::move(payloads)); });
    });
  }

  void keep_copy() override {
    asio::post(remover_, [this, segments = files_.numbers()] { files_.link_aside(segments); });
  }

  void remove(uint64_t segment) override {
    asio::post(remover_, [this, segment, file = files_.release(segment)] { files_.recycle(segment); });
  }

 private:
  /// For the whole blocks that hold the locations.
  void advise(const std::vector<Location>& locations, int advice) const {
    for (const Location& location : locations) {
      const auto file = files_.find(location.segment);
      if (!file || location.size == 0) continue;
      const size_t first = location.offset / kDiskBlock;
      const size_t last = (size_t{location.offset} + location.size - 1) / kDiskBlock;
      posix_fadvise(file->get(), static_cast<off_t>(first * kDiskBlock),
                    static_cast<off_t>((last - first + 1) * kDiskBlock), advice);
    }
  }

  void finish(std::function<void()> callback) {
    post_([closing = closing_, callback = std::move(callback)] {
      if (!*closing) callback();
    });
  }

  const Post post_;
  const std::shared_ptr<std::atomic<bool>> closing_ = std::make_shared<std::atomic<bool>>(false);
  SegmentFiles files_;
  std::atomic<int> last_read_error_ = 0;
  // Only for the writer's thread.
  Time next_directory_check_;

  asio::thread_pool writer_{1};
  asio::thread_pool readers_{kReaderThreads};
  asio::thread_pool remover_{1};
};

}  // namespace

std::unique_ptr<Disk> open_file_disk(const Path& directory, Post post) {
  return std::make_unique<FileDisk>(directory, std::move(post));
}

}  // namespace seamgrid::roundlog
