#pragma once

#include <map>

#include "decode/schedule.h"
#include "noise/sampler.h"
#include "sweep/check/tally.h"
#include "sweep/run/stream_plan.h"

namespace seamgrid::simulator {

/// What the reference decoder makes of the noise that a plan draws, as one stream that nothing disturbs.
class DrawnNoise {
 public:
  struct Decoded {
    RoundLists edges;
    /// The observables that the segment's errors flip, plus those that its edges do.
    uint64_t mistakes = 0;
  };

  /// The stream has `rounds` in all. A finite shot is sealed there, and an endless one ends.
  DrawnNoise(StreamPlan plan, Round rounds) : plan_(std::move(plan)), rounds_(rounds) {}

  Round rounds() const { return rounds_; }
  /// So many rounds from that one on.
  Sample draw(Round first, Round rounds) const;
  /// Of the segment that starts at that round.
  const Decoded& segment_at(Round round);
  /// The whole shots before that round, which starts a segment or ends the stream.
  Tally tally_before(Round round);

 private:
  Round shot_length() const { return plan_.shot_length != kEndless ? plan_.shot_length : rounds_; }

  const StreamPlan plan_;
  const Round rounds_;
  std::map<Round, Decoded> decoded_;
  std::vector<uint64_t> errors_{0};  ///< In the first so many shots.
};

}  // namespace seamgrid::simulator
