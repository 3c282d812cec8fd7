#pragma once

#include "base/file_id.h"
#include "runtime/files.h"

namespace seamgrid {

/// The real `Files`.
class Directory : public Files {
 public:
  /// Makes it if need be.
  explicit Directory(Path path);

  std::vector<std::string> names() const override;
  bool exists(const std::string& name) const override;
  Blob read(const std::string& name) const override { return Blob(read_file(path_ / name)); }
  std::string id_of(const std::string& name) const override { return content_id_of_file(path_ / name); }
  Blob map(const std::string& name) const override { return map_file(path_ / name); }
  void replace(const std::string& name, ByteView bytes) override { replace_file(path_ / name, bytes); }
  void remove(const std::string& name) override;
  void make_directory() override { make_directories(path_); }
  Path path() const override { return path_; }

 private:
  const Path path_;
};

}  // namespace seamgrid
