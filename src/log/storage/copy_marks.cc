#include "log/storage/copy_marks.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/pack.h"

namespace seamgrid::roundlog {
namespace {

using FileTime = std::pair<int64_t, uint32_t>;

struct Times {
  FileTime modified;
  FileTime changed;
  FileTime born;  ///< 0 if the file system keeps none.
};

struct Contents {
  uint64_t seconds = 0;
  uint64_t inverted = 0;  ///< So that a damaged mark doesn't pass for an earlier one.
  int64_t written = 0;    ///< By the file system's clock.
  SG_FIELDS(seconds, inverted, written)
};

Times times_of(const Path& path) {
  struct statx status {};
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_BTIME | STATX_MTIME | STATX_CTIME, &status) != 0)
    throw_errno("can't examine " + path.string());
  const auto time = [](const statx_timestamp& stamp) { return FileTime(stamp.tv_sec, stamp.tv_nsec); };
  return {time(status.stx_mtime), time(status.stx_ctime),
          (status.stx_mask & STATX_BTIME) != 0 ? time(status.stx_btime) : FileTime()};
}

std::optional<Contents> read_mark(const Path& path) try {
  const auto contents = unpack<Contents>(read_file(path, 64));
  return contents.seconds == ~contents.inverted ? std::optional(contents) : std::nullopt;
} catch (const Error&) {
  return std::nullopt;
}

}  // namespace

uint64_t write_mark(const Path& path, uint64_t after) {
  constexpr time_t kLead = 3600;  // No copy is made at a time that has passed.
  const uint64_t seconds = std::max<uint64_t>(std::max(time(nullptr), kLead) - kLead, after + 1);
  const Path fresh = path.string() + ".new";
  const Fd file = open_file(fresh, O_WRONLY | O_CREAT | O_TRUNC, 0600);
  write_all(file, pack(Contents{seconds, ~seconds, times_of(fresh).changed.first}), fresh);
  const timespec times[] = {{0, UTIME_OMIT}, {static_cast<time_t>(seconds), 0}};
  if (futimens(file.get(), times) != 0 || fsync(file.get()) != 0 || rename(fresh.c_str(), path.c_str()) != 0)
    throw_errno("can't write " + path.string());
  sync_directory(path.parent_path());
  return seconds;
}

bool is_mark_sound(const Path& path) { return read_mark(path).has_value(); }

Provenance read_provenance(const Path& mark, const Path& last_segment) {
  const Times segment = times_of(last_segment);
  Provenance files{
      .copied = segment.changed != segment.modified,
      .written_in = std::chrono::seconds(segment.modified.first - segment.born.first) +
                    std::chrono::nanoseconds(int64_t{segment.modified.second} - segment.born.second)};
  if (const std::optional<Contents> contents = read_mark(mark)) {
    const Times found = times_of(mark);
    files.mark = contents->seconds;
    files.copied |= std::cmp_not_equal(found.modified.first, contents->seconds) ||
                    (found.changed > segment.modified && found.changed.first > contents->written + 1);
  } else {
    // Removing later segments changes only the directory.
    files.copied |= times_of(last_segment.parent_path()).changed.first > segment.modified.first + 2;
  }
  return files;
}

// A failure costs only a wait, if the node stops before its next write.
void own_change(const Fd& segment) { futimens(segment.get(), nullptr); }

}  // namespace seamgrid::roundlog
