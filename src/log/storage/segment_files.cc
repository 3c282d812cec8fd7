#include "log/storage/segment_files.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <cstring>
#include <thread>

#include "base/error.h"
#include "base/log.h"
#include "base/random.h"
#include "base/slow_remover.h"
#include "log/storage/copy_marks.h"

namespace seamgrid::roundlog {
namespace {

constexpr auto kShortageRetry = std::chrono::milliseconds(100);
constexpr auto kRemovalRetry = std::chrono::milliseconds(5);
/// Removed segments are kept for reuse: freeing a file can stall the whole disk for tens of milliseconds.
constexpr int kSpareFiles = 2;
/// A sync is much cheaper when the file's size doesn't change.
constexpr size_t kReserveAhead = size_t{4} << 20;
/// Before a segment is freed, all that waits for the disk joins the current one, and what is still wanted may
/// fill another. These files keep room for the two.
constexpr int kReserveFiles = 2;
constexpr off_t kReserveFileBytes = off_t{64} << 20;
/// While the disk has this much free, the first of them is made twice as large.
constexpr uintmax_t kRoomForDoubling = uintmax_t{256} << 20;
/// A shorter journal has nothing to free.
constexpr off_t kBytesForReserve = off_t{128} << 20;

bool is_full(int error) { return error == ENOSPC || error == EDQUOT; }

void report_full(const Path& path) { log_error("the disk of {} is full; waiting for room", path.string()); }

void sync_data(const Fd& file, const Path& path) {
  if (fdatasync(file.get()) != 0) throw_errno("can't sync " + path.string());
}

struct stat status_of(const Fd& file, const Path& path) {
  struct stat status {};
  if (fstat(file.get(), &status) != 0) throw_errno("can't examine " + path.string());
  return status;
}

/// It asks for no times. Once they are read, Linux stamps the next write finely, and so logs the inode again.
bool is_removed(const Fd& file, const Path& path) {
  struct statx status {};
  if (statx(file.get(), "", AT_EMPTY_PATH, STATX_NLINK, &status) != 0)
    throw_errno("can't examine " + path.string());
  return status.stx_nlink == 0;
}

Blob read_start(const Fd& file, const Path& path, size_t size) {
  int error = 0;
  Blob bytes = read_at(file, {.size = static_cast<uint32_t>(size)}, error);
  if (error != 0) throw Error("can't read {} to write it again: {}", path.string(), std::strerror(error));
  return bytes;
}

/// Where a link leads, whether or not anything is there.
Path behind_links(Path path) {
  constexpr int kMostLinks = 40;
  std::error_code is_no_link;
  for (int link = 0; link < kMostLinks; ++link) {
    const Path target = std::filesystem::read_symlink(path, is_no_link);
    if (is_no_link) break;
    path = path.parent_path() / target;
  }
  return path;
}

class Removed : public Error {
 public:
  using Error::Error;
};

}  // namespace

Blob read_at(const Fd& file, const Location& location, int& error) {
  Bytes bytes(location.size);
  size_t size = 0;
  while (size < bytes.size()) {
    const ssize_t count = pread(file.get(), &bytes[size], bytes.size() - size, location.offset + size);
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) error = errno;
    if (count <= 0) break;
    size += count;
  }
  bytes.resize(size);
  return Blob(std::move(bytes));
}

/// Waits out a lack of room or of descriptors, which loses nothing. `call` is a system call.
template <class Call>
auto SegmentFiles::persist(const Path& path, Call call) const {
  for (bool warned = false;;) {
    const auto result = call();
    if (result >= 0) return result;
    if (errno == EINTR) continue;
    if (errno == ENOENT && !closing_) throw Removed("can't write {}: it has been removed", path.string());
    const bool lacks_room = is_full(errno);
    if ((!lacks_room && errno != EMFILE && errno != ENFILE) || closing_)
      throw_errno("can't write " + path.string());
    if (lacks_room && give_up_room()) continue;
    if (!std::exchange(warned, true)) {
      lacks_room ? report_full(path)
                 : log_error("no file descriptor is left for {}; waiting for one", path.string());
    }
    std::this_thread::sleep_for(kShortageRetry);
  }
}

