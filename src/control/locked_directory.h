#pragma once

#include "system/directory.h"

namespace seamgrid {

/// A file in `control/` that names a folder. The next start moves the node's data into that folder.
constexpr const char* kForeignMark = "foreign";

/// Holds a node's directory against other processes. Throws `Error` if it is still in use after a wait.
Fd lock_directory(const Path& directory);

/// The `control/` folder of a node's directory. It holds the whole directory against other processes.
class LockedDirectory final : public Directory {
 public:
  /// Obeys `kForeignMark`. Throws `Error` if the directory is still in use after a wait.
  explicit LockedDirectory(const Path& data_dir);

  /// As others can find it.
  Path path() const override;

 private:
  void set_foreign_data_aside(const Path& node) const;

  Fd lock_;       ///< Earlier releases take only this one.
  Fd file_lock_;  ///< On NFS, only this one keeps other machines out.
};

}  // namespace seamgrid
