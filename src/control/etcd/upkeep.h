#pragma once

#include "control/etcd/etcd.h"

namespace seamgrid {

struct UpkeepPolicy {
  /// etcd's default. Once a member's file passes it, that member raises an alarm, and all refuse writes.
  static constexpr uint64_t kQuotaBytes = uint64_t{2} << 30;
  /// A file never shrinks by itself. One of this size is rewritten, if that frees `kWorthFreeing`.
  static constexpr uint64_t kLargeBytes = kQuotaBytes / 2;
  static constexpr uint64_t kWorthFreeing = kQuotaBytes / 8;
  /// So a file that reaches the quota is either rewritten, or holds at least this much that is in use.
  static constexpr uint64_t kFullBytes = kQuotaBytes - kWorthFreeing;
  static_assert(kLargeBytes < kFullBytes);
};

enum class Upkeep : uint8_t {
  kNothingAmiss,
  kDisarmed,  ///< The alarm may have been for damage, so the store must be checked.
  kFull,      ///< Of what is in use.
};

/// What an operator of etcd would do for a voter. An alarm outlasts its cause, restarts and its member, so
/// any voter ends it. A member that still has the cause raises it again. Throws `Unavailable`.
Upkeep keep_up(Etcd& etcd, const Member& self);

}  // namespace seamgrid
