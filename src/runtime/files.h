#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/file.h"

namespace seamgrid {

/// The files of one directory, each read and written whole. Every call may block on the disk, may come from
/// any thread, and throws `Error` if it fails.
class Files {
 public:
  virtual ~Files() = default;

  /// Of the regular files.
  virtual std::vector<std::string> names() const = 0;
  virtual bool exists(const std::string& name) const = 0;
  virtual Blob read(const std::string& name) const = 0;
  /// The `content_id` of its bytes, which it needs no memory for.
  virtual std::string id_of(const std::string& name) const = 0;
  /// Reads only the parts that are looked at.
  virtual Blob map(const std::string& name) const = 0;
  /// After a power loss the file has its old contents or the new.
  virtual void replace(const std::string& name, ByteView bytes) = 0;
  virtual void remove(const std::string& name) = 0;
  /// Makes the directory again, if somebody has removed it.
  virtual void make_directory() = 0;
  /// For messages.
  virtual Path path() const = 0;
};

}  // namespace seamgrid
