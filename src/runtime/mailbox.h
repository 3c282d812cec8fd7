#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <utility>

namespace seamgrid {

/// A queue from any number of threads to one, first in and first out. No thread ever waits for another, even
/// for one that has lost its core. Senders must bound what they put in.
///
/// Senders push on a Treiber stack. The receiver takes the whole stack, and reverses it.
template <class Item>
class Mailbox {
 public:
  Mailbox() = default;
  Mailbox(const Mailbox&) = delete;
  Mailbox& operator=(const Mailbox&) = delete;
  ~Mailbox() {
    while (pop()) {
    }
  }

  void push(Item item) {
    auto* const letter = new Letter{std::move(item), newest_.load(std::memory_order_relaxed)};
    while (!newest_.compare_exchange_weak(letter->next, letter)) {
    }
  }

  // For the receiver.

  bool empty() const { return oldest_ == nullptr && newest_.load() == nullptr; }

  std::optional<Item> pop() {
    if (oldest_ == nullptr) collect();
    if (oldest_ == nullptr) return std::nullopt;
    const std::unique_ptr<Letter> letter(std::exchange(oldest_, oldest_->next));
    return std::move(letter->item);
  }

  /// Pops what is there now, but nothing that comes meanwhile. Returns how many.
  template <class Visit>
  size_t pop_all(const Visit& visit) {
    size_t count = 0;
    for (collect(); oldest_ != nullptr; count++) visit(*pop());
    return count;
  }

 private:
  struct Letter {
    Item item;
    Letter* next;
  };

  void collect() {
    if (newest_.load() == nullptr) return;
    Letter** end = &oldest_;
    while (*end != nullptr) end = &(*end)->next;
    for (Letter* rest = newest_.exchange(nullptr); rest != nullptr;) {
      Letter* const letter = std::exchange(rest, rest->next);
      letter->next = std::exchange(*end, letter);
    }
  }

  std::atomic<Letter*> newest_ = nullptr;
  Letter* oldest_ = nullptr;  ///< Invariant: all in this list are older than all in the stack.
};

}  // namespace seamgrid
