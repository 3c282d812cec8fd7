#pragma once

// What a slice tells its neighbours about its clusters, or about the trees of its forest.
//
// Two slices share the round between them, their *cut*. Every awake vertex of a cut is an owner in both, so a
// cluster that reaches a cut can be *named* there by any of those vertices, and no name has to be agreed.

#include <array>
#include <span>

#include "decode/kernel/buffer.h"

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

/// What the neighbours know of a cluster.
struct Border {
  std::array<Name, 2> names;  ///< By side.
  uint32_t known;             ///< Its defects, as a neighbour with a name for it counts them.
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

/// Works out what some links mean to each neighbour.
class NewsWriter {
 public:
  /// `borders` and `defects` are by owner, and say how things stood before the links.
  void write(std::span<const Border> borders, const uint32_t* defects, std::span<const Link> own,
             std::span<const Link> heard = {});

  /// Between names on that side. They close no cycle.
  std::span<const Link> news(Side side) const { return news_[side].all(); }
  /// Whether the links leave a cluster of theirs with names on both sides, and without the boundary.
  bool spans() const { return spans_; }

 private:
  struct Set {
    uint32_t parent;
    std::array<Name, 2> names;
    std::array<uint32_t, 2> untold;  ///< The defects that each neighbour hasn't heard of.
  };

  kernel::Buffer<Set> sets_;  ///< By owner. Only those of the links are valid.
  std::array<List<Link>, 2> news_;
  bool spans_ = false;
};

}  // namespace seamgrid::chain
