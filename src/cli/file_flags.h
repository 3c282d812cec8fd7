#pragma once

#include <CLI/CLI.hpp>
#include <string>

#include "offline/commands.h"

namespace seamgrid {

/// The flags that `predict` and `count_mistakes` share.
class FileFlags {
 public:
  /// It must stay in place until the command has run.
  FileFlags(CLI::App& app, std::string default_format);
  FileFlags(const FileFlags&) = delete;
  FileFlags& operator=(const FileFlags&) = delete;

  /// Throws `Error` if an output would overwrite one of the inputs, or `other_input`.
  FileOptions options(const Path& other_input = {}) const;
  const Path& out() const { return out_; }
  void print_time_if_asked(const FileTiming& timing) const;

 private:
  FileOptions options_;
  Path out_;
  std::string format_;
  std::string grid_;
  std::string protocol_;
  std::string rule_;
  bool is_correlated_ = false;
  bool prints_time_ = false;
};

constexpr const char* kSampleFormats = "01, b8, r8, ptb64, hits or dets";

}  // namespace seamgrid
