#pragma once

#include <functional>

#include "base/file.h"

namespace seamgrid {

/// Reads the file in which a stopped etcd has its store: a B+ tree of buckets, in bbolt's format 2.
/// Everything throws `Error` if the file is damaged.
class StoreFile {
 public:
  using Visitor = std::function<void(std::string_view key, std::string_view value)>;

  explicit StoreFile(const Path& path);

  /// In the order of the keys. A bucket that is missing is empty.
  void visit(std::string_view bucket, const Visitor& visitor) const;

 private:
  std::string read(uint64_t offset, uint64_t size) const;
  std::string page(uint64_t id) const;
  /// `pages_left` ends a walk through a tree whose damage has made a cycle.
  void walk(std::string_view node, const Visitor& visitor, uint64_t& pages_left, int depth = 0) const;

  Path path_;
  Fd file_;
  uint64_t size_;
  uint64_t page_size_ = 0;
  uint64_t root_ = 0;
};

}  // namespace seamgrid