/// The descriptors hold all that matters, so `step` can start again if something removes the files under it.
template <class Step>
void SegmentFiles::despite_removals(Step step) const {
  for (bool is_first = true;; is_first = false) {
    try {
      if (!is_first) sync_names(directory_ / "..");
      return step();
    } catch (const Removed&) {
      std::this_thread::sleep_for(kRemovalRetry);
    }
    const Path target = behind_links(directory_);
    persist(target, [&] { return mkdir(target.c_str(), 0700) == 0 || errno == EEXIST ? 0 : -1; });
  }
}

SegmentFiles::SegmentFiles(Path directory, const std::atomic<bool>& closing)
    : directory_(std::move(directory)), aside_(directory_ / ("aside-" + random_name())), closing_(closing) {
  std::error_code error;
  std::filesystem::create_directories(directory_, error);
  for (const auto& file : std::filesystem::directory_iterator(directory_, error)) {
    const std::string name = file.path().filename();
    uint64_t number = 0;
    std::from_chars(name.data(), name.data() + name.size(), number);
    if (file.path() != path_of(number)) continue;
    open_for_reading(number);
    // A killed process leaves unsynced frames that can be read now, but wouldn't survive a power loss.
    sync_data(*find(number), file.path());
    // After a failed sync, Linux keeps the pages as if they were written. Replay must see only the disk.
    posix_fadvise(find(number)->get(), 0, 0, POSIX_FADV_DONTNEED);
  }
  if (error) throw Error("can't use {} for the journal: {}", directory_.string(), error.message());
  sync_directory(directory_);
  sync_directory(directory_ / "..");
}

Path SegmentFiles::path_of(uint64_t segment) const {
  return directory_ / fmt::format("{:020}.segment", segment);
}

Path SegmentFiles::path_of_aside(uint64_t name) const {
  return directory_ / fmt::format("aside-{:016x}", name);
}

Path SegmentFiles::path_of_spare(int spare) const { return directory_ / fmt::format("{}.spare", spare); }

Path SegmentFiles::path_of_reserve(int part) const { return directory_ / fmt::format("reserve-{}", part); }

bool SegmentFiles::give_up_room() const {
  bool gave = false;
  for (int spare = 0; spare < kSpareFiles; ++spare) gave |= unlink(path_of_spare(spare).c_str()) == 0;
  for (int part = 0; part < kReserveFiles && !gave && is_freeing_; ++part) {
    gave = unlink(path_of_reserve(part).c_str()) == 0;
    lacks_reserve_ |= gave;
  }
  return gave;
}

/// Until the reserve is whole, only a journal that is about to shrink may write.
void SegmentFiles::fill_reserve() {
  off_t bytes = 0;
  for (const uint64_t segment : numbers()) {
    if (const auto file = find(segment)) bytes += status_of(*file, path_of(segment)).st_size;
  }
  lacks_reserve_ = bytes >= kBytesForReserve;
  if (!lacks_reserve_) return;
  despite_removals([&] {
    for (int part = 0; part < kReserveFiles; ++part) {
      const Path path = path_of_reserve(part);
      bool is_skipped = false;
      const Fd file = open_or_wait(path, O_WRONLY | O_CREAT);
      persist(path, [&] {
        if (fallocate(file.get(), 0, 0, kReserveFileBytes) == 0 || !is_full(errno)) return 0;
        is_skipped = is_freeing_;
        return is_skipped ? 0 : -1;
      });
      if (is_skipped) return;
    }
    lacks_reserve_ = false;
    if (std::error_code unknown; std::filesystem::space(directory_, unknown).available >= kRoomForDoubling)
      fallocate(open_or_wait(path_of_reserve(0), O_WRONLY).get(), 0, 0, 2 * kReserveFileBytes);
  });
}

std::vector<uint64_t> SegmentFiles::numbers() const {
  const std::scoped_lock lock(mutex_);
  std::vector<uint64_t> numbers;
  numbers.reserve(files_.size());
  for (const auto& [number, file] : files_) numbers.push_back(number);
  return numbers;
}

std::shared_ptr<const Fd> SegmentFiles::find(uint64_t segment) const {
  const std::scoped_lock lock(mutex_);
  const auto found = files_.find(segment);
  return found == files_.end() ? nullptr : found->second;
}

