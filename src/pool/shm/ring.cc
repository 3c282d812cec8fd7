#include "pool/shm/ring.h"

#include <algorithm>

namespace seamgrid::pool {

Ring::Ring(std::span<uint8_t> memory)
    : header_(reinterpret_cast<Header*>(memory.data())), data_(memory.subspan(sizeof(Header))) {}

void Ring::reset() {
  header_->read = header_->written.load();
  header_->writer_waits = false;
}

void Ring::copy_in(uint64_t position, const void* from, size_t size) {
  const auto* bytes = static_cast<const uint8_t*>(from);
  const size_t offset = position % data_.size();
  const size_t before_wrap = std::min(size, data_.size() - offset);
  std::copy_n(bytes, before_wrap, data_.data() + offset);
  std::copy_n(bytes + before_wrap, size - before_wrap, data_.data());
}

void Ring::copy_out(uint64_t position, void* to, size_t size) const {
  auto* bytes = static_cast<uint8_t*>(to);
  const size_t offset = position % data_.size();
  const size_t before_wrap = std::min(size, data_.size() - offset);
  std::copy_n(data_.data() + offset, before_wrap, bytes);
  std::copy_n(data_.data(), size - before_wrap, bytes + before_wrap);
}

bool RingWriter::advance(ByteView frame) {
  Ring::Header& header = *ring_.header_;
  while (true) {
    const uint64_t written = header.written.load(std::memory_order_relaxed);
    const size_t room = ring_.data_.size() - (written - header.read.load());
    if (room <= sizeof(Ring::Record)) {
      // Look once more after raising the flag, in case the reader made room just before it.
      if (header.writer_waits.exchange(true)) return false;
      continue;
    }
    const size_t size = std::min(frame.size() - sent_, room - sizeof(Ring::Record));
    const Ring::Record record{static_cast<uint32_t>(size), sent_ == 0, sent_ + size == frame.size()};
    ring_.copy_in(written, &record, sizeof record);
    ring_.copy_in(written + sizeof record, frame.data() + sent_, size);
    header.written.store(written + sizeof record + size, std::memory_order_release);
    sent_ = record.ends_frame ? 0 : sent_ + size;
    if (record.ends_frame) return true;
  }
}

void RingWriter::write(ByteView frame) {
  if (!waiting_.empty() || !advance(frame)) waiting_.emplace_back(frame.begin(), frame.end());
}

bool RingWriter::flush() {
  Ring::Header& header = *ring_.header_;
  const uint64_t before = header.written.load(std::memory_order_relaxed);
  while (!waiting_.empty() && advance(waiting_.front())) waiting_.pop_front();
  if (waiting_.empty() && header.writer_waits.load(std::memory_order_relaxed)) header.writer_waits = false;
  return header.written.load(std::memory_order_relaxed) != before;
}

const Bytes* RingReader::read() {
  Ring::Header& header = *ring_.header_;
  uint64_t position = header.read.load(std::memory_order_relaxed);
  while (position != header.written.load(std::memory_order_acquire)) {
    Ring::Record record{};
    ring_.copy_out(position, &record, sizeof record);
    if (record.starts_frame) {
      frame_.clear();
      in_frame_ = true;
    }
    if (in_frame_) {
      frame_.resize(frame_.size() + record.size);
      ring_.copy_out(position + sizeof record, frame_.data() + frame_.size() - record.size, record.size);
    }
    position += sizeof record + record.size;
    header.read.store(position);
    if (in_frame_ && record.ends_frame) {
      in_frame_ = false;
      return &frame_;
    }
  }
  return nullptr;
}

}  // namespace seamgrid::pool
