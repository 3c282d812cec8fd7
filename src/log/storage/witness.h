#pragma once

#include "log/disk.h"

namespace seamgrid::roundlog {

/// Remembers how far a journal has got, in a file that lives in the machine's memory. That file outlasts the
/// process, and no rollback of a disk takes it back. A reboot ends it, and so does a lack of shared memory:
/// then it shows nothing. See journal/decisions/suspect-disks.md.
class Witness {
 public:
  /// Each user keeps the witnesses of so many directories, and loses the one that has been unused longest.
  /// That a directory has gone is no reason, since it may be in the middle of its rollback.
  static constexpr size_t kMostKept = 1000;

  /// That of a node's directory, which is known by its real path.
  explicit Witness(const Path& data_dir, const Path& shared_memory = "/dev/shm");

  /// What an earlier run noted last.
  const std::optional<Milestone>& found() const { return found_; }
  /// It never waits for a disk.
  void note(const Milestone& reached);

 private:
  /// False if there is no place for it.
  bool open_file_in_memory();

  const Path folder_;
  std::string data_dir_;
  Fd file_;
  std::optional<Milestone> found_;
  Time next_check_;
  bool has_warned_ = false;
};

}  // namespace seamgrid::roundlog
