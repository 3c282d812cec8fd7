#pragma once

#include <condition_variable>
#include <deque>

#include "catalog/keys.h"
#include "control/control_client.h"

namespace seamgrid {

/// Passes the writes that a node's watch receives on to the nodes that follow the same member of etcd. etcd's
/// gateway takes about 50 us for each write and watcher, on one thread, and a job makes thousands of writes
/// at once. See journal/decisions/catalog-fan-out.md.
class WriteRelay {
 public:
  struct Policy {
    using Ms = std::chrono::milliseconds;

    /// A node stops watching another's etcd once so many writes come between two of its looks.
    static constexpr size_t kManyWrites = 16;
    /// It watches again after so long without any, since it must otherwise keep asking.
    static constexpr Duration kCalmAfter = Ms(1000);
    /// After a failure it watches for so long, however many writes there are.
    static constexpr Duration kRestAfterFailure = Ms(5000);
    /// For the writes to reach the node that is asked.
    static constexpr Duration kWait = Ms(1000);
    static constexpr Duration kTimeout = Ms(1500);
    static constexpr Duration kKeepFor = Ms(5000);
    static constexpr size_t kMostBytes = size_t{8} << 20;
    static_assert(kWait < kTimeout && 2 * kTimeout < kKeepFor);
  };

  /// `peers` must outlive this.
  WriteRelay(NodeId self, const ControlClient& peers) : self_(self), peers_(peers) {}

  NodeId self() const { return self_; }

  // For any threads.
  /// `writes` are whole transactions, the first of which follows revision `after`.
  void add(uint64_t etcd_member, uint64_t after, std::vector<EtcdEntry> writes);
  /// Throws `Unavailable` unless it has them all, or soon gets them.
  std::vector<EtcdEntry> answer(const AskWrites& wanted);

  /// For one thread. Nothing if that node doesn't give them.
  std::optional<std::vector<EtcdEntry>> ask(const Member& node, const AskWrites& wanted);

 private:
  struct Arrival {
    Time time;
    size_t bytes = 0;
    std::vector<EtcdEntry> writes;  ///< Not empty.
  };

  const NodeId self_;
  const ControlClient& peers_;

  std::mutex mutex_;  ///< Guards all down to `bytes_`.
  std::condition_variable signal_;
  // Invariant: `arrivals_` has all of that member's writes after the first revision and up to the second.
  uint64_t etcd_member_ = 0;
  uint64_t after_ = 0;
  uint64_t through_ = 0;
  std::deque<Arrival> arrivals_;
  size_t bytes_ = 0;

  std::optional<ControlClient::Link> link_;
  std::pair<uint64_t, uint64_t> linked_for_;  ///< The member of etcd, and the `refusals_version`.
};

}  // namespace seamgrid
