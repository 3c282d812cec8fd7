#include "pool/shm/shared_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include "base/error.h"

namespace seamgrid::pool {

Fd create_shared_file(const char* name, uint64_t size) {
  Fd file(memfd_create(name, MFD_CLOEXEC));
  if (file.get() < 0 || ftruncate(file.get(), static_cast<off_t>(size)) != 0)
    throw_errno("creating shared memory");
  return file;
}

void write_shared(const Fd& file, uint64_t offset, ByteView bytes) {
  while (!bytes.empty()) {
    const ssize_t written = pwrite(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (written < 0) throw_errno("sharing memory with the units");
    offset += written;
    bytes = bytes.subspan(written);
  }
}

void use_huge_pages(const Fd& file, uint64_t offset, uint64_t size) {
  constexpr int kCollapse = 25;  // MADV_COLLAPSE, from Linux 6.1. It needs no setting of the system's.
  size -= size % kHugePage;
  if (size != 0) madvise(map_shared(file, offset, size, PROT_READ).get(), size, kCollapse);
}

void free_shared(const Fd& file, uint64_t offset, uint64_t size) {
  fallocate(file.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(offset),
            static_cast<off_t>(size));
}

std::shared_ptr<uint8_t> map_shared(const Fd& file, uint64_t offset, size_t size, int protection) {
  // A huge page can be mapped only where the address and the offset agree.
  const size_t room = size + kHugePage;
  void* const reserved = mmap(nullptr, room, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (reserved == MAP_FAILED) throw_errno("mapping shared memory");
  const std::shared_ptr<void> owner(reserved, [room](void* start) { munmap(start, room); });
  uint8_t* const address =
      static_cast<uint8_t*>(reserved) + (offset - reinterpret_cast<uintptr_t>(reserved)) % kHugePage;
  if (mmap(address, size, protection, MAP_SHARED | MAP_FIXED, file.get(), static_cast<off_t>(offset)) ==
      MAP_FAILED)
    throw_errno("mapping shared memory");
  // A core dump would otherwise fill in every page of the sparse file, and delay the restart.
  madvise(address, size, MADV_DONTDUMP);
  return {owner, address};
}

}  // namespace seamgrid::pool
