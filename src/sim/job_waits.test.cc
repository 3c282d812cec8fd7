#include <gtest/gtest.h>

#include "base/setting.testing.h"
#include "sim/job_machine.testing.h"

namespace seamgrid::simulator {
namespace {

TEST(JobWaits, NotForAGeneratorThatCannotLoadIt) {
  Cluster cluster(setting("SEAMGRID_FIRST_SEED", 0), {});
  Job job(cluster, {});
  cluster.found();
  job.fails_to_load = {1};
  job.submit();
  cluster.await(10s, "the start", [&] { return job.record().state >= RunState::kRunning; });
}

}  // namespace
}  // namespace seamgrid::simulator
