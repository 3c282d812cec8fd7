#include "log/storage/witness.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "base/error.h"
#include "base/hash.h"
#include "base/log.h"

namespace seamgrid::roundlog {
namespace {

namespace fs = std::filesystem;

/// systemd empties a user's shared memory when that user logs out, though a node may still run.
constexpr Duration kCheckInterval = std::chrono::seconds(1);

/// Anyone may create a name in shared memory, so the folder must prove to be this user's own.
Fd open_own_folder(const Path& folder) {
  mkdir(folder.c_str(), 0700);
  Fd opened = open_file(folder, O_RDONLY | O_DIRECTORY | O_NOFOLLOW);
  struct stat status {};
  if (fstat(opened.get(), &status) != 0 || status.st_uid != geteuid() || (status.st_mode & 077) != 0)
    throw Error("{} isn't this user's alone", folder.string());
  return opened;
}

/// Other nodes may be at it too.
void remove_surplus(const Path& folder) {
  std::vector<std::pair<fs::file_time_type, Path>> files;
  std::error_code gone;
  for (const auto& file : fs::directory_iterator(folder, gone))
    files.emplace_back(file.last_write_time(gone), file.path());
  std::ranges::sort(files, std::greater());
  for (size_t surplus = Witness::kMostKept; surplus < files.size(); ++surplus)
    fs::remove(files[surplus].second, gone);
}

bool is_in_place(const Fd& file) {
  struct stat status {};
  return fstat(file.get(), &status) == 0 && status.st_nlink != 0;
}

}  // namespace

Witness::Witness(const Path& data_dir, const Path& shared_memory)
    : folder_(shared_memory / fmt::format("seamgrid-witness-{}", geteuid())) {
  // A node that has left root may be unable to follow the real path, so the kernel is asked for it.
  const Fd directory = open_file(data_dir, O_PATH);
  data_dir_ = fs::read_symlink(fmt::format("/proc/self/fd/{}", directory.get()));
  if (!open_file_in_memory()) return;
  Milestone noted;
  if (pread(file_.get(), &noted, sizeof noted, 0) == sizeof noted && noted.frame != 0) found_ = noted;
  remove_surplus(folder_);
}

// The file has a `Milestone`, and then the path, for those who look at it.
bool Witness::open_file_in_memory() try {
  const std::string name = fmt::format("{:016x}", checksum(bytes_of(data_dir_)));
  file_ = Fd(openat(open_own_folder(folder_).get(), name.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (file_.get() < 0 || pwrite(file_.get(), data_dir_.data(), data_dir_.size(), sizeof(Milestone)) < 0)
    throw_errno("can't write " + (folder_ / name).string());
  return true;
} catch (const Error& error) {
  if (!std::exchange(has_warned_, true))
    log_warning("{}, so a rollback of this node's disk would look like a power loss", error.what());
  file_ = {};
  return false;
}

void Witness::note(const Milestone& reached) {
  if (const Time now = Clock::now(); now >= next_check_) {
    next_check_ = now + kCheckInterval;
    if (!is_in_place(file_)) open_file_in_memory();
  }
  // The file has its page already, so this can't lack room.
  if (file_.get() >= 0) std::ignore = pwrite(file_.get(), &reached, sizeof reached, 0);
}

}  // namespace seamgrid::roundlog
