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

/// Serves items in the order of their `start_by`, which keeps the longest wait least, until an owner has
/// taken an allowance of time without its queue running empty. Such backlogs go behind everyone else, and get
/// equal time: first by owner, and within an owner by stream. Nobody gains credit by idling.
template <class Item>
class FairQueue {
 public:
  bool empty() const { return owners_.empty(); }

  void push_back(const Share& share, Item item, Time start_by) {
    entries_of(share, start_by).push_back({std::move(item), start_by});
  }
  /// Ahead of the same stream's other items.
  void push_front(const Share& share, Item item, Time start_by) {
    entries_of(share, start_by).push_front({std::move(item), start_by});
  }

  Item& front() { return least(least(owners_)->second.held)->second.held.front().item; }

  /// Whether the owner of `front` is past its allowance, and has had most of the time while others had some.
  bool front_is_a_hogs() const {
    const auto& owner = least(owners_)->second;
    const Duration of_others = taken_ - owner.all_taken_before - owner.taken;
    return owner.was_charged && of_others != Duration() && owner.taken > of_others;
  }

  /// Removes `front`, and charges its owner and stream.
  void pop(Duration cost, Duration allowance) {
    const auto owner = least(owners_);
    Streams& streams = owner->second.held;
    const auto stream = least(streams);
    std::deque<Entry>& entries = stream->second.held;
    taken_ += cost;
    owner->second.taken += cost;
    if (owner->second.taken > allowance) {
      owner->second.charge(cost);
      stream->second.charge(cost);
    }
    entries.pop_front();
    if (entries.empty()) {
      streams.erase(stream);
    } else {
      stream->second.start_by = entries.front().start_by;
    }
    if (streams.empty()) {
      owners_.erase(owner);
    } else {
      owner->second.start_by = least(streams)->second.start_by;
    }
  }

 private:
  struct Entry {
    Item item;
    Time start_by;
  };
  template <class Held>
  struct Account {
    Duration served{};  ///< It starts level with the least served.
    bool was_charged = false;
    Time start_by;
    Duration taken{};             ///< Since it started to wait. Kept for owners.
    Duration all_taken_before{};  ///< `taken_` at that time.
    Held held;                    ///< Never empty.

    auto rank() const { return std::tuple(served, was_charged, start_by); }
    void charge(Duration cost) {
      served += cost;
      was_charged = true;
    }
  };
  using Streams = std::map<uint64_t, Account<std::deque<Entry>>>;

  static auto least(auto& accounts) {
    return std::ranges::min_element(accounts, {}, [](const auto& entry) { return entry.second.rank(); });
  }

  auto& join(auto& accounts, uint64_t key, Time start_by) {
    auto found = accounts.find(key);
    if (found == accounts.end()) {
      const Duration level = accounts.empty() ? Duration() : least(accounts)->second.served;
      found =
          accounts.insert({key, {.served = level, .start_by = start_by, .all_taken_before = taken_}}).first;
    }
    found->second.start_by = std::min(found->second.start_by, start_by);
    return found->second.held;
  }

  std::deque<Entry>& entries_of(const Share& share, Time start_by) {
    return join(join(owners_, share.owner, start_by), share.stream, start_by);
  }

  std::map<uint64_t, Account<Streams>> owners_;
  Duration taken_{};
};

}  // namespace seamgrid::pool
