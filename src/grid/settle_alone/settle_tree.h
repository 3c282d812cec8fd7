#pragma once

#include <optional>
#include <vector>

#include "grid/message.h"
#include "grid/window_part.h"

namespace seamgrid {

/// A protocol's own bits, which the tree ORs over all units.
using Flags = uint32_t;

/// How a phase ended, for the whole grid.
struct Verdict {
  Flags flags = 0;
  uint32_t exchanges = 0;
};

/// One unit's node of the tree that detects the end of a phase: every unit is idle and no message is in
/// flight.
///
/// A message's hop is one more than the highest hop that its sender has received in the phase. An idle unit
/// reports, for each hop, how many messages it has sent less how many it has received. The phase has ended if
/// each hop's sum is 0, even though the reports were made at different times. All messages of hop 1 were sent
/// before their senders' first reports, so they are counted, and so was their receipt. The same reports then
/// count all messages of hop 2, and so on.
class SettleTree {
 public:
  SettleTree(BoxIndex box, uint32_t units);

  uint32_t phase() const { return phase_; }
  uint32_t next_hop() const { return highest_received_ + 1; }
  uint64_t messages_sent() const { return messages_sent_; }

  void count_sent(uint32_t hop) { count(hop, 1); }
  void count_received(uint32_t hop);

  /// Whether a message is for `receive`. Others start with their hop, which is never 0.
  static bool is_tree_message(ByteView message) { return MessageReader(message).get<uint32_t>() == 0; }
  void receive(BoxIndex from, ByteView message);

  /// Call when the unit is idle. If the phase has ended, starts the next one.
  std::optional<Verdict> settle(Flags flags, Outbox& outbox);

 private:
  /// Of a subtree.
  struct Report {
    uint32_t version = 0;  ///< 0 until the first of the phase.
    Flags flags = 0;
    std::vector<int32_t> in_flight;  ///< By hop, from 1.
  };
  void count(uint32_t hop, int32_t change);
  std::optional<Report> sum_reports(Flags flags) const;
  void send(BoxIndex to, const Report& report, Outbox& outbox);

  BoxIndex box_;
  std::vector<BoxIndex> children_;
  uint32_t phase_ = 0;
  uint32_t highest_received_ = 0;
  uint64_t messages_sent_ = 0;
  std::vector<int32_t> in_flight_;  ///< This unit's, by hop.
  std::vector<Report> reports_;     ///< The latest of each child.
  Report sent_;                     ///< The latest to the parent.
  std::optional<Report> final_;     ///< The root's sum, once it is balanced.
};

}  // namespace seamgrid
