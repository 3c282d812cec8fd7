#pragma once

#include <atomic>

#include "pool/messages.h"

namespace seamgrid::pool {

/// The shared memory in which the boxes of one grid answer, with a slot for each. The pool reads the edges in
/// place, and is woken only by the last box. Nobody waits for anybody here, so a box may stop or die at any
/// instruction: its slot is then whole or empty.
class AnswerSheet {
 public:
  /// For a window of so many bytes. It has room for about twice a box's usual answer.
  static size_t size_for(uint32_t boxes, size_t input_bytes);

  /// `memory` starts a cache line.
  AnswerSheet(std::span<uint8_t> memory, uint32_t boxes);

  // For the pool.

  /// Before any box starts.
  void clear() const;
  /// Nothing while the slot is empty. The edges are valid until the memory is used again.
  std::optional<Answer> read(BoxIndex box) const;

  // For a box.

  /// Makes `write` quick.
  void warm_up(BoxIndex box) const;
  enum class Written : uint8_t {
    kNothing,  ///< The answer is too long, and must go another way.
    kOneOfMany,
    /// The pool must be woken. If another box is held up just then, the pool finds its answer at a later
    /// look.
    kLast,
  };
  /// At most once for each box. The memory may be another grid's as soon as the pool has the answer.
  Written write(Answer& answer, Bytes& scratch) const;

 private:
  /// Starts a slot. The answer follows, packed without its edges, and then those.
  struct Head {
    std::atomic<uint32_t> packed_bytes;  ///< 0 while it is empty.
    uint32_t edge_bytes;
  };

  std::atomic<uint32_t>& unanswered() const {
    return *reinterpret_cast<std::atomic<uint32_t>*>(memory_.data());
  }
  Head& head(BoxIndex box) const;
  std::span<uint8_t> body(BoxIndex box) const;

  std::span<uint8_t> memory_;
  uint32_t boxes_;
  size_t slot_bytes_;
};

}  // namespace seamgrid::pool
