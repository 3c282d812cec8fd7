#pragma once

#include "log/storage/store.h"

namespace seamgrid::roundlog {

/// Part of someone's log: a writer's, or another replica's.
struct Excerpt {
  Epoch epoch;     ///< Whose log it is.
  Index base = 0;  ///< A replica may claim the epoch only if it has this many of its entries.
  Index commit = 0;
  Mark after;
  std::span<const Entry> entries;
};

enum class Extended : uint8_t {
  kJoined,   ///< The excerpt starts within the replica's log, which has taken what it may.
  kGap,      ///< The replica lacks the mark where it starts.
  kInvalid,  ///< Malformed, too long, or at odds with what is committed. Nothing changed.
};

/// The one way in which a replica's log grows. Committed entries are always taken. Others are taken if they
/// continue the replica's own epoch, or let it move to a later one in a single step. `admit` is asked about
/// each entry past both `base` and `commit`, and its first false ends the excerpt.
Extended extend(Store& store, Replica& replica, const Excerpt& excerpt,
                const std::function<bool(const Entry&)>& admit);

}  // namespace seamgrid::roundlog
