#include "base/file_lock.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "base/error.h"

namespace seamgrid {

Locking take_lock(const Fd& file, int how, const Path& path) {
  while (flock(file.get(), how) != 0) {
    if (errno == EWOULDBLOCK) return Locking::kBusy;
    // NFS gives EBADF for an exclusive lock on a file that is only read.
    if (errno == ENOLCK || errno == ENOSYS || errno == EOPNOTSUPP || errno == EBADF)
      return Locking::kUnsupported;
    if (errno != EINTR) throw_errno("can't lock " + path.string());
  }
  return Locking::kHeld;
}

Fd open_to_lock(const Path& path) {
  Fd file(open(path.c_str(), O_RDWR | O_CLOEXEC));
  return file.get() >= 0 ? std::move(file) : open_file(path, O_RDONLY);
}

bool is_at(const Fd& file, const Path& path) {
  struct stat held {};
  struct stat named {};
  return fstat(file.get(), &held) == 0 && stat(path.c_str(), &named) == 0 && held.st_ino == named.st_ino;
}

}  // namespace seamgrid
