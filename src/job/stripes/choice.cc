#include "job/stripes/choice.h"

#include <cmath>

#include "job/policy.h"

namespace seamgrid {

uint32_t substreams_for(double cores, const StripingRoom& room) {
  if (room.units <= 0 || cores <= JobPolicy::kUsableShare * (room.units + 1)) return 1;
  const double wanted =
      std::ceil(JobPolicy::kChoiceOfMachines * JobPolicy::kRoomForAStripedStream * cores / room.units);
  return static_cast<uint32_t>(std::min<double>({wanted, double(room.nodes), kMostSubstreams}));
}

std::string why_job_cannot_stripe(const JobPlan& plan, const JobPlan::Entry& stored) {
  if (stored.unlogged || !stored.entry.rate) return "it has no `rate`";
  if (stored.entry.gaps) return "its point has `gaps`";
  // The substreams must know from the plan alone where the stream ends.
  const auto stops_its_point = [&](const JobPlan::Entry& other) {
    return other.strong_id == stored.strong_id && other.entry.stop_rules.max_errors;
  };
  if (std::ranges::any_of(plan.entries, stops_its_point))
    return "its point has `max_errors` or `max_relative_error`";
  return {};
}

void stripe_entries(JobPlan& plan, const std::vector<const SimulatedDevice*>& devices,
                    const StripingRoom& room, bool chooses) {
  for (JobPlan::Entry& stored : plan.entries) {
    stored.striping.reset();
    const std::optional<uint32_t> asked = stored.entry.substreams;
    const double cores = stored.stream_microcores / 1e6;
    const uint32_t substreams = asked.value_or(chooses ? substreams_for(cores, room) : 1);
    if (substreams == 1) continue;
    const Model& model = devices.at(stored.device)->model;
    std::string cause = why_job_cannot_stripe(plan, stored);
    if (cause.empty()) cause = why_not_striped(model, stored.shot_length);
    if (cause.empty() && !room.is_new_enough) cause = "some nodes are too old; upgrade them all";
    if (cause.empty()) {
      // A fast stream's stripe comes all at once, and a narrow one doesn't queue for a machine's units.
      constexpr Round kSegmentsIfFast = 4;
      const bool is_fast = stored.shot_length == kEndless && substreams_for(cores, room) > 1;
      const Round width = is_fast ? kSegmentsIfFast * model.windowing().core : 0;
      stored.striping = Striping::of(model, stored.shot_length, substreams, {}, width);
    } else if (asked) {
      throw Error("a stream with `substreams = {}` can't be striped, since {}", substreams, cause);
    }
  }
}

}  // namespace seamgrid
