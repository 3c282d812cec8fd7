#pragma once

#include "base/file.h"

namespace seamgrid {

// Locks last until the file is closed. On NFS, one on a directory keeps out only this machine's processes.
// One on a file reaches the others too, and needs it open for writing to be exclusive, or for reading to be
// shared.

enum class Locking : uint8_t {
  kHeld,
  kBusy,
  /// The file system has no such lock, as NFS without its lock service, or Lustre without `flock`.
  kUnsupported,
};

/// `how` is that of flock(2). Throws `Error` for any other failure.
Locking take_lock(const Fd& file, int how, const Path& path);

/// Opens it for writing if we may, as an exclusive lock needs, and otherwise for reading.
Fd open_to_lock(const Path& path);

/// Whether `path` still names that file. Its lock's last holder may have removed or replaced it.
bool is_at(const Fd& file, const Path& path);

}  // namespace seamgrid
