#include "base/thread_rank.h"

#include <linux/sched.h>
#include <linux/sched/types.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace seamgrid {
namespace {

// From Linux 6.12 on, the shorter time slice goes first. The default is 1.4 to 3 ms with two cores or more.
constexpr uint64_t kShortSliceNs = 1'000'000;
constexpr uint64_t kLongSliceNs = 4'000'000;
constexpr int kComputingNiceness = 5;
constexpr int kBackgroundNiceness = kComputingNiceness + 10;

}  // namespace

void set_thread_rank(ThreadRank rank) {
  sched_attr attributes{};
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
