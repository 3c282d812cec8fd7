#include "sweep/ranges/failure_search.h"

#include "base/parallel.h"
#include "sweep/ranges/range_run.h"

namespace seamgrid {

std::vector<uint64_t> first_failed_shots(const ShotSource& source, uint64_t first, uint64_t end,
                                         uint64_t most) {
  constexpr double kRangeWork = 1e5;
  if (first >= end || most == 0) return {};
  const double work = work_of_shot(source.device->model, source.shot_length);
  if (work > kMostShotWork) return {};
  const auto together = static_cast<uint64_t>(1 + kRangeWork / work);
  const KernelModel tables(source.device->model);
  std::vector<uint64_t> failed;
  std::mutex mutex;
  // Ranges are taken in order, and each that is taken is finished.
  parallel_for(usable_cores(), usable_cores(), [&](size_t) {
    RangeDecoder decoder(source, tables);
    std::unique_lock lock(mutex);
    while (first < end && failed.size() < most) {
      const ShotRange range{first, std::min(together, end - first)};
      first += range.shots;
      lock.unlock();
      const RangeOutcome outcome = decoder.decode(range);
      lock.lock();
      failed.insert(failed.end(), outcome.failed.begin(), outcome.failed.end());
    }
  });
  std::ranges::sort(failed);
  failed.resize(std::min<uint64_t>(failed.size(), most));
  return failed;
}

}  // namespace seamgrid