/// File by file, since the directory may be a disk of its own.
void SegmentFiles::set_aside() {
  const Path aside = directory_ / ("aside-" + random_name());
  make_directories(aside);
  for (const uint64_t segment : numbers()) {
    const Path path = path_of(segment);
    if (rename(path.c_str(), (aside / path.filename()).c_str()) != 0)
      throw_errno("can't move " + path.string());
    release(segment);
  }
  sync_directory(aside);
  sync_directory(directory_);
  log_warning("the journal isn't this cluster's; it is now in {}, and this node starts a new one",
              aside.string());
}

void SegmentFiles::link_aside(const std::vector<uint64_t>& segments, std::optional<uint64_t> name) const {
  const Path aside = name ? path_of_aside(*name) : aside_;
  try {
    make_directories(aside);
    for (const uint64_t segment : segments) {
      const Path path = path_of(segment);
      if (link(path.c_str(), (aside / path.filename()).c_str()) != 0 && errno != EEXIST)
        throw_errno("can't link " + path.string());
      if (const auto file = find(segment)) own_change(*file);
    }
    sync_directory(aside);
    log_warning("the journal as it was stays in {}, which you may delete", aside.string());
  } catch (const std::exception& error) {
    log_error("can't keep a copy of the journal: {}", error.what());
  }
}

void SegmentFiles::unlink_aside(uint64_t name) const {
  const Path aside = path_of_aside(name);
  std::error_code error;
  std::filesystem::remove_all(aside, error);
  if (error) log_warning("can't remove {}: {}", aside.string(), error.message());
  for (const uint64_t segment : numbers()) {
    if (const auto file = find(segment)) own_change(*file);
  }
}

std::shared_ptr<const Fd> SegmentFiles::release(uint64_t segment) {
  const std::scoped_lock lock(mutex_);
  auto file = files_.extract(segment);
  return file ? std::move(file.mapped()) : nullptr;
}

void SegmentFiles::recycle(uint64_t segment) const {
  const Path path = path_of(segment);
  std::error_code gone;
  const bool is_shared = std::filesystem::hard_link_count(path, gone) != 1;  // Reuse would spoil the copy.
  for (int spare = 0; spare < kSpareFiles && !is_shared; ++spare) {
    if (renameat2(AT_FDCWD, path.c_str(), AT_FDCWD, path_of_spare(spare).c_str(), RENAME_NOREPLACE) == 0)
      return;
  }
  remove_slowly(path);
}

Fd SegmentFiles::open_or_wait(const Path& path, int flags) const {
  return Fd(persist(path, [&] { return open(path.c_str(), flags | O_CLOEXEC, 0600); }));
}

void SegmentFiles::sync_names(const Path& directory) const {
  if (fsync(open_or_wait(directory, O_RDONLY).get()) != 0) throw_errno("can't sync " + directory.string());
}

void SegmentFiles::open_for_reading(uint64_t segment) {
  auto file = std::make_shared<const Fd>(open_or_wait(path_of(segment), O_RDONLY));
  // Reading ahead could cache blocks that a direct write is about to fill.
  posix_fadvise(file->get(), 0, 0, POSIX_FADV_RANDOM);
  const std::scoped_lock lock(mutex_);
  files_[segment].swap(file);
}

void SegmentFiles::open_for_writing(uint64_t segment, int flags) {
  const Path path = path_of(segment);
  current_segment_ = segment;
  current_ = open_or_wait(path, O_WRONLY | flags);
  reserved_ = status_of(current_, path).st_size;
  fcntl(current_.get(), F_SETFL, O_DIRECT);  // This and `fallocate` only save time, so they may fail.
}

void SegmentFiles::write_at(const Fd& file, const Path& path, size_t offset, ByteView bytes) {
  for (size_t done = 0; done < bytes.size(); done += kStagingBytes) {
    const size_t size = std::min(bytes.size() - done, kStagingBytes);
    std::memcpy(staging_.get(), &bytes[done], size);
    write_staged(file, path, offset + done, size);
  }
}

void SegmentFiles::write_staged(const Fd& file, const Path& path, size_t offset, size_t size) {
  for (size_t done = 0; done < size;)
    done +=
        persist(path, [&] { return pwrite(file.get(), staging_.get() + done, size - done, offset + done); });
}

