#include "control/locked_directory.h"

#include <fcntl.h>
#include <sys/file.h>

#include <thread>

#include "base/error.h"
#include "base/file_lock.h"
#include "base/log.h"
#include "control/free_ports.h"

namespace seamgrid {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

namespace {

Fd locked(Fd lock, const Path& directory) {
  const Time deadline = Clock::now() + kPredecessorTimeout;
  for (Locking locking{}; (locking = take_lock(lock, LOCK_EX | LOCK_NB, directory)) != Locking::kHeld;) {
    if (locking == Locking::kUnsupported) {
      throw Error("the file system of {} has no locks, so two nodes could spoil its data; use a local disk",
                  directory.string());
    }
    if (Clock::now() > deadline) throw Error("another node is using {}", directory.string());
    std::this_thread::sleep_for(20ms);
  }
  return lock;
}

}  // namespace

Fd lock_directory(const Path& directory) {
  return locked(open_file(directory, O_RDONLY | O_DIRECTORY), directory);
}

LockedDirectory::LockedDirectory(const Path& data_dir)
    : Directory(data_dir / "control"),
      lock_(lock_directory(data_dir)),
      file_lock_(locked(open_file(data_dir / "control" / "lock", O_RDWR | O_CREAT), data_dir)) {
  for (const char* part : {"control", "models"}) {  // Version 1 left them open to all.
    std::error_code absent;
    fs::permissions(data_dir / part, fs::perms::owner_all, absent);
  }
  if (exists(kForeignMark)) set_foreign_data_aside(data_dir);
}

Path LockedDirectory::path() const {
  return fs::read_symlink(fmt::format("/proc/self/fd/{}", lock_.get())) / "control";
}

// It may be interrupted, and then runs again.
void LockedDirectory::set_foreign_data_aside(const Path& node) const {
  const Path control = node / "control";
  const Path name = Path(text_of(read_file(control / kForeignMark))).filename();
  const Path aside = control / name;
  make_directories(aside / "control");
  if (fs::exists(node / "models")) {  // They stay too, since the folder may hold files that aren't ours.
    fs::copy(
        node / "models", aside / "models",
        fs::copy_options::create_hard_links | fs::copy_options::skip_existing | fs::copy_options::recursive);
  }
  for (const char* part : {"journal", "jobs", "control/etcd", "control/catalog"}) {
    if (fs::exists(node / part)) fs::rename(node / part, aside / part);
  }
  for (const Path& changed : {aside / "control", aside, node, control}) sync_directory(changed);
  fs::remove(control / kForeignMark);
  sync_directory(control);
  log_warning("this directory held the data of another cluster of the same name; that is now in {}",
              (path() / name).string());
}

}  // namespace seamgrid
