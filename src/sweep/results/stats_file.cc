#include "sweep/results/stats_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <csignal>

#include "base/error.h"

namespace seamgrid {
namespace {

namespace fs = std::filesystem;

/// While a rewrite is under way, this holds the old text and then the new, each padded to the file's length.
Path intent_of(const Path& path) {
  return path.parent_path() / ("." + path.filename().string() + "-rewrite");
}

uint64_t size_of(const Fd& file, const Path& path) {
  const off_t size = lseek(file.get(), 0, SEEK_END);
  if (size < 0) throw_errno("can't examine " + path.string());
  return size;
}

/// Through the descriptor, since opening the file again would wait for our own lease.
std::string text_from(const Fd& file, uint64_t offset, const Path& path) {
  std::string text(std::max(size_of(file, path), offset) - offset, '\0');
  const ssize_t got = pread(file.get(), text.data(), text.size(), static_cast<off_t>(offset));
  if (got < 0) throw_errno("can't read " + path.string());
  text.resize(got);
  return text;
}

void sync(const Fd& file, const Path& path) {
  if (fsync(file.get()) != 0) throw_errno("can't save " + path.string());
}

void write_at(const Fd& file, uint64_t offset, std::string_view text, const Path& path) {
  if (lseek(file.get(), static_cast<off_t>(offset), SEEK_SET) < 0)
    throw_errno("can't write " + path.string());
  write_all(file, bytes_of(text), path);
  sync(file, path);
}

void cut(const Fd& file, uint64_t size, const Path& path) {
  if (ftruncate(file.get(), static_cast<off_t>(size)) != 0) throw_errno("can't write " + path.string());
}

/// Takes back what it wrote if not all fits, unless others have written since.
void append_through(const Fd& file, std::string_view text, const Path& path) {
  const uint64_t size = size_of(file, path);
  fcntl(file.get(), F_SETFL, O_APPEND);
  try {
    write_all(file, bytes_of(text), path);
  } catch (const Error&) {
    if (text.starts_with(text_from(file, size, path))) cut(file, size, path);
    throw;
  }
  fcntl(file.get(), F_SETFL, 0);
  sync(file, path);
}

/// What `text` should start with, if each of its bytes there is from before or after a rewrite. Otherwise
/// someone has saved the file since, and this is empty.
std::string unfinished_start(const Path& path, std::string_view text) {
  if (!fs::exists(intent_of(path))) return "";
  const std::string both(text_of(read_file(intent_of(path))));
  const size_t size = both.size() / 2;
  if (text.size() < size) return "";
  for (size_t i = 0; i < size; ++i) {
    if (text[i] != both[i] && text[i] != both[size + i]) return "";
  }
  return both.substr(size);
}

void forget_intent(const Path& path) {
  if (fs::remove(intent_of(path))) sync_directory(path.parent_path());
}

}  // namespace

std::string read_stats_file(const Path& path) {
  const Fd no_rewrite_starts = open_file(path, O_RDONLY);
  std::string text = text_from(no_rewrite_starts, 0, path);
  const std::string start = unfinished_start(path, text);
  return text.replace(0, start.size(), start);
}

void mend_stats_file(const Path& path) {
  if (fs::exists(path) && fs::exists(intent_of(path))) {
    const std::string text = read_stats_file(path);
    if (access(path.c_str(), W_OK) == 0) {
      write_at(open_file(path, O_WRONLY), 0, text, path);
    } else {
      replace_file(path, bytes_of(text), 0666);
    }
  }
  forget_intent(path);
}

bool rewrite_stats_file(const Path& path, std::string_view old_text, std::string_view text) {
  if (text == old_text) return true;
  if (access(path.c_str(), W_OK) != 0) {
    replace_file(path, bytes_of(text), 0666);
    return true;
  }
  // Linux grants this lease only to a file's sole opener, and holds up other openers until it is closed.
  const Fd file = open_file(path, O_RDWR);
  fcntl(file.get(), F_SETSIG, SIGURG);  // The default for a broken lease, SIGIO, would end this process.
  if (fcntl(file.get(), F_SETLEASE, F_WRLCK) != 0 || text_from(file, 0, path) != old_text) return false;

  // Empty lines mean nothing in CSV. Once they have taken the room, a full disk can't tear the rewrite.
  const size_t size = std::max(old_text.size(), text.size());
  const auto padded = [&](std::string_view start) {
    return std::string(start).append(size - start.size(), '\n');
  };
  if (size > old_text.size()) append_through(file, std::string(size - old_text.size(), '\n'), path);
  replace_file(intent_of(path), bytes_of(padded(old_text) + padded(text)), 0666);
  // A lease runs out if this process is paused for long, so rows may have come after all.
  const bool is_alone = text_from(file, 0, path) == padded(old_text);
  if (is_alone) write_at(file, 0, padded(text), path);
  forget_intent(path);
  if (is_alone && size_of(file, path) == size) cut(file, text.size(), path);
  return is_alone;
}

void append_to_stats_file(const Path& path, std::string rows) {
  if (rows.empty()) return;
  const Fd file = open_file(path, O_RDWR);
  const uint64_t size = size_of(file, path);
  if (size > 0 && !text_from(file, size - 1, path).starts_with('\n')) rows.insert(0, 1, '\n');
  append_through(file, rows, path);
}

}  // namespace seamgrid
