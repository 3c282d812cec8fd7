#pragma once

#include <filesystem>
#include <utility>

#include "base/bytes.h"

namespace seamgrid {

using Path = std::filesystem::path;

/// An owned file descriptor.
class Fd {
 public:
  Fd() = default;
  explicit Fd(int fd) : fd_(fd) {}
  Fd(Fd&& other) noexcept : fd_(other.release()) {}
  Fd& operator=(Fd&& other) noexcept {
    std::swap(fd_, other.fd_);
    return *this;
  }
  ~Fd();

  int get() const { return fd_; }
  int release() { return std::exchange(fd_, -1); }

 private:
  int fd_ = -1;
};

// All of these throw `Error`, naming the path.

/// `flags` are those of open(2); O_CLOEXEC is added.
Fd open_file(const Path& path, int flags, int mode = 0644);
/// Reads to the end. Pipes work too. Stops and throws at more than `most_bytes`.
Bytes read_file(const Path& path, size_t most_bytes = SIZE_MAX);
/// Maps a regular file, read-only and shared between processes.
Blob map_file(const Path& path);
void write_all(const Fd& file, ByteView bytes, const Path& path);
/// Writes a file whole and durably: after a power loss it has its old contents or the new. The umask
/// applies to `mode`.
void replace_file(const Path& path, ByteView bytes, int mode = 0644);
/// Makes the creations, renames and removals in a directory durable.
void sync_directory(const Path& directory);
/// Makes the directory and its missing ancestors, so that they survive a power loss.
void make_directories(const Path& directory);

/// A fresh directory, removed with its contents on destruction.
class TemporaryDirectory {
 public:
  explicit TemporaryDirectory(const Path& parent = std::filesystem::temp_directory_path());
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory();

  const Path& path() const { return path_; }

 private:
  Path path_;
};

}  // namespace seamgrid
