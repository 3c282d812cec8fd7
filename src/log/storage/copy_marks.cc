#include "log/storage/copy_marks.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/pack.h"

namespace seamgrid::roundlog {
namespace {

struct Contents {
  uint64_t seconds = 0;
  uint64_t inverted = 0;  ///< So that a damaged mark doesn't pass for an earlier one.
  SG_FIELDS(seconds, inverted)
};

struct stat status_of(const Path& path) {
  struct stat status {};
  if (stat(path.c_str(), &status) != 0) throw_errno("can't examine " + path.string());
  return status;
}

}  // namespace

uint64_t write_mark(const Path& path, uint64_t after) {
  constexpr time_t kLead = 3600;  // No copy is made at a time that has passed.
  const uint64_t seconds = std::max<uint64_t>(std::max(time(nullptr), kLead) - kLead, after + 1);
  const Path fresh = path.string() + ".new";
  const Fd file = open_file(fresh, O_WRONLY | O_CREAT | O_TRUNC, 0600);
  write_all(file, pack(Contents{seconds, ~seconds}), fresh);
  const timespec times[] = {{0, UTIME_OMIT}, {static_cast<time_t>(seconds), 0}};
  if (futimens(file.get(), times) != 0 || fsync(file.get()) != 0 || rename(fresh.c_str(), path.c_str()) != 0)
    throw_errno("can't write " + path.string());
  sync_directory(path.parent_path());
  return seconds;
}

Provenance read_provenance(const Path& mark, const Path& last_segment) {
  const struct stat segment = status_of(last_segment);
  const bool has_changed =
      segment.st_ctim.tv_sec != segment.st_mtim.tv_sec || segment.st_ctim.tv_nsec != segment.st_mtim.tv_nsec;
  try {
    const auto [seconds, inverted] = unpack<Contents>(read_file(mark, 64));
    if (seconds != ~inverted) return {.is_copy = has_changed};
    return {seconds, has_changed || std::cmp_not_equal(status_of(mark).st_mtim.tv_sec, seconds)};
  } catch (const Error&) {
    return {.is_copy = has_changed};
  }
}

// A failure costs only a wait, if the node stops before its next write.
void own_change(const Fd& segment) { futimens(segment.get(), nullptr); }

}  // namespace seamgrid::roundlog
