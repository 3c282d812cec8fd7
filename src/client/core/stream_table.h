#pragma once

#include <algorithm>
#include <ranges>
#include <vector>

#include "catalog/catalog.h"

namespace seamgrid {

/// Objects by their stream's id, of which several may have the same. Each message looks one up, long after it
/// was last in the cache. This sorted array stays there, where a hash table's nodes would cost three misses.
template <class Object>
class StreamTable {
 public:
  struct Entry {
    StreamId id;
    Object* object;
  };

  void add(StreamId id, Object& object) { entries_.insert(find(id).end(), {id, &object}); }
  /// Does nothing if it isn't here.
  void remove(StreamId id, const Object& object) {
    const auto same_id = find(id);
    if (const auto at = std::ranges::find(same_id, &object, &Entry::object); at != same_id.end())
      entries_.erase(at);
  }
  /// Adding or removing any object ends the range's life.
  auto find(StreamId id) const { return std::ranges::equal_range(entries_, id, {}, &Entry::id); }

  auto from(StreamId id) const { return std::ranges::subrange(find(id).begin(), entries_.end()); }

  size_t size() const { return entries_.size(); }
  bool empty() const { return entries_.empty(); }
  auto begin() const { return entries_.begin(); }
  auto end() const { return entries_.end(); }

 private:
  std::vector<Entry> entries_;
};

}  // namespace seamgrid
