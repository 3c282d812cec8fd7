#pragma once

// What a slice tells its neighbours about its clusters, or about the trees of its forest.
//
// Two slices share the round between them, their *cut*. Every awake vertex of a cut is an owner in both, so a
// cluster that reaches a cut can be *named* there by any of those vertices, and no name has to be agreed.

#include <algorithm>
#include <array>
#include <bit>
#include <span>
#include <utility>
#include <vector>

#include "decode/kernel/buffer.h"
#include "grid/message.h"

namespace seamgrid::chain {

enum Side : uint8_t { kEarlier, kLater };
inline constexpr std::array kSides{kEarlier, kLater};
constexpr Side opposite(Side side) { return side == kEarlier ? kLater : kEarlier; }

/// A vertex's place in a cut, plus 1.
using Name = uint32_t;
constexpr Name kNoName = 0;
/// The highest, so that the greater of two names does for both clusters.
constexpr Name kBoundaryName = UINT32_MAX;

/// `a` and `b` are now one cluster, which has so many more defects that the reader can't see. They may be
/// equal. In a letter they are names, and in a slice they are owners.
struct Link {
  uint32_t a;
  uint32_t b;
  uint32_t defects;
};

/// A vertex that woke on a cut, in a letter.
struct Woken {
  Name name;
  uint32_t claimant;  ///< The writer's number for the cluster that claimed it, or 0 if it woke with its mate.
  Name claimant_name;
};

/// Appends nothing if there is none.
inline void put_news(Bytes& letter, std::span<const Woken> woken, std::span<const Link> links) {
  if (woken.empty() && links.empty()) return;
  put(letter, static_cast<uint32_t>(woken.size()));
  put_all(letter, woken);
  put_all(letter, links);
}

/// What the neighbours know of a cluster, by side.
struct Border {
  std::array<Name, 2> names;
  std::array<uint32_t, 2> told;  ///< Its defects, as that neighbour counts them. Invariant: 0 without a name.

  bool has_name() const { return std::bit_cast<uint64_t>(names) != 0; }
  bool spans() const { return std::min(names[kEarlier], names[kLater]) != kNoName; }
  void tell_all(uint32_t defects) {
    for (const Side side : kSides) told[side] = names[side] != kNoName ? defects : 0;
  }
};

/// A list that grows without clearing its memory, and that loops may fill without branches.
template <class T>
struct List {
  kernel::Buffer<T> items;
  size_t size = 0;

  /// Where `more` items can be written.
  T* extend(size_t more) { return items.room(size + more) + size; }
  void push(const T& item) {
    *extend(1) = item;
    size++;
  }
  std::span<T> all() const { return {items.data(), size}; }
};

/// The root of an owner's set. It halves the path.
inline uint32_t find_root(uint32_t* parents, uint32_t owner) {
  for (owner = parents[owner]; parents[owner] != owner;)
    [[unlikely]] owner = parents[owner] = parents[parents[owner]];
  return owner;
}

/// Disjoint sets of owners, as columns. The least owner of a set is its root, so the boundary always is one.
struct Sets {
  uint32_t* parents;
  uint32_t* defects;  ///< By root.
  Border* borders;    ///< By root.

  uint32_t find(uint32_t owner) const { return find_root(parents, owner); }
  /// Of two roots, which may be the same.
  void join(uint32_t a, uint32_t b) const {
    const uint32_t root = std::min(a, b);
    const uint32_t moved = std::exchange(defects[a ^ b ^ root], 0);
    defects[root] += moved;
    parents[a ^ b ^ root] = root;
  }
};

/// What some joins mean to each neighbour.
struct News {
  std::array<List<Link>, 2> links;  ///< Between names on that side. They close no cycle.
  List<uint32_t> changed;           ///< The roots of the sets with a name that changed, perhaps repeated.
};

/// Joins sets, and writes the news of that in the same pass. Only a set with a name costs more than the join.
class NewsWriter {
 public:
  /// It replaces `news`. At most `calls` calls of the other methods may follow, and then `finish`.
  NewsWriter(Sets sets, News& news, size_t calls)
      : sets_(sets),
        news_(news),
        next_{news.links[kEarlier].items.room(2 * calls), news.links[kLater].items.room(2 * calls)},
        changed_(news.changed.items.room(calls)) {}

