#pragma once

#include "catalog/record.h"
#include "job/job_plan.h"
#include "protocol/job_news.h"

namespace seamgrid {

/// A running job whose first points have a stream each, and whose others are unlogged. None ever ends.
struct PointsJob {
  static constexpr RunTag kRun = 1;

  PointsJob(uint32_t clocked, uint32_t unlogged, RunTag run = kRun)
      : record{"job",
               "ada",
               "test",
               {{.tag = run, .state = RunState::kRunning, .streams = {{"ada", clocked}}}}} {
    JobPlan plan{.record = R"({"name": "test", "scale": 1})", .devices = {{}}};
    for (uint32_t i = 0; i < clocked + unlogged; ++i) {
      plan.entries.push_back({{.rate = i < clocked ? std::optional(100.0) : std::nullopt},
                              0,
                              10,
                              i >= clocked,
                              100,
                              fmt::format("point{}", i),
                              R"({"rounds": 10})",
                              "uf"});
    }
    const std::string text = write_record(plan);
    planned = std::make_shared<const PlannedRun>(record, record.runs[0], [&](RunTag, const JobFile&) {
      return Blob(Bytes(text.begin(), text.end()));
    });
  }

  /// Of the stream of that point, once it has counted so many shots.
  static StreamNews news(uint32_t point, uint64_t shots, RunTag run = kRun) {
    return {{run, point, point + 1, 10 * shots, 0, {.tally = Blob(pack(Tally{shots, shots / 100}))}}};
  }

  JobRecord record;
  std::shared_ptr<const PlannedRun> planned;
};

}  // namespace seamgrid
