#pragma once

#include <map>
#include <optional>

#include "decode/segment_steps.h"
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
  /// The same edges, until the next call. The reference would take most of the time of a test with millions
  /// of rounds, so most of a long stream's are the kernel's, run here on nothing but this noise.
  const RoundLists& edges_at(Round round);
  /// The whole shots before that round, which starts a segment or ends the stream.
  Tally tally_before(Round round);

 private:
  Round shot_length() const { return plan_.shot_length != kEndless ? plan_.shot_length : rounds_; }
  Segment segment_from(Round round) const;

  const StreamPlan plan_;
  const Round rounds_;
  std::map<Round, Decoded> decoded_;
  std::optional<KernelModel> kernel_model_;
  Corrections latest_;
  std::map<Round, std::vector<EdgeIndex>> carried_into_;  ///< By the segments that `edges_at` has given.
  std::vector<uint64_t> errors_{0};                       ///< In the first so many shots.
};

}  // namespace seamgrid::simulator
