#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "base/huge_pages.h"
#include "base/stall_log.h"
#include "log/disk.h"

namespace seamgrid::roundlog {

/// The journal's directory. It holds every segment open, so that reading needs no new descriptor, and a file
/// that something else removes can be put back. All but `find`, `release` and `set_freeing` block, and throw
/// `Error`.
class SegmentFiles {
 public:
  /// Creates the directory if need be. Waiting for room ends when `closing` is set.
  SegmentFiles(Path directory, const std::atomic<bool>& closing);

  Path path_of(uint64_t segment) const;
  std::vector<uint64_t> numbers() const;
  /// For reading. Null if there is no such segment.
  std::shared_ptr<const Fd> find(uint64_t segment) const;
  /// Moves the segments into a folder of their own.
  void set_aside();
  /// Gives them second names in such a folder, that of `name` or this run's own. It only logs a failure.
  void link_aside(const std::vector<uint64_t>& segments, std::optional<uint64_t> name = {}) const;
  /// Removes that folder. It only logs a failure.
  void unlink_aside(uint64_t name) const;

  /// Forgets the segment. Hold the result until after `recycle`: closing a removed file can take long.
  std::shared_ptr<const Fd> release(uint64_t segment);
  void recycle(uint64_t segment) const;
  /// See `Disk::set_freeing`.
  void set_freeing(bool is_freeing) { is_freeing_ = is_freeing; }

  // One thread at a time.

  /// Writes and syncs. Offset 0 starts the segment that later writes go to. True if it had been removed.
  bool write(const Location& location, const Fill& fill, StallLog& stalls);
  /// Writes again each segment whose file is no longer in the directory.
  void put_back_removed();

 private:
  /// Direct writes need aligned memory. As huge pages it is quicker to pin, and to hand to the device. It
  /// holds what comes in a long stall, since fresh memory would make the next write stall too.
  static constexpr size_t kStagingBytes = size_t{32} << 20;

  Path path_of_aside(uint64_t name) const;
  Path path_of_spare(int spare) const;
  Path path_of_reserve(int part) const;
  /// Removes files that hold no data, and says whether there were any.
  bool give_up_room() const;
  void fill_reserve();
  template <class Call>
  auto persist(const Path& path, Call call) const;
  Fd open_or_wait(const Path& path, int flags) const;
  void sync_names(const Path& directory) const;
  void open_for_reading(uint64_t segment);
  void open_for_writing(uint64_t segment, int flags);
  template <class Step>
  void despite_removals(Step step) const;
  void write_at(const Fd& file, const Path& path, size_t offset, ByteView bytes);
  void write_staged(const Fd& file, const Path& path, size_t offset, size_t size);
  void put_back(uint64_t segment, const Fd& removed);
  /// For the current segment's `next` write. False if no spare or part of the reserve is large enough.
  bool move_into_reserve(const Location& next);
  /// Writes the segment's bytes into `draft`, which takes its place.
  void replace(uint64_t segment, const Blob& bytes, const Path& draft, int flags);

  const Path directory_;
  const Path aside_;
  const std::atomic<bool>& closing_;
  mutable std::mutex mutex_;  ///< For `files_`. No system call is made under it.
  std::map<uint64_t, std::shared_ptr<const Fd>> files_;
  uint64_t current_segment_ = 0;
  Path current_path_;
  Fd current_;
  size_t reserved_ = 0;
  std::atomic<bool> is_freeing_ = false;
  mutable bool lacks_reserve_ = false;
  const std::shared_ptr<uint8_t[]> staging_ = map_huge_pages(kStagingBytes);
};

/// Reads up to the file's end. On an error it stops there, and sets `error` to `errno`.
Blob read_at(const Fd& file, const Location& location, int& error);

}  // namespace seamgrid::roundlog
