#include "net/frame_queue.h"

namespace seamgrid {
namespace {

constexpr size_t kPartBytes = size_t{64} << 10;

}  // namespace

void FrameQueue::push_greeting() {
  const size_t begin = open_.size();
  append_greeting(open_);
  size_ += open_.size() - begin;
}

void FrameQueue::push(ByteView start, std::span<const Blob> rest) {
  constexpr size_t kLeastShared = 1024;  // A smaller blob costs less to copy.
  const size_t begin = begin_frame(open_);
  const size_t shared_before = shared_.size();
  const auto copy = [this](ByteView bytes) {
    open_.insert(open_.end(), bytes.data(), bytes.data() + bytes.size());
  };
  copy(start);
  for (const Blob& blob : rest)
    blob.size() < kLeastShared ? copy(blob.view()) : shared_.push_back({open_.size(), blob});
  end_frame(begin, shared_before);
}

void FrameQueue::end_frame(size_t begin, size_t shared_before) {
  size_ += finish_frame(open_, begin, shared_, shared_before);
  if (open_.size() >= kPartBytes) close_open_part();
}

void FrameQueue::close_open_part() {
  if (open_.empty() && shared_.empty()) return;
  // A buffer of the usual size is kept, since it is warm and may be mostly empty.
  const Blob own(open_.size() > 2 * kPartBytes ? std::exchange(open_, {}) : open_);
  size_t from = 0;
  const auto add_own_until = [&](size_t offset) {
    if (offset != from) parts_.push_back(own.slice(from, offset - from));
    from = offset;
  };
  for (SharedBlob& shared : shared_) {
    add_own_until(shared.offset);
    parts_.push_back(std::move(shared.blob));
  }
  add_own_until(own.size());
  open_.clear();
  shared_.clear();
}

void FrameQueue::splice(FrameQueue& other) {
  close_open_part();
  other.close_open_part();
  std::ranges::move(other.parts_, std::back_inserter(parts_));
  other.parts_.clear();
  size_ += std::exchange(other.size_, 0);
}

void FrameQueue::peek(size_t most, std::vector<ByteView>& views) {
  close_open_part();
  views.clear();
  for (auto part = parts_.begin(); part != parts_.end() && most != 0; ++part) {
    most -= views.emplace_back(part->view().first(std::min(most, part->size()))).size();
  }
}

void FrameQueue::drop(size_t count) {
  size_ -= count;
  for (; count != 0 && count >= parts_.front().size(); parts_.pop_front()) count -= parts_.front().size();
  if (count != 0) parts_.front() = parts_.front().slice(count, parts_.front().size() - count);
}

}  // namespace seamgrid
