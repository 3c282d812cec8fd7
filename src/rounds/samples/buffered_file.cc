#include "rounds/samples/buffered_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>

#include "base/error.h"

namespace seamgrid {
namespace {

constexpr size_t kBufferBytes = 64 << 10;

Fd copy_of(int descriptor) { return Fd(fcntl(descriptor, F_DUPFD_CLOEXEC, 0)); }

}  // namespace

InputFile::InputFile(const Path& path)
    : name_(path.empty() ? "standard input" : path.string()),
      file_(path.empty() ? copy_of(STDIN_FILENO) : open_file(path, O_RDONLY)),
      buffer_(kBufferBytes) {}

bool InputFile::fill(size_t size) {
  std::memmove(buffer_.data(), buffer_.data() + at_, end_ - at_);
  end_ -= std::exchange(at_, 0);
  while (end_ < size) {
    if (end_ == buffer_.size()) buffer_.resize(std::min(2 * end_, std::max(size, end_ + kBufferBytes)));
    // A large record is read exactly, which leaves nothing to move before the next.
    const size_t room =
        size >= kBufferBytes / 2 && size > end_ + 1 ? std::min(size, buffer_.size()) : buffer_.size();
    const ssize_t got = ::read(file_.get(), buffer_.data() + end_, room - end_);
    if (got == 0) return false;
    if (got < 0 && errno != EINTR) throw_errno("can't read it");
    if (got > 0) end_ += got;
  }
  return true;
}

void InputFile::skip(std::string_view prefix) {
  for (size_t i = 0; i < prefix.size(); i++) {
    if ((end_ - at_ <= i && !fill(i + 1)) || buffer_[at_ + i] != static_cast<uint8_t>(prefix[i])) return;
  }
  at_ += prefix.size();
}

std::optional<std::string_view> InputFile::take_line(size_t longest) {
  const auto unread = [&] { return text_of({buffer_.data() + at_, end_ - at_}); };
  size_t length = unread().find('\n');
  while (length == std::string_view::npos) {
    const size_t searched = unread().size();
    if (searched > longest || !fill(searched + 1)) {
      if (searched == 0) return std::nullopt;
      length = searched;
    } else {
      length = unread().find('\n', searched);
    }
  }
  std::string_view line = unread().substr(0, length);
  at_ = std::min(at_ + length + 1, end_);
  if (line.ends_with('\r')) line.remove_suffix(1);
  return line;
}

OutputFile::OutputFile(const Path& path)
    : name_(path.empty() ? "standard output" : path.string()),
      file_(path.empty() ? copy_of(STDOUT_FILENO) : open_file(path, O_WRONLY | O_CREAT | O_TRUNC, 0666)) {}

OutputFile OutputFile::appending_to(const Path& path) {
  return {path.string(), open_file(path, O_WRONLY | O_CREAT | O_APPEND, 0666)};
}

void OutputFile::write(std::string_view text) {
  buffer_ += text;
  if (buffer_.size() >= kBufferBytes) flush();
}

void OutputFile::flush() { write_all(file_, bytes_of(std::exchange(buffer_, {})), name_); }

}  // namespace seamgrid