bool SegmentFiles::write(const Location& location, const Fill& fill, StallLog& stalls) {
  if (location.offset == 0) current_path_ = path_of(location.segment);
  const Path& path = current_path_;
  if (location.offset == 0 || lacks_reserve_) fill_reserve();
  if (location.offset == 0) {
    put_back_removed();
    for (int spare = 0; spare < kSpareFiles; ++spare) {
      if (rename(path_of_spare(spare).c_str(), path.c_str()) == 0) break;
    }
    despite_removals([&] {
      open_for_writing(location.segment, O_CREAT);
      open_for_reading(location.segment);
      own_change(current_);  // A write does that too, but its sync doesn't save the times.
      sync_names(directory_);
    });
    stalls.step("a new segment");
  }
  if (size_t{location.offset} + location.size > reserved_) {
    const auto allocate = [&](size_t size) {
      const bool fits =
          fallocate(current_.get(), 0, location.offset, static_cast<off_t>(size)) == 0 || !is_full(errno);
      if (fits) reserved_ = location.offset + size;
      return fits;
    };
    for (bool warned = false;
         !allocate(kReserveAhead + location.size) && !allocate(location.size) && !closing_;) {
      if (is_freeing_ && move_into_reserve(location)) break;
      if (give_up_room()) continue;
      if (!std::exchange(warned, true)) report_full(path);
      std::this_thread::sleep_for(kShortageRetry);
    }
    stalls.step("allocating");
  }
  if (location.size <= kStagingBytes) {
    fill({staging_.get(), location.size});
    stalls.step("laying out");
    write_staged(current_, path, location.offset, location.size);
  } else {
    Bytes bytes(location.size);
    fill(bytes);
    write_at(current_, path, location.offset, bytes);
  }
  stalls.step("writing");
  sync_data(current_, path);
  stalls.step("syncing");
  const bool was_removed = is_removed(current_, path);
  if (was_removed) put_back_removed();
  return was_removed;
}

void SegmentFiles::put_back_removed() {
  for (const uint64_t segment : numbers()) {
    if (access(path_of(segment).c_str(), F_OK) == 0 || errno != ENOENT) continue;
    if (const auto removed = find(segment)) put_back(segment, *removed);  // Unless it was just released.
  }
}

void SegmentFiles::put_back(uint64_t segment, const Fd& removed) {
  const Path path = path_of(segment);
  log_warning("something removed {}, which this node needs; writing it again", path.string());
  const Blob bytes = read_start(removed, path, status_of(removed, path).st_size);
  despite_removals([&] { replace(segment, bytes, directory_ / "partial", O_CREAT | O_TRUNC); });
}

/// Room that it gave back might go to another program, so the segment goes to the room instead.
bool SegmentFiles::move_into_reserve(const Location& next) {
  std::vector<Path> rooms;
  rooms.reserve(kSpareFiles + kReserveFiles);
  for (int spare = 0; spare < kSpareFiles; ++spare) rooms.push_back(path_of_spare(spare));
  for (int part = 0; part < kReserveFiles; ++part) rooms.push_back(path_of_reserve(part));
  const auto room = std::ranges::find_if(rooms, [&](const Path& path) {
    std::error_code is_missing;
    return std::filesystem::file_size(path, is_missing) >= size_t{next.offset} + next.size && !is_missing;
  });
  if (room == rooms.end()) return false;
  lacks_reserve_ = true;
  const Blob bytes = read_start(*find(next.segment), current_path_, next.offset);
  despite_removals([&] { replace(next.segment, bytes, *room, O_CREAT); });
  return true;
}

void SegmentFiles::replace(uint64_t segment, const Blob& bytes, const Path& draft, int flags) {
  const Path path = path_of(segment);
  const Fd copy = open_or_wait(draft, O_WRONLY | flags);
  write_at(copy, draft, 0, bytes.view());
  sync_data(copy, draft);
  persist(path, [&] { return rename(draft.c_str(), path.c_str()); });
  own_change(copy);
  sync_names(directory_);
  if (segment == current_segment_) open_for_writing(segment, 0);
  open_for_reading(segment);
}

}  // namespace seamgrid::roundlog
