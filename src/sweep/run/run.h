#pragma once

#include "sweep/run/feeder.h"
#include "sweep/run/lag_spikes.h"
#include "sweep/run/run_workers.h"
#include "sweep/run/stream_count.h"
#include "sweep/run/stream_service.h"
#include "sweep/run/timeline.h"

namespace seamgrid {

struct NamedPlan {
  StreamName name;
  StreamPlan plan;
  std::string strong_id;  ///< Of its point.
};

/// Where one stream stands.
struct StreamState {
  Offers offers;
  Deliveries deliveries;
  bool on_cluster = true;  ///< Until it is known to be deleted.
  std::vector<Position> failed_shots;

  StreamCount count() const { return {deliveries.tally, failed_shots}; }
  /// A copy to show, with its counts of rounds in the user's.
  StreamState in(const UsersRounds& users) const {
    StreamState shown{offers, deliveries, on_cluster};
    for (Round* rounds :
         {&shown.offers.due, &shown.offers.acknowledged, &shown.offers.refused, &shown.deliveries.delivered,
          &shown.deliveries.wrong, &shown.deliveries.compared_with_reference})
      *rounds = users(*rounds);
    return shown;
  }
};

struct StreamOutcome : StreamState {
  Delays delays;
  Histogram ack_delays;  ///< See `AckTimer`.
  std::string failure;   ///< Why it could not go on, or "".

  /// Rounds that were saved and got no correction.
  Round missing() const { return offers.acknowledged - std::min(offers.acknowledged, deliveries.delivered); }
};

struct RunOutcome {
  std::vector<StreamOutcome> streams;  ///< As in the plans.
  Timeline timeline;                   ///< In the user's rounds, as `delivered_by_stop` is.
  LagSpikes spikes;                    ///< Of the streams with a clock, while it ran.
  Histogram lag_after_stop;            ///< Of the corrections that the timeline ends before.
  Histogram making_delays;             ///< See `Feeder`.
  double started_unix_s = 0;           ///< When the clocks did, by the wall clock.
  double clocked_seconds = 0;
  double drain_seconds = 0;  ///< From the stop of the clock to the last correction.
  Round delivered_by_stop = 0;
  bool interrupted = false;
  double server_cpu_seconds = 0;
  double client_cpu_seconds = 0;
  // Parts of the clients'.
  double reference_cpu_seconds = 0;
  double checking_cpu_seconds = 0;
};

struct RunProgress {
  double seconds = 0;
  bool draining = false;
  std::vector<StreamState> streams;
  Duration lag_p99{};  ///< Since the last report.
};

struct RunOptions {
  std::optional<double> seconds;
  size_t kept_failed_shots = 0;  ///< For each stream.
  /// After the clock stops, how long to wait while nothing at all gets further.
  Duration stall_timeout = std::chrono::seconds(60);
  /// How many times the user has asked to stop. Once stops the clock, and twice ends the wait.
  std::function<int()> stop_requests = [] { return 0; };
  /// Called once the streams are open, before any round is made. What it throws ends the run.
  std::function<void()> on_start = [] {};
  /// Stores the tallies, or throws. It is called every second at first, every ten in a long run, and at the
  /// end, never twice at once. A stream is deleted only after its last tally was stored.
  std::function<void(const std::vector<StreamState>&)> store = [](const std::vector<StreamState>&) {};
  /// The CPU time that this process has spent on other work, which the run's figures leave out. For any
  /// thread.
  std::function<double()> other_cpu_seconds = [] { return 0.0; };
  /// Called about once a second. It must not block.
  std::function<void(const RunProgress&)> on_progress = [](const RunProgress&) {};
};

/// Opens the streams, runs their clocks, waits for every saved round's correction, and deletes them. Throws
/// `Error` if the streams can't be opened; any later failure is in the outcome.
RunOutcome run_streams(const std::vector<NamedPlan>& plans, const StreamService& service,
                       const RunOptions& options);

}  // namespace seamgrid
