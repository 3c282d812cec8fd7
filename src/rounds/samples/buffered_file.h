#pragma once

#include <optional>
#include <string>

#include "base/file.h"

namespace seamgrid {

/// Reads a file or a pipe through a buffer that stays in cache. Views last until the next call.
class InputFile {
 public:
  /// An empty path is standard input.
  explicit InputFile(const Path& path);

  const std::string& name() const { return name_; }

  /// The next `size` bytes, or fewer at the end.
  ByteView take(size_t size) {
    if (end_ - at_ < size) fill(size);
    const ByteView taken(buffer_.data() + at_, std::min(size, end_ - at_));
    at_ += taken.size();
    return taken;
  }
  /// Skips `prefix` if it comes next. It waits for no byte after the first that differs.
  void skip(std::string_view prefix);
  /// The next line without its ending, or nothing at the end. A line is cut off some way past `longest`.
  std::optional<std::string_view> take_line(size_t longest);

 private:
  /// Reads until `size` bytes are unread. False if the file ended first.
  bool fill(size_t size);

  std::string name_;
  Fd file_;
  Bytes buffer_;
  size_t at_ = 0;  ///< The unread bytes run from here to `end_`.
  size_t end_ = 0;
};

/// Writes a file or a pipe through a buffer.
class OutputFile {
 public:
  /// An empty path is standard output.
  explicit OutputFile(const Path& path);
  /// Keeps what the file holds.
  static OutputFile appending_to(const Path& path);

  const std::string& name() const { return name_; }

  void write(std::string_view text);
  /// Call it last: the destructor can't report a failure, so it writes nothing.
  void flush();

 private:
  OutputFile(std::string name, Fd file) : name_(std::move(name)), file_(std::move(file)) {}

  std::string name_;
  Fd file_;
  std::string buffer_;
};

}  // namespace seamgrid
