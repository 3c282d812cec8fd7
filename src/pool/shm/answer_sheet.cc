#include "pool/shm/answer_sheet.h"

#include "base/pack.h"
#include "pool/shm/cache_lines.h"

namespace seamgrid::pool {
namespace {

/// Processors fetch lines in pairs, and the count and the slots must not share one.
constexpr size_t kAlignment = 2 * kCacheLine;
/// For all but the edges. A junction takes most of it.
constexpr size_t kSpareBytes = 4096;
/// More would only push a box's own data out of the caches.
constexpr size_t kMostFetchedBytes = 8192;

}  // namespace

size_t AnswerSheet::size_for(uint32_t boxes, size_t input_bytes) {
  return kAlignment + boxes * kSpareBytes + 2 * input_bytes;
}

AnswerSheet::AnswerSheet(std::span<uint8_t> memory, uint32_t boxes)
    : memory_(memory),
      boxes_(boxes),
      slot_bytes_((memory.size() - kAlignment) / boxes / kAlignment * kAlignment) {}

AnswerSheet::Head& AnswerSheet::head(BoxIndex box) const {
  return *reinterpret_cast<Head*>(&memory_[kAlignment + box * slot_bytes_]);
}

std::span<uint8_t> AnswerSheet::body(BoxIndex box) const {
  return memory_.subspan(kAlignment + box * slot_bytes_, slot_bytes_).subspan(sizeof(Head));
}

void AnswerSheet::clear() const {
  for (BoxIndex box = 0; box < boxes_; box++) fetch_for_writing(&head(box));
  unanswered().store(boxes_, std::memory_order_relaxed);
  for (BoxIndex box = 0; box < boxes_; box++) head(box).packed_bytes.store(0, std::memory_order_relaxed);
}

std::optional<Answer> AnswerSheet::read(BoxIndex box) const {
  const size_t packed_bytes = head(box).packed_bytes.load(std::memory_order_acquire);
  if (packed_bytes == 0) return std::nullopt;
  const ByteView written = body(box).first(packed_bytes + head(box).edge_bytes);
  fetch_for_reading(written.first(std::min(written.size(), kMostFetchedBytes)));
  std::optional<Answer> answer(std::in_place);
  Unpacker(written.first(packed_bytes), SIZE_MAX).read(*answer);
  if (written.size() != packed_bytes)
    answer->outcome->batches.front().edges = Blob(nullptr, written.subspan(packed_bytes));
  return answer;
}

void AnswerSheet::warm_up(BoxIndex box) const {
  // The pool polls the first line.
  const size_t usual_bytes = (slot_bytes_ - std::min(slot_bytes_, kSpareBytes)) / 2;
  fetch_for_writing(body(box).subspan(kCacheLine, std::min(usual_bytes, kMostFetchedBytes)));
}

AnswerSheet::Written AnswerSheet::write(Answer& answer, Bytes& scratch) const {
  Blob none;
  Blob& place =
      answer.outcome && !answer.outcome->batches.empty() ? answer.outcome->batches.front().edges : none;
  Blob kept = std::exchange(place, {});
  scratch.clear();
  pack(answer, scratch);
  const ByteView edges = (place = std::move(kept)).view();

  const std::span<uint8_t> room = body(answer.box);
  if (scratch.size() + edges.size() > room.size()) {
    unanswered()--;
    return Written::kNothing;
  }
  std::copy(edges.begin(), edges.end(), room.data() + scratch.size());
  std::copy(scratch.begin(), scratch.end(), room.data());
  head(answer.box).edge_bytes = edges.size();
  const bool is_last = --unanswered() == 0;
  head(answer.box).packed_bytes.store(scratch.size(), std::memory_order_release);
  return is_last ? Written::kLast : Written::kOneOfMany;
}

}  // namespace seamgrid::pool
