#include "log/storage/birth_mark.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/pack.h"

namespace seamgrid::roundlog {
namespace {

Birth birth_of(const Path& path) {
  struct statx status {};
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_BTIME, &status) != 0)
    throw_errno("can't examine " + path.string());
  return (status.stx_mask & STATX_BTIME) != 0 ? Birth({status.stx_btime.tv_sec, status.stx_btime.tv_nsec})
                                              : std::nullopt;
}

}  // namespace

// It isn't synced, since one that a power loss leaves empty says nothing false.
Birth write_birth_mark(const Path& path) {
  const Path fresh = path.string() + ".new";
  unlink(fresh.c_str());
  const Fd file = open_file(fresh, O_WRONLY | O_CREAT | O_EXCL, 0600);
  const Birth birth = birth_of(fresh);
  write_all(file, pack(birth), fresh);
  if (rename(fresh.c_str(), path.c_str()) != 0) throw_errno("can't write " + path.string());
  return birth;
}

Birth original_of_birth_mark(const Path& path) {
  try {
    const auto noted = unpack<Birth>(read_file(path, 64));
    // A disk may keep a time less finely than memory did.
    return birth_of(path) > noted ? noted : std::nullopt;
  } catch (const Error&) {
    return std::nullopt;
  }
}

}  // namespace seamgrid::roundlog
