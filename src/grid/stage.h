#pragma once

#include <map>
#include <vector>

#include "grid/box.h"
#include "grid/settle_tree.h"

namespace seamgrid {

/// What a unit has yet to send, by neighbour. All that it writes to one in a step goes as one message.
using Mail = std::map<BoxIndex, Bytes>;

/// One unit's share of a stage of a window's decoding. A stage is a series of phases. In each, the units work
/// and write to their neighbours until none has anything left to do, and then all learn the OR of their
/// flags.
class Stage {
 public:
  virtual ~Stage() = default;

  /// While false, messages wait.
  virtual bool wants_messages() const { return true; }
  /// Takes in a message of this phase. It may come before the phase's first `work`.
  virtual void receive(BoxIndex from, MessageReader message) = 0;
  /// Returns true if there is more to do without a new message.
  virtual bool work(Kernel& kernel, Mail& mail) = 0;
  /// Asked when the unit is idle.
  virtual Flags flags() { return 0; }
  /// Starts the next phase, or returns false if the stage is over.
  virtual bool next_phase(Flags /*flags*/) { return false; }
};

/// What a unit starts a pass of the rule with. All of it outlives the pass.
struct PassInput {
  const Box& box;
  RoundsView defects;                    ///< From `Box::select_defects`.
  std::span<const LoweredEdge> lowered;  ///< At least all those with an end in the box.
  Effort effort;
};

/// How a pass of the rule ended, for one box.
struct PassResult {
  bool failed = false;
  std::vector<SlabEdge> edges;  ///< Those whose lower end is in the box.
  uint64_t defects_grown = 0;   ///< Of all passes so far.
};

}  // namespace seamgrid
