#pragma once

#include "job/lead/led_run.h"

namespace seamgrid {

using LedRuns = std::map<RunTag, LedRun>;

/// What a lead and one generator have told each other, so that each visit carries only what has changed.
///
/// A generator is told of its *own* points: those with a stream on its node, and the unlogged ones that it
/// keeps. The lead's own generator is told of all, so that one node can give them to users.
class Briefing {
 public:
  /// The generator's place among the members.
  struct Seat {
    size_t place = 0;
    size_t members = 1;
    bool gets_all = false;
    bool operator==(const Seat&) const = default;
  };

  /// Fills in the visit's `follower` and `runs`, and takes what it puts there as told.
  void write(const LedRuns& runs, const Seat& seat, Visit& visit);
  /// Whether `write` left out some points for want of room.
  bool has_more() const { return has_more_; }
  /// Of the last visit that was written.
  void on_reply(const LedRuns& runs, const VisitReply& reply);
  /// That visit may not have arrived.
  void on_lost();
  /// Call it when a run leaves the lead's, since it may come back with nothing counted.
  void forget(RunTag run) { runs_.erase(run); }

 private:
  struct Run {
    bool is_known = false;  ///< To the generator, by its last reply. It is told nothing until then.
    uint64_t heard = 0;
    uint64_t counting = 0;  ///< It has been told all changes up to this one.
    uint64_t turn = 0;      ///< When it last had one, by `turns_`.
    std::optional<Seat> seat;
    /// Its own points, each with the counting whose figures it was last told.
    std::map<uint32_t, uint64_t> points;

    void untell();
  };

  static void choose_points(const LedRun& led, const Seat& seat, Run& run);
  /// Takes their size from `bytes`, and stops at none.
  static ProgressNews tell(const LedRun& led, Run& run, size_t& bytes);

  uint64_t follower_ = 0;
  std::map<RunTag, Run> runs_;  ///< Those of the last visit. Invariant: the lead has each.
  uint64_t turns_ = 0;
  bool has_more_ = false;
};

}  // namespace seamgrid
