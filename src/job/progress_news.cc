#include "job/progress_news.h"

#include <cmath>

namespace seamgrid {

ProgressNews ProgressNews::of(const JobProgress& progress) {
  return {{{},
           progress.server_cpu_seconds,
           progress.generator_cpu_seconds,
           progress.led_seconds,
           progress.pace,
           progress.charged_cpu_seconds},
          static_cast<uint32_t>(progress.points.size())};
}

ProgressNews ProgressNews::all_of(const JobProgress& progress) {
  ProgressNews news = of(progress);
  for (uint32_t i = 0; i < progress.points.size(); ++i) {
    if (progress.points[i].is_told()) news.add(progress, i);
  }
  return news;
}

size_t ProgressNews::add(const JobProgress& progress, uint32_t point) {
  constexpr size_t kWithoutBlobs = 40;
  const PointProgress& added = points[point] = progress.points.at(point);
  return kWithoutBlobs + added.unlogged.size() + added.logged.size();
}

std::vector<uint32_t> ProgressNews::apply_to(JobProgress& progress) const {
  progress.merge(times);
  if (progress.points.size() < point_count) progress.points.resize(point_count, {.seconds_left = INFINITY});
  std::vector<uint32_t> taken;
  for (const auto& [index, point] : points) {
    if (index >= progress.points.size() || point.done() < progress.points[index].done()) continue;
    progress.points[index] = point;
    taken.push_back(index);
  }
  return taken;
}

}  // namespace seamgrid
