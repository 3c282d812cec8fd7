#pragma once

#include "base/file.h"

namespace seamgrid {

/// A file that takes no disk, and that this process's children can open by its `path` while it lasts.
class MemoryFile {
 public:
  /// `label` shows in /proc.
  MemoryFile(const std::string& label, ByteView contents);

  Path path() const;
  int descriptor() const { return file_.get(); }
  void overwrite(ByteView contents);

 private:
  Fd file_;
};

}  // namespace seamgrid
