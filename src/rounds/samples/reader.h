#pragma once

#include <optional>
#include <string>

#include "rounds/samples/buffered_file.h"
#include "rounds/samples/format.h"

namespace seamgrid {

/// Reads shots in any of Stim's formats.
class SampleReader {
 public:
  /// An empty path is standard input.
  SampleReader(const Path& path, SampleFormat format, SampleShape shape);

  /// The next shot as packed bits, which last until the next call, or nothing at the end. Bits past the shape
  /// may be anything. Throws `Error`, naming the file, the place and the cause.
  std::optional<ByteView> next();

  /// Such as "shots.01: line 3", for the shot that was read last.
  std::string place() const { return place_of(position_); }
  /// A number that `place_of` turns into the present `place`.
  uint64_t position() const { return position_; }
  std::string place_of(uint64_t position) const;

 private:
  std::optional<ByteView> read();
  std::optional<ByteView> take_record(size_t size);
  std::optional<std::string_view> take_line();
  bool read_01();
  bool read_r8();
  bool read_ptb64();
  bool read_hits();
  bool read_dets();
  [[noreturn]] void throw_wrong_size(std::string_view what) const;

  InputFile file_;
  SampleFormat format_;
  SampleShape shape_;
  uint64_t position_ = 0;  ///< The line or shot that was read last, from 1.
  Bytes bits_;
  ByteView ptb64_group_;
};

}  // namespace seamgrid
