#include "pool/shm/ring.h"

#include <algorithm>
#include <utility>

#include "base/error.h"

namespace seamgrid::pool {
namespace {

constexpr uint32_t kEvenLap = 0x2D3;
constexpr uint32_t kOddLap = 0x32D;
/// The processor's own prefetching takes over from there.
constexpr size_t kMostFetchedBytes = 2048;

}  // namespace

Ring::Ring(std::span<uint8_t> memory)
    : header_(reinterpret_cast<Header*>(memory.data())),
      cells_(memory.subspan(sizeof(Header), (memory.size() - sizeof(Header)) / kCellBytes * kCellBytes)) {
  SG_CHECK(cells_.size() <= 1 << 20);  // A tag holds any record's size.
}

Ring::Place Ring::place_of(uint64_t position) const {
  return {position, &cells_[position % cells() * kCellBytes],
          position / cells() % 2 == 0 ? kEvenLap : kOddLap};
}

Ring::Place Ring::after(const Place& record, size_t bytes) const {
  const size_t taken = cells_for(bytes);
  if (taken == cells_from(record)) return place_of(record.position + taken);
  return {record.position + taken, record.cell + taken * kCellBytes, record.lap};
}

Ring::Place Ring::find_end() const {
  Place end = place_of(header_->read);
  while (end.has_record()) end = after(end, end.tag().load().size);
  return end;
}

void Ring::reset() {
  header_->read = find_end().position;
  header_->writer_waits = false;
}

size_t RingWriter::room() const {
  return std::min(room_until_ - next_.position, ring_.cells_from(next_)) * Ring::kCellBytes;
}

bool RingWriter::find_room() {
  Ring::Header& header = *ring_.header_;
  // Looks once more after raising the flag, in case the reader made room just before it.
  do {
    room_until_ = header.read.load() + ring_.cells();
  } while (room() == 0 && !header.writer_waits.exchange(true));
  if (room() == 0) return false;
  if (header.writer_waits.load(std::memory_order_relaxed)) header.writer_waits = false;
  return true;
}

void RingWriter::put_record(ByteView head, ByteView body, bool starts_frame, bool ends_frame) {
  const size_t size = head.size() + body.size();
  const Ring::Place record = std::exchange(next_, ring_.after(next_, size));
  // The reader has these lines from the last lap. It polls the first, which is therefore written last.
  const size_t in_first = std::min(body.size(), Ring::kCellBytes - sizeof(Ring::Tag) - head.size());
  if (const ByteView rest = body.subspan(in_first); !rest.empty()) {
    fetch_for_writing({record.cell + Ring::kCellBytes, std::min(rest.size(), kMostFetchedBytes)});
    std::copy(rest.begin(), rest.end(), record.cell + Ring::kCellBytes);
  }
  if (next_.has_record()) next_.tag().store({}, std::memory_order_relaxed);  // It is an old frame's bytes.
  std::copy_n(body.begin(), in_first, std::copy(head.begin(), head.end(), record.bytes()));
  record.tag().store({static_cast<uint32_t>(size), starts_frame, ends_frame, record.lap},
                     std::memory_order_release);
}

void RingWriter::write(ByteView head, ByteView body) {
  const auto fits = [&] { return sizeof(Ring::Tag) + head.size() + body.size() <= room(); };
  if (!is_waiting() && (fits() || (find_room() && fits()))) return put_record(head, body, true, true);
  Bytes& frame = waiting_.emplace_back(head.begin(), head.end());
  frame.insert(frame.end(), body.begin(), body.end());
  flush();  // A reader may have been killed before it could say that it made room.
}

bool RingWriter::flush() {
  const uint64_t before = next_.position;
  while (is_waiting() && (room() != 0 || find_room())) {
    const ByteView rest = ByteView(waiting_.front()).subspan(sent_);
    const ByteView record = rest.first(std::min(rest.size(), room() - sizeof(Ring::Tag)));
    const bool ends_frame = record.size() == rest.size();
    put_record({}, record, sent_ == 0, ends_frame);
    sent_ = ends_frame ? 0 : sent_ + record.size();
    if (ends_frame) waiting_.pop_front();
  }
  return next_.position != before;
}

void RingReader::prefetch() const {
  const Ring::Tag tag = next_.tag().load(std::memory_order_relaxed);
  if (tag.lap == next_.lap)
    fetch_for_reading({next_.cell, std::min(sizeof tag + tag.size, kMostFetchedBytes)});
}

void RingReader::expect() const {
  constexpr size_t kUsualCells = 3;
  fetch_for_reading({next_.cell, std::min(kUsualCells, ring_.cells_from(next_)) * Ring::kCellBytes});
}

bool RingReader::made_room() {
  // The fence waits for all this thread's writes. A writer that waits has filled the ring, so it is soon
  // enough.
  if (next_.position - asked_at_ < ring_.cells() / 4) return false;
  asked_at_ = next_.position;
  std::atomic_thread_fence(std::memory_order_seq_cst);
  return ring_.header_->writer_waits;
}

std::optional<ByteView> RingReader::read() {
  while (true) {
    ring_.header_->read.store(next_.position, std::memory_order_release);
    if (!has_news()) return std::nullopt;
    prefetch();
    const Ring::Tag tag = next_.tag().load(std::memory_order_relaxed);
    const ByteView record(next_.bytes(), tag.size);
    next_ = ring_.after(next_, tag.size);
    if (tag.starts_frame != 0) {
      in_frame_ = tag.ends_frame == 0;
      if (!in_frame_) return record;
      frame_.clear();
    }
    if (!in_frame_) continue;  // Another reader had its start.
    frame_.insert(frame_.end(), record.begin(), record.end());
    in_frame_ = tag.ends_frame == 0;
    if (!in_frame_) return frame_;
  }
}

}  // namespace seamgrid::pool
