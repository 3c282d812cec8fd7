#include "base/memory_file.h"

#include <sys/mman.h>
#include <unistd.h>

#include "base/error.h"

namespace seamgrid {

MemoryFile::MemoryFile(const std::string& label, ByteView contents)
    : file_(memfd_create(label.c_str(), MFD_CLOEXEC)) {
  if (file_.get() < 0) throw_errno("can't make a file in memory");
  overwrite(contents);
}

Path MemoryFile::path() const { return fmt::format("/proc/{}/fd/{}", getpid(), file_.get()); }

void MemoryFile::overwrite(ByteView contents) {
  if (pwrite(file_.get(), contents.data(), contents.size(), 0) != std::ssize(contents) ||
      ftruncate(file_.get(), std::ssize(contents)) != 0)
    throw_errno("can't write a file in memory");
}

}  // namespace seamgrid
