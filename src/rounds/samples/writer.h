#pragma once

#include <string>

#include "rounds/samples/buffered_file.h"
#include "rounds/samples/format.h"

namespace seamgrid {

/// Writes shots in any of Stim's formats.
class SampleWriter {
 public:
  /// An empty path is standard output.
  SampleWriter(const Path& path, SampleFormat format, SampleShape shape);
  SampleWriter(OutputFile file, SampleFormat format, SampleShape shape)
      : file_(std::move(file)), format_(format), shape_(shape) {}

  /// `bits` are packed. Those past the shape are ignored.
  void write(ByteView bits);
  /// Writes out the shots so far, but for an unfinished ptb64 group.
  void flush() { file_.flush(); }
  /// Flushes. Throws `Error` if a ptb64 group is unfinished.
  void finish();

 private:
  void add_r8(ByteView bits);
  void add_indices(ByteView bits);

  OutputFile file_;
  SampleFormat format_;
  SampleShape shape_;
  uint64_t shots_ = 0;
  std::string record_;  ///< A shot, or a ptb64 group, that is not yet whole.
};

}  // namespace seamgrid
