#pragma once

#include <memory>

#include "base/file.h"

namespace seamgrid {

/// One end of two queues of bytes in shared memory, one each way. It trusts nothing that the other end can
/// write: bytes are copied out before they are looked at, and a position that can't be throws `Error`.
class SharedPipes {
 public:
  static constexpr size_t kPipeBytes = size_t{2} << 20;

  /// Memory for both ends, whose size nobody can change.
  static Fd make_file();
  /// Throws `Error` unless `make_file` could have made it.
  SharedPipes(const Fd& file, bool is_caller);

  // Each returns how many bytes it moved. If that is 0, the other end's next move sets its `take_bell`.

  size_t write(std::span<const ByteView> pieces);
  size_t read(std::span<uint8_t> space);

  /// Whether `read` would move anything. If not, it asks for the bell as that does.
  bool has_input();
  /// Whether the other end has asked to be woken for a move that was made since the last call.
  bool take_bell() { return std::exchange(owes_bell_, false); }

 private:
  struct Pipe;

  std::shared_ptr<Pipe> memory_;
  Pipe* in_;
  Pipe* out_;
  uint64_t read_ = 0;
  uint64_t written_ = 0;
  bool owes_bell_ = false;
};

}  // namespace seamgrid
