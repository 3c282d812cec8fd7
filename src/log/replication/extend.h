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
  /// Marks of the sender's log. The entries must lead to each one that lies among them.
  std::span<const Mark> known;
  /// The running hash after the entries, if this process has already worked it out from them.
  std::optional<EndHash> checked_hash;
};

enum class Extended : uint8_t {
  kJoined,   ///< The excerpt starts within the replica's log, which has taken what it may.
  kGap,      ///< The replica lacks the mark where it starts.
  kInvalid,  ///< Damaged, malformed or too long. Nothing changed.
  kForked,   ///< At odds with what is committed. Nothing changed.
  kDoubted,  ///< `Gate::trust` or `Gate::may_truncate` said no. Nothing changed.
};

/// What stands between an excerpt and the log. By default nothing does, as suits another replica's.
struct Gate {
  /// Asked once, with the cost of the new rounds that are said to be recovered or committed.
  std::function<bool(uint64_t)> trust = [](uint64_t) { return true; };
  /// Asked about each entry past those. Its first false ends the excerpt.
  std::function<bool(const Entry&)> admit = [](const Entry&) { return true; };
  /// Asked before uncommitted entries are dropped.
  std::function<bool()> may_truncate = [] { return true; };
};

/// The one way in which a replica's log grows. Entries are taken if they are committed, continue the
/// replica's own epoch, or let it move to a later one in a single step.
/// Invariant: no committed entry is dropped, and a log that moves to an epoch has all of its base, and
/// nothing past the excerpt.
Extended extend(Store& store, Replica& replica, const Excerpt& excerpt, const Gate& gate = {});

}  // namespace seamgrid::roundlog