  /// Returns the root that was absorbed, or 0 if they were one set.
  [[gnu::always_inline]] uint32_t join(uint32_t one, uint32_t other) {
    const uint32_t a = sets_.find(one);
    const uint32_t b = sets_.find(other);
    const uint32_t root = std::min(a, b);
    const uint32_t absorbed = a ^ b ^ root;
    sets_.join(a, b);
    // Fills come in the order of their rounds, so this is seldom mispredicted.
    if ((sets_.borders[a].has_name() || sets_.borders[b].has_name()) && a != b) join_borders(root, absorbed);
    return a != b ? absorbed : 0;
  }

  /// With no defects, it notes that the caller has added some.
  void gain(uint32_t owner, uint32_t defects) {
    const uint32_t root = *changed_ = sets_.find(owner);
    sets_.defects[root] += defects;
    changed_ += sets_.borders[root].has_name() ? 1 : 0;
  }

  /// The neighbour knows of a vertex by this name, with so many defects.
  void add_name(uint32_t owner, Side side, Name name, uint32_t told) {
    const uint32_t root = *changed_ = sets_.find(owner);
    Border& border = sets_.borders[root];
    const Name known = border.names[side];
    *next_[side] = {known, name, 0};
    next_[side] += known != kNoName ? 1 : 0;
    changed_ += known != kNoName ? 0 : 1;
    border.names[side] = known != kNoName ? known : name;
    border.told[side] += told;
  }

  /// Tells the defects that the sets have gained.
  void finish();

 private:
  [[gnu::always_inline]] void join_borders(uint32_t root, uint32_t absorbed) {
    Border& kept = sets_.borders[root];
    const Border other = sets_.borders[absorbed];
#pragma GCC unroll 2
    for (const Side side : kSides) {
      const Name name = kept.names[side];
      *next_[side] = {name, other.names[side], 0};
      next_[side] += std::min(name, other.names[side]) != kNoName ? 1 : 0;
      kept.names[side] = std::max(name, other.names[side]);
      kept.told[side] += other.told[side];
    }
    *changed_++ = root;
  }

  const Sets sets_;
  News& news_;
  std::array<Link*, 2> next_;
  uint32_t* changed_;
};

inline void NewsWriter::finish() {
  news_.changed.size = changed_ - news_.changed.items.data();
  for (uint32_t& root : news_.changed.all()) {
    root = sets_.find(root);
    Border& border = sets_.borders[root];
#pragma GCC unroll 2
    for (const Side side : kSides) {
      const Name name = border.names[side];
      const uint32_t untold = name != kNoName ? sets_.defects[root] - border.told[side] : 0;
      *next_[side] = {name, name, untold};
      next_[side] += std::min(root, untold) != 0 ? 1 : 0;
      border.told[side] += untold;
    }
  }
  for (const Side side : kSides) news_.links[side].size = next_[side] - news_.links[side].items.data();
}

/// Works out what one neighbour's links mean to the other, on copies of the few sets that they touch. It
/// takes them as they come, so that the last few cost little.
class Relay {
 public:
  void start();
  /// There are `owners` in `sets`, which must not be joined between `start` and `finish`.
  void add(Sets sets, size_t owners, std::span<const Link> links, Side to);
  /// The news lasts until the next `start`.
  std::span<const Link> finish();

 private:
  /// Of a set. They are numbered from the boundary's on, and the least of a set is its root.
  struct Copy {
    uint32_t owner;  ///< The original's root.
    Name name;
    uint32_t untold;  ///< Defects. Invariant: 0 unless it is a root.
  };

  List<Copy> copies_;
  kernel::Column parents_;         ///< By copy.
  std::vector<uint32_t> copy_of_;  ///< By owner. Invariant: 0 unless it is among `copies_`.
  List<Link> news_;
};

}  // namespace seamgrid::chain
