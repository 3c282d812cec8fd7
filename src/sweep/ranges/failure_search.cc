#include "sweep/ranges/failure_search.h"

#include <cmath>
#include <mutex>

#include "base/parallel.h"

namespace seamgrid {

std::vector<Position> first_failed_shots(ShotSource source, const ShotSpan& span, uint64_t most) {
  constexpr double kRangeWork = 1e5;
  source.sealed_off = span.shot * source.shot_length - span.round;
  uint64_t first = span.shot + span.skipped;
  const uint64_t end = span.shot + span.shots;
  const double work = work_of_shot(source.device->model, source.shot_length);
  if (most == 0 || work > INT32_MAX) return {};  // A sample numbers its rounds and defects in 32 bits.
  // Each thread holds a whole shot.
  const auto threads = static_cast<size_t>(std::ceil(usable_cores() * std::min(1.0, kMostShotWork / work)));
  const auto together = static_cast<uint64_t>(1 + kRangeWork / work);
  const KernelModel tables(source.device->model);
  std::vector<uint64_t> failed;
  std::mutex mutex;
  // Ranges are taken in order, and each that is taken is finished.
  parallel_for(threads, threads, [&](size_t) {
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
  std::vector<Position> starts(std::min<uint64_t>(failed.size(), most));
  for (size_t i = 0; i < starts.size(); ++i) starts[i] = source.start_of(failed[i]);
  return starts;
}

}  // namespace seamgrid
