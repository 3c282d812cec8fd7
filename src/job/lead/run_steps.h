#pragma once

#include "job/lead/briefing.h"
#include "job/lead/errands.h"
#include "job/lead/lead_machine.h"
#include "job/lead/roster.h"

namespace seamgrid {

/// Decides a lead's changes to the catalog: it takes runs from the queue, creates their streams, starts their
/// clocks, ends them, and deletes their streams. Each change can be made twice.
class RunSteps {
 public:
  /// All must outlive this.
  RunSteps(LeadMachine& machine, const Roster& roster, LedRuns& runs, Errands& errands)
      : machine_(machine), roster_(roster), runs_(runs), errands_(errands) {}

  /// Only while a quorum is present.
  void step(const JobCatalog& catalog, Time now);
  /// Call it before an ended run leaves `runs`.
  void on_ended(const LedRun& run);

 private:
  struct Watch {
    size_t most_open = 0;
    std::optional<Time> opened_at;  ///< When that last rose, or a majority was first ready.
    Time busy_at;                   ///< When its last errand began.
    std::optional<Time> lacks_room_since;
    std::optional<Time> waits_since;
  };

  void advance(const JobRecord& job, const JobCatalog& catalog, Time now);
  /// What keeps an active run from going on, or "".
  std::string obstacle_of(const JobRun& record, const JobCatalog& catalog) const;
  void tell_wait(const JobRecord& job, const JobCatalog& catalog, Time now);
  void open(const JobRecord& job, const PlannedRun& planned, const JobCatalog& catalog, Time now);
  void create_streams(const PlannedRun& planned, const RunNeeds& needs);
  void start_when_open(const PlannedRun& planned, Time now);
  /// Why its shots can't be finished, unless the room may come back: from streams outside jobs, from a larger
  /// run that fails first, or from one that goes on.
  std::optional<std::string> lack_of_room(const JobRun& run, const JobCatalog& catalog) const;
  void renew_lost_streams(const std::string& job, RunTag run);
  /// How a running run should end, if it should.
  std::optional<AdvanceRun> end_of(const JobRun& record, const LedRun& run, const JobCatalog& catalog) const;
  void finish(const JobRecord& job, AdvanceRun end, const JobCatalog& catalog);
  void change(const std::string& job, const AdvanceRun& step);

  void cancel_for_revoked_users(const JobCatalog& catalog);
  void start_next(const JobCatalog& catalog);
  void delete_orphans(const JobCatalog& catalog);
  void give_sign_of_majority(const JobCatalog& catalog, Time now);

  LeadMachine& machine_;
  const Roster& roster_;
  LedRuns& runs_;
  Errands& errands_;
  std::map<RunTag, Watch> watches_;      ///< Of active runs.
  std::map<StreamId, uint64_t> rounds_;  ///< For the cluster's count of deleted rounds.
  Time signed_at_ = Time::min();
};

}  // namespace seamgrid
