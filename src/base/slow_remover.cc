#include "base/slow_remover.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

namespace seamgrid {

std::error_code remove_slowly(const Path& path) {
  static auto& remover = *new SlowRemover(SlowRemover::Policy());  // Threads may use it at exit.
  return remover.remove(path);
}

std::error_code SlowRemover::remove(const Path& path) {
  constexpr size_t kMostFiles = 96;  // Each takes a descriptor.
  Fd file(open(path.c_str(), O_WRONLY | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK));
  std::error_code failure;
  std::filesystem::remove(path, failure);
  const std::lock_guard lock(mutex_);
  if (nameless_.size() < kMostFiles && size_to_shrink(file)) {
    nameless_.push_back(std::move(file));
    signal_.notify_one();
  }
  return failure;
}

void SlowRemover::run(const std::stop_token& stop) {
  for (std::unique_lock lock(mutex_); signal_.wait(lock, stop, [&] { return !nameless_.empty(); });
       lock.lock()) {
    const Fd file = std::move(nameless_.front());
    nameless_.pop_front();
    lock.unlock();
    for (std::optional<off_t> size; !stop.stop_requested() && (size = size_to_shrink(file));) {
      if (ftruncate(file.get(), *size - policy_.step_bytes) != 0) break;
      std::unique_lock resting(mutex_);
      signal_.wait_for(resting, stop, policy_.rest, [] { return false; });
    }
  }
}

std::optional<off_t> SlowRemover::size_to_shrink(const Fd& file) const {
  struct stat status {};
  struct statvfs disk {};
  const bool is_worth_it = fstat(file.get(), &status) == 0 && status.st_nlink == 0 &&
                           status.st_size > policy_.step_bytes && fstatvfs(file.get(), &disk) == 0 &&
                           disk.f_bavail * disk.f_frsize >= policy_.least_room;
  return is_worth_it ? std::optional(status.st_size) : std::nullopt;
}

}  // namespace seamgrid
