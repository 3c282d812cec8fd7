#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <tuple>

#include "base/clock.h"

namespace seamgrid::pool {

/// Whose work an item is.
struct Share {
  uint64_t owner = 0;
  uint64_t stream = 0;
};

/// Gives equal time to the owners that have items waiting, and within an owner to its streams. Whoever starts
/// to wait joins level with the least served, so it goes ahead of every backlog and gains no credit by
/// idling.
template <class Item>
class FairQueue {
 public:
  bool empty() const { return owners_.empty(); }

  /// Among those that have just started to wait, the earliest `start_by` goes first.
  void push_back(const Share& share, Item item, Time start_by) {
    items_of(share, start_by).push_back(std::move(item));
  }
  /// Ahead of the same stream's other items.
  void push_front(const Share& share, Item item, Time start_by) {
    items_of(share, start_by).push_front(std::move(item));
  }

  Item& front() { return least(least(owners_)->second.held)->second.held.front(); }

  /// Removes `front`, and charges its owner and stream.
  void pop(Duration cost) {
    const auto owner = least(owners_);
    const auto stream = least(owner->second.held);
    owner->second.charge(cost);
    stream->second.charge(cost);
    stream->second.held.pop_front();
    if (stream->second.held.empty()) owner->second.held.erase(stream);
    if (owner->second.held.empty()) owners_.erase(owner);
  }

 private:
  template <class Held>
  struct Account {
    Duration served{};
    bool was_charged = false;
    Time start_by;
    Held held;  ///< Never empty.

    auto rank() const { return std::tuple(served, was_charged, start_by); }
    void charge(Duration cost) {
      served += cost;
      was_charged = true;
    }
  };
  using Streams = std::map<uint64_t, Account<std::deque<Item>>>;

  static auto least(auto& accounts) {
    return std::ranges::min_element(accounts, {}, [](const auto& entry) { return entry.second.rank(); });
  }

  static auto& join(auto& accounts, uint64_t key, Time start_by) {
    if (const auto found = accounts.find(key); found != accounts.end()) return found->second.held;
    const Duration level = accounts.empty() ? Duration() : least(accounts)->second.served;
    auto& account = accounts[key];
    account.served = level;
    account.start_by = start_by;
    return account.held;
  }

  std::deque<Item>& items_of(const Share& share, Time start_by) {
    return join(join(owners_, share.owner, start_by), share.stream, start_by);
  }

  std::map<uint64_t, Account<Streams>> owners_;
};

}  // namespace seamgrid::pool
