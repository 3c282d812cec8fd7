#pragma once

#include <nlohmann/json.hpp>

#include "base/clock.h"
#include "base/error.h"
#include "control/control_messages.h"

namespace seamgrid {

/// A node's replica of a job's stream. `JobCursor::rest` holds the whole state of its cursor.
struct JobReplica {
  StreamSighting sighting;
  Time used_at;
};

/// A node's part in jobs, as its control port and its loop see it. job/host/job_host.h has it. This one is
/// for a node that takes none.
class JobService {
 public:
  /// Any thread may call it, also once the link has gone.
  using SendToGenerator = std::function<void(Blob mail)>;

  virtual ~JobService() = default;

  // For the control port's threads. They may block.

  /// The packed reply. Throws `Error` if the caller may not ask that.
  virtual Bytes answer(const Caller&, const JobRequest&) { throw Unavailable("it takes no part in jobs"); }
  /// Adds what the node lacks of jobs' files, and says if its generator can't run.
  virtual void add_to(NodeStatus&) {}
  /// For the status page: by id, what the running jobs have counted.
  virtual nlohmann::ordered_json jobs_json() { return nlohmann::ordered_json::object(); }

  // For the node's loop. They don't block.
  // NOLINTBEGIN(performance-unnecessary-value-param): overrides keep their arguments.
  /// Those that have changed. With `is_whole`, each of the node's has now been given at least once.
  virtual void on_replicas(std::vector<JobReplica> /*changed*/, bool /*is_whole*/) {}
  /// Its generator has a new link, or with null has none.
  virtual void on_link(SendToGenerator /*send*/) {}
  virtual void on_mail(Blob /*mail*/) {}
  // NOLINTEND(performance-unnecessary-value-param)
};
}  // namespace seamgrid
