#pragma once

#include <cstdint>
#include <numeric>
#include <span>
#include <vector>

namespace seamgrid {

/// Items grouped by a small key, in flat arrays.
template <class Item>
struct Buckets {
  std::vector<uint32_t> starts;  ///< Bucket k has items starts[k] up to starts[k + 1].
  std::vector<Item> items;

  /// Calls `list(add)` twice. Each time it must call `add(key, item)` for the same items.
  template <class List>
  Buckets(size_t keys, const List& list) : starts(keys + 2) {
    list([&](size_t key, const Item&) { starts[key + 2]++; });
    std::partial_sum(starts.begin(), starts.end(), starts.begin());
    items.resize(starts.back());
    list([&](size_t key, const Item& item) { items[starts[key + 1]++] = item; });
    starts.pop_back();
  }

  std::span<Item> operator[](size_t key) {
    return {items.data() + starts[key], items.data() + starts[key + 1]};
  }
  std::span<const Item> operator[](size_t key) const {
    return {items.data() + starts[key], items.data() + starts[key + 1]};
  }
};

}  // namespace seamgrid
