#include "job/queue.h"

#include <algorithm>

#include "job/policy.h"

namespace seamgrid {

const JobRecord* next_to_start(const JobCatalog& catalog, double cores) {
  double taken = 0;
  std::map<std::string, double> taken_by;
  std::map<std::string, uint64_t> being_opened;
  std::vector<const JobRecord*> queued;
  for (const auto& [id, job] : catalog.jobs) {
    const JobRun& run = job.current();
    if (run.state == RunState::kQueued) queued.push_back(&job);
    if (!run.is_active()) continue;
    taken += run.cores;
    taken_by[job.owner] += run.cores / catalog.users.at(job.owner).weight;
    for (const auto& [user, streams] : run.streams)
      being_opened[user] += run.state == RunState::kOpening ? streams : 0;
  }
  // A user's limit on streams is nobody else's business, so such a run holds up no other.
  std::erase_if(queued, [&](const JobRecord* job) {
    return std::ranges::any_of(job->current().streams, [&](const auto& own) {
      return own.second != 0 &&
             own.second + being_opened[own.first] > catalog.users.at(own.first).free_streams;
    });
  });
  if (queued.empty()) return nullptr;
  const JobRecord* const first = std::ranges::min(queued, {}, [&](const JobRecord* job) {
    return std::tuple(job->current().cores != 0, taken_by[job->owner], job->current().submitted_ms);
  });
  const double wanted = first->current().cores;
  return wanted == 0 || taken == 0 || taken + wanted <= JobPolicy::kUsableShare * cores ? first : nullptr;
}

}  // namespace seamgrid
