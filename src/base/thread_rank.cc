#include "base/thread_rank.h"

#include <linux/sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>

namespace seamgrid {
namespace {

// From Linux 6.12 on, the shorter time slice goes first. The default is 1.4 to 3 ms with two cores or more.
constexpr uint64_t kShortSliceNs = 1'000'000;
constexpr uint64_t kLongSliceNs = 4'000'000;
constexpr int kComputingNiceness = 5;
constexpr int kBackgroundNiceness = kComputingNiceness + 10;

/// As in sched_setattr(2). The kernel's header for it can't be included beside the C library's threads.
struct SchedAttr {
  uint32_t size;
  uint32_t sched_policy;
  uint64_t sched_flags;
  int32_t sched_nice;
  uint32_t sched_priority;
  uint64_t sched_runtime;
  uint64_t sched_deadline;
  uint64_t sched_period;
};

}  // namespace

void set_thread_rank(ThreadRank rank) {
  SchedAttr attributes{};
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0) != 0) return;
  switch (rank) {
    case ThreadRank::kAnswers:
      attributes.sched_runtime = kShortSliceNs;
      attributes.sched_flags |= SCHED_FLAG_RESET_ON_FORK;  // What it starts has no rank.
      break;
    case ThreadRank::kComputes:
      attributes.sched_runtime = kLongSliceNs;
      attributes.sched_nice += kComputingNiceness;
      break;
    case ThreadRank::kBackground:
      attributes.sched_runtime = 2 * kLongSliceNs;
      attributes.sched_nice += kBackgroundNiceness;
      break;
    case ThreadRank::kSpare:
      attributes.sched_policy = SCHED_IDLE;
      break;
  }
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace seamgrid
