#include "sweep/results/stats_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <csignal>
#include <functional>

#include "base/error.h"
#include "sweep/results/drafts.h"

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
}

/// Runs `step` if the file has that text and no other opener. Linux grants this lease only then, and holds up
/// others until it ends. Those that won't wait fail, as `tar` does, so `step` must not wait for the disk.
bool alone_with(const Fd& file, std::string_view text, const Path& path, const std::function<void()>& step) {
  fcntl(file.get(), F_SETSIG, SIGURG);  // The default for a broken lease, SIGIO, would end this process.
  if (fcntl(file.get(), F_SETLEASE, F_WRLCK) != 0) return false;
  const bool is_same = text_from(file, 0, path) == text;
  if (is_same) step();
  fcntl(file.get(), F_SETLEASE, F_UNLCK);
  return is_same;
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
      const Fd file = open_file(path, O_WRONLY);
      write_at(file, 0, text, path);
      sync(file, path);
    } else {
      replace_result(path, text);
    }
  }
  forget_intent(path);
}

bool rewrite_stats_file(const Path& path, std::string_view old_text, std::string_view text) {
  if (text == old_text) return true;
  const Fd file = open_file(path, O_RDWR);
  // Empty lines mean nothing in CSV. Once they have taken the room, a full disk can't tear the rewrite.
  const size_t size = std::max(old_text.size(), text.size());
  const auto padded = [&](std::string_view start) {
    return std::string(start).append(size - start.size(), '\n');
  };
  const std::string before = padded(old_text);
  const std::string after = padded(text);
  if (!alone_with(file, old_text, path, [&] { append_through(file, before.substr(old_text.size()), path); }))
    return false;
  if (size > old_text.size()) sync(file, path);
  replace_result(intent_of(path), before + after);
  const bool is_written = alone_with(file, before, path, [&] { write_at(file, 0, after, path); });
  if (is_written) sync(file, path);
  forget_intent(path);
  if (is_written && size > text.size()) alone_with(file, after, path, [&] { cut(file, text.size(), path); });
  return is_written;
}

void append_to_stats_file(const Path& path, std::string rows) {
  if (rows.empty()) return;
  const Fd file = open_file(path, O_RDWR);
  const uint64_t size = size_of(file, path);
  if (size > 0 && !text_from(file, size - 1, path).starts_with('\n')) rows.insert(0, 1, '\n');
  append_through(file, rows, path);
  sync(file, path);
}

}  // namespace seamgrid
