#include "pool/shm/ring.h"

#include <cstring>

namespace seamgrid::pool {
namespace {

void fetch_for_writing(const void* line) {
#ifdef __x86_64__
  // The compiler would fetch it for reading, unless the whole program were built for newer processors.
  asm volatile("prefetchw (%0)" : : "r"(line));
#else
  __builtin_prefetch(line, 1);
#endif
}

/// Copies as much as fits.
template <size_t kSize>
void copy_cell(ByteView from, std::array<uint8_t, kSize>& to) {
  if (from.size() >= kSize) {
    std::memcpy(to.data(), from.data(), kSize);
  } else {
    std::copy(from.begin(), from.end(), to.data());
  }
}

}  // namespace

Ring::Ring(std::span<uint8_t> memory)
    : header_(reinterpret_cast<Header*>(memory.data())),
      cells_(reinterpret_cast<Cell*>(header_ + 1), (memory.size() - sizeof(Header)) / sizeof(Cell)) {}

uint64_t Ring::find_end() const {
  uint64_t end = header_->read;
  for (Tag tag{}; (tag = cell(end)->tag).lap == lap_of(end);) end += cells_for(tag.size);
  return end;
}

void Ring::reset() {
  header_->read = find_end();
  header_->writer_waits = false;
}

bool RingWriter::find_room() {
  Ring::Header& header = *ring_.header_;
  // Looks once more after raising the flag, in case the reader made room just before it.
  do {
    room_until_ = header.read.load() + ring_.cells_.size();
  } while (room_until_ == written_ && !header.writer_waits.exchange(true));
  if (room_until_ == written_) return false;
  if (header.writer_waits.load(std::memory_order_relaxed)) header.writer_waits = false;
  return true;
}

bool RingWriter::advance(ByteView frame) {
  while (written_ != room_until_ || find_room()) {
    const size_t room = std::min(room_until_ - written_, Ring::kMostRecordCells) * Ring::kCellBytes;
    const ByteView record = frame.subspan(sent_, std::min(frame.size() - sent_, room));
    const size_t cells = Ring::cells_for(record.size());
    Ring::Cell* const first = ring_.cell(written_);
    // The reader has these lines from the last lap. It polls the first, which is therefore written last.
    Ring::Cell* cell = first;
    for (size_t i = 1; i < cells; i++) fetch_for_writing(cell = ring_.after(cell));
    cell = first;
    for (size_t i = 1; i < cells; i++) {
      cell = ring_.after(cell);
      cell->tag.store({}, std::memory_order_relaxed);
      copy_cell(record.subspan(i * Ring::kCellBytes), cell->bytes);
    }
    copy_cell(record, first->bytes);
    const bool ends = sent_ + record.size() == frame.size();
    first->tag.store({uint16_t(record.size()), sent_ == 0, ends, ring_.lap_of(written_)},
                     std::memory_order_release);
    written_ += cells;
    last_cells_ = cells;
    sent_ = ends ? 0 : sent_ + record.size();
    if (ends) return true;
  }
  return false;
}

void RingWriter::write(ByteView frame) {
  if (is_waiting()) flush();  // A reader may have been killed before it could say that it made room.
  if (!waiting_.empty() || !advance(frame)) waiting_.emplace_back(frame.begin(), frame.end());
}

void RingWriter::warm_up() {
  Ring::Cell* cell = ring_.cell(written_);
  for (size_t i = 1; i < last_cells_; i++) fetch_for_writing(cell = ring_.after(cell));
  last_cells_ = 0;
}

bool RingWriter::flush() {
  const uint64_t before = written_;
  while (!waiting_.empty() && advance(waiting_.front())) waiting_.pop_front();
  return written_ != before;
}

void RingReader::move_to(uint64_t position) {
  position_ = position;
  next_ = ring_.cell(position);
  lap_ = ring_.lap_of(position);
}

void RingReader::prefetch() const {
  const Ring::Tag tag = next_->tag.load(std::memory_order_relaxed);
  if (tag.lap != lap_) return;
  Ring::Cell* cell = next_;
  for (size_t i = Ring::cells_for(tag.size); i > 1; i--) __builtin_prefetch(cell = ring_.after(cell));
}

void RingReader::expect() const {
  constexpr int kUsualCells = 3;
  Ring::Cell* cell = next_;
  for (int i = 0; i < kUsualCells; i++, cell = ring_.after(cell)) __builtin_prefetch(cell);
}

bool RingReader::made_room() {
  // The fence waits for all this thread's writes. A writer that waits has filled the ring, so it is soon
  // enough.
  if (position_ - asked_at_ < ring_.cells_.size() / 4) return false;
  asked_at_ = position_;
  std::atomic_thread_fence(std::memory_order_seq_cst);
  return ring_.header_->writer_waits;
}

const Bytes* RingReader::read() {
  while (has_news()) {
    const Ring::Tag tag = next_->tag.load(std::memory_order_relaxed);
    prefetch();
    if (tag.starts_frame != 0) {
      frame_.clear();
      in_frame_ = true;
    }
    const size_t cells = Ring::cells_for(tag.size);
    if (in_frame_) {
      const size_t before = frame_.size();
      frame_.resize(before + cells * Ring::kCellBytes);
      Ring::Cell* cell = next_;
      for (size_t i = 0; i < cells; i++, cell = ring_.after(cell))
        std::memcpy(&frame_[before + i * Ring::kCellBytes], cell->bytes.data(), Ring::kCellBytes);
      frame_.resize(before + tag.size);
    }
    move_to(position_ + cells);
    ring_.header_->read.store(position_, std::memory_order_release);
    if (in_frame_ && tag.ends_frame != 0) {
      in_frame_ = false;
      return &frame_;
    }
  }
  return nullptr;
}

}  // namespace seamgrid::pool
