#include "net/shared_pipes.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstring>

#include "base/error.h"

namespace seamgrid {
namespace {

/// How far one end has got. The other end sets `is_awaited` before its last look at `position`, and this one
/// reads it after moving that. So one of them sees the other.
struct alignas(128) Progress {
  std::atomic<uint64_t> position;
  std::atomic<uint32_t> is_awaited;

  /// How far it is past `base`. If that is 0, it is awaited from now on.
  size_t ahead_of(uint64_t base) {
    if (position == base) is_awaited = 1;
    const uint64_t ahead = position - base;
    if (ahead > SharedPipes::kPipeBytes) throw Error("the peer has damaged the memory that it shares");
    return ahead;
  }
  /// Returns whether it was awaited.
  bool move_to(uint64_t next) {
    position = next;
    return is_awaited != 0 && is_awaited.exchange(0) != 0;
  }
};

}  // namespace

/// It starts as zero bytes.
struct SharedPipes::Pipe {
  Progress writer;
  Progress reader;
  std::array<uint8_t, kPipeBytes> bytes;
};

Fd SharedPipes::make_file() {
  Fd file(memfd_create("seamgrid-link", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (file.get() < 0 || ftruncate(file.get(), 2 * sizeof(Pipe)) != 0 ||
      fcntl(file.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL) != 0)
    throw_errno("can't make a link's memory");
  return file;
}

SharedPipes::SharedPipes(const Fd& file, bool is_caller) {
  constexpr size_t kSize = 2 * sizeof(Pipe);
  // Touching a page past the file's end would kill this process.
  const int seals = fcntl(file.get(), F_GET_SEALS);
  if (seals < 0 || (seals & F_SEAL_SHRINK) == 0 || lseek(file.get(), 0, SEEK_END) != kSize)
    throw Error("a link's memory has the wrong size, or might shrink");
  void* const mapped = mmap(nullptr, kSize, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (mapped == MAP_FAILED) throw_errno("can't map a link's memory");
  memory_ = {static_cast<Pipe*>(mapped), [](Pipe* pipes) { munmap(pipes, kSize); }};
  in_ = memory_.get() + (is_caller ? 0 : 1);
  out_ = memory_.get() + (is_caller ? 1 : 0);
}

size_t SharedPipes::write(std::span<const ByteView> pieces) {
  const uint64_t start = written_;
  const uint64_t end = start + out_->reader.ahead_of(start - kPipeBytes);
  for (ByteView piece : pieces) {
    while (!piece.empty() && written_ != end) {
      const size_t at = written_ % kPipeBytes;
      const size_t count = std::min({piece.size(), end - written_, kPipeBytes - at});
      std::memcpy(&out_->bytes[at], piece.data(), count);
      piece = piece.subspan(count);
      written_ += count;
    }
  }
  if (written_ != start) owes_bell_ |= out_->writer.move_to(written_);
  return written_ - start;
}

size_t SharedPipes::read(std::span<uint8_t> space) {
  const size_t size = std::min(space.size(), in_->writer.ahead_of(read_));
  const size_t at = read_ % kPipeBytes;
  const size_t first = std::min(size, kPipeBytes - at);
  std::memcpy(space.data(), &in_->bytes[at], first);
  std::memcpy(space.data() + first, in_->bytes.data(), size - first);
  if (size != 0) owes_bell_ |= in_->reader.move_to(read_ += size);
  return size;
}

bool SharedPipes::has_input() { return in_->writer.ahead_of(read_) != 0; }

}  // namespace seamgrid
