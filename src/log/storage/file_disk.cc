#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <asio/post.hpp>
#include <asio/thread_pool.hpp>
#include <cstring>
#include <optional>
#include <thread>

#include "base/clock.h"
#include "base/error.h"
#include "base/log.h"
#include "base/thread_rank.h"
#include "log/storage/copy_marks.h"
#include "log/storage/segment_files.h"
#include "log/storage/witness.h"

namespace seamgrid::roundlog {
namespace {

using namespace std::chrono_literals;

constexpr int kReaderThreads = 2;
constexpr Duration kDirectoryCheckInterval = 1s;
/// A start waits this long for a read error to pass.
constexpr Duration kReadErrorTimeout = 5s;
constexpr Duration kReadRetryInterval = 100ms;
/// More are a disk that is away or dying, and that is better left as it is.
constexpr size_t kMostBadBlocks = 64;

class FileDisk final : public Disk {
 public:
  FileDisk(Path directory, Post post, bool has_copies)
      : post_(std::move(post)),
        has_copies_(has_copies),
        mark_(directory / "mark"),
        files_(std::move(directory), *closing_),
        witness_(mark_.parent_path().parent_path()) {
    asio::post(writer_, [this] {
      pthread_setname_np(pthread_self(), "seamgrid-disk");
      set_thread_rank(ThreadRank::kAnswers);
      stalls_.emplace();
    });
  }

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
      if (Clock::now() >= deadline || !bad_blocks_.empty())
        return read_around_bad_blocks(*file, {location.segment, location.offset, size});
      std::this_thread::sleep_for(kReadRetryInterval);
    }
  }

  std::vector<Location> bad_blocks() const override { return bad_blocks_; }

  Provenance provenance(uint64_t last_segment) const override {
    return read_provenance(mark_, files_.path_of(last_segment));
  }

  std::optional<Milestone> witnessed() const override { return witness_.found(); }

  void witness(const Milestone& reached) override { witness_.note(reached); }

  void mark_as_original(uint64_t after, const std::function<void(uint64_t)>& on_marked) override {
    asio::post(remover_, [this, after, on_marked] {
      try {
        marked_ = write_mark(mark_, after);
        // Version 1 left it open to all. Without a mark, this change would pass for a copy's.
        std::error_code not_ours;
        std::filesystem::permissions(mark_.parent_path(), std::filesystem::perms::owner_all, not_ours);
        finish(std::bind_front(on_marked, marked_.load()));
      } catch (const Error& error) {
        log_warning("{}", error.what());
      }
    });
  }

  void set_aside() override { files_.set_aside(); }

  void write(const Location& location, Fill fill, std::function<void(std::string)> done) override {
    asio::post(writer_, [this, location, fill = std::move(fill), done = std::move(done), due = Clock::now()] {
      stalls_->begin(due);
      std::string failure;
      try {
        const bool was_removed = files_.write(location, fill, *stalls_);
        if (const Time now = Clock::now(); was_removed || now >= next_directory_check_) {
          files_.put_back_removed();
          mend_mark();
          next_directory_check_ = now + kDirectoryCheckInterval;
        }
      } catch (const Error& error) {
        failure = error.what();
      }
      finish([done, failure] { done(failure); });
      stalls_->step("finishing");
      stalls_->end("a frame");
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
        log_error("can't read the journal: {}", std::strerror(error));
      finish([done, payloads = std::move(payloads)]() mutable { done(std::move(payloads)); });
    });
  }

  void keep_copy(std::optional<uint64_t> name) override {
    asio::post(remover_, [this, name, segments = files_.numbers()] { files_.link_aside(segments, name); });
  }

  void drop_copy(uint64_t name) override {
    asio::post(remover_, [this, name] { files_.unlink_aside(name); });
  }

  void set_freeing(bool is_freeing) override { files_.set_freeing(is_freeing); }

  void remove(uint64_t segment) override {
    asio::post(remover_, [this, segment, file = files_.release(segment)] { files_.recycle(segment); });
  }

 private:
  /// Without it, the next run would take the journal for a copy.
  void mend_mark() try {
    if (marked_ != 0 && !is_mark_sound(mark_)) marked_ = write_mark(mark_, marked_);
  } catch (const Error& error) {
    log_warning("{}", error.what());
  }

  Blob read_around_bad_blocks(const Fd& file, const Location& location) {
    Bytes bytes(location.size);
    const size_t known = bad_blocks_.size();
    for (uint32_t done = 0, size = 0; done < location.size; done += size) {
      const uint32_t offset = location.offset + done;
      const uint32_t into_block = offset % kDiskBlock;
      size = std::min<uint32_t>(location.size - done, kDiskBlock - into_block);
      const Location block{location.segment, offset - into_block, kDiskBlock};
      if (std::ranges::find(bad_blocks_, block) != bad_blocks_.end()) continue;
      int error = 0;
      const Blob part = read_at(file, {location.segment, offset, size}, error);
      std::copy_n(part.view().data(), part.size(), &bytes[done]);
      if (error == 0) continue;
      if (!has_copies_ || bad_blocks_.size() == kMostBadBlocks) {
        throw Error(
            "can't read {}: {}. Nothing was changed. Start the node again when the disk can be read, or with "
            "an empty data directory, which the other nodes will fill",
            files_.path_of(location.segment).string(), std::strerror(error));
      }
      bad_blocks_.push_back(block);
    }
    if (bad_blocks_.size() != known) {
      log_warning("{} blocks of {} can't be read, and count as damaged", bad_blocks_.size() - known,
                  files_.path_of(location.segment).string());
      files_.link_aside({location.segment});  // That also keeps the file from being used again.
    }
    return Blob(std::move(bytes));
  }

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
  const bool has_copies_;
  const Path mark_;
  std::atomic<uint64_t> marked_ = 0;
  std::vector<Location> bad_blocks_;
  const std::shared_ptr<std::atomic<bool>> closing_ = std::make_shared<std::atomic<bool>>(false);
  SegmentFiles files_;
  Witness witness_;
  std::atomic<int> last_read_error_ = 0;
  // Only for the writer's thread.
  Time next_directory_check_;
  std::optional<StallLog> stalls_;

  asio::thread_pool writer_{1};
  asio::thread_pool readers_{kReaderThreads};
  asio::thread_pool remover_{1};
};

}  // namespace

std::unique_ptr<Disk> open_file_disk(const Path& directory, Post post, bool has_copies) {
  return std::make_unique<FileDisk>(directory, std::move(post), has_copies);
}

}  // namespace seamgrid::roundlog
