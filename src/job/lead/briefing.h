#pragma once

#include "job/lead/led_run.h"

namespace seamgrid {

using LedRuns = std::map<RunTag, LedRun>;

/// What a lead and one generator have told each other, so that each visit carries only what has changed.
///
/// Every generator is told of every point. Users and new leads ask any majority, which must have them all.
class Briefing {
 public:
  /// Fills in the visit's `follower` and `runs`, and takes what it puts there as told.
  void write(const LedRuns& runs, Visit& visit);
  /// Whether `write` left out some points for want of room.
  bool has_more() const { return has_more_; }
  /// Of the last visit that was written.
  void on_reply(const VisitReply& reply);
  /// That visit may not have arrived.
  void on_lost();
  /// Whether the generator has answered for the run, and is known to have all of that counting.
  bool has_taken(RunTag run, uint64_t counting) const {
    return runs_.contains(run) && runs_.at(run).taken == counting;
  }
  /// Call it when a run leaves the lead's, since it may come back with nothing counted.
  void forget(RunTag run) { runs_.erase(run); }

 private:
  struct Run {
    bool is_known = false;  ///< To the generator, by its last reply. It is told nothing until then.
    uint64_t heard = 0;
    uint64_t counting = 0;  ///< It has been told all changes up to this one.
    uint64_t turn = 0;      ///< When it last had one, by `turns_`.
    std::optional<uint64_t> taken;
    std::vector<uint64_t> told;  ///< By point: the counting whose figures it was last told.

    void untell();
  };

  /// Takes their size from `bytes`, and stops at none.
  static ProgressNews tell(const LedRun& led, Run& run, size_t& bytes);

  uint64_t follower_ = 0;
  std::map<RunTag, Run> runs_;  ///< Those of the last visit. Invariant: the lead has each.
  uint64_t turns_ = 0;
  bool has_more_ = false;
};

}  // namespace seamgrid
