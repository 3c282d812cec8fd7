#include "base/file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "base/error.h"
#include "base/random.h"

namespace seamgrid {

Fd::~Fd() {
  if (fd_ >= 0) close(fd_);
}

Fd open_file(const Path& path, int flags, int mode) {
  Fd file(open(path.c_str(), flags | O_CLOEXEC, mode));
  if (file.get() < 0) throw_errno("can't open " + path.string());
  return file;
}

Bytes read_file(const Path& path, size_t most_bytes) {
  const Fd file = open_file(path, O_RDONLY);
  struct stat status {};
  if (fstat(file.get(), &status) != 0) throw_errno("can't examine " + path.string());
  // One byte more shows the end. A pipe has no size.
  Bytes bytes(status.st_size != 0 ? std::min<size_t>(status.st_size, most_bytes) + 1 : size_t{1} << 16);
  size_t size = 0;
  while (const ssize_t count = read(file.get(), bytes.data() + size, bytes.size() - size)) {
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) throw_errno("can't read " + path.string());
    size += count;
    if (size > most_bytes) throw Error("{} has more than the limit of {} bytes", path.string(), most_bytes);
    if (size == bytes.size()) bytes.resize(size + std::min(size - 1, most_bytes - size) + 1);
  }
  bytes.resize(size);
  return bytes;
}

Blob map_file(const Path& path) {
  const Fd file = open_file(path, O_RDONLY);
  struct stat status {};
  if (fstat(file.get(), &status) != 0) throw_errno("can't examine " + path.string());
  const size_t size = status.st_size;
  if (size == 0) return {};
  void* start = mmap(nullptr, size, PROT_READ, MAP_SHARED, file.get(), 0);
  if (start == MAP_FAILED) throw_errno("can't map " + path.string());
  return {std::shared_ptr<void>(start, [size](void* at) { munmap(at, size); }),
          {static_cast<const uint8_t*>(start), size}};
}

void write_all(const Fd& file, ByteView bytes, const Path& path) {
  while (!bytes.empty()) {
    const ssize_t count = write(file.get(), bytes.data(), bytes.size());
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) throw_errno("can't write " + path.string());
    bytes = bytes.subspan(count);
  }
}

void replace_file(const Path& path, ByteView bytes, int mode) {
  const std::string draft = path.string() + "." + random_name().substr(0, 6);
  const Fd file(open(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode));
  if (file.get() < 0) throw_errno("can't create " + path.string());
  try {
    write_all(file, bytes, path);
    if (fsync(file.get()) != 0 || rename(draft.c_str(), path.c_str()) != 0) {
      throw_errno("can't save " + path.string());
    }
  } catch (const Error&) {
    unlink(draft.c_str());
    throw;
  }
  sync_directory(std::filesystem::absolute(path).parent_path());
}

void sync_directory(const Path& directory) {
  if (fsync(open_file(directory, O_RDONLY | O_DIRECTORY).get()) != 0) {
    throw_errno("can't sync " + directory.string());
  }
}

void make_directories(const Path& directory) {
  const Path path = std::filesystem::absolute(directory);
  if (std::filesystem::is_directory(path)) return;
  make_directories(path.parent_path());
  std::filesystem::create_directory(path);
  sync_directory(path.parent_path());
}

TemporaryDirectory::TemporaryDirectory(const Path& parent) {
  std::string name = parent / "seamgrid-XXXXXX";
  if (mkdtemp(name.data()) == nullptr) throw_errno("can't create a directory in " + parent.string());
  path_ = name;
}

TemporaryDirectory::~TemporaryDirectory() {
  std::error_code ignored;
  std::filesystem::remove_all(path_, ignored);
}

}  // namespace seamgrid
