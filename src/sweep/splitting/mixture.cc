#include "sweep/splitting/mixture.h"

#include <map>

#include "base/error.h"
#include "sweep/splitting/policy.h"

namespace seamgrid::splitting {
namespace {

/// Whether its heralds come with an error so often that the decoder all but erases their edges.
bool has_erasures(const FaultSpace& space, const FaultProcess& process) {
  double heralds = 0;
  double with_error = 0;
  process.for_each([&](uint32_t table, uint32_t mechanism, uint32_t rounds) {
    if (!space.heralded[table][mechanism]) return;
    const double mean = rounds * space.tables[table].rates[mechanism];
    heralds += mean;
    if (space.tables[table].all[mechanism].target_count > 1) with_error += mean;
  });
  return with_error > Policy::kLeastErasedShare * heralds;
}

}  // namespace

std::vector<Mixture::Heated> Mixture::bands_of(const FaultSpace& space, const FaultProcess& process) {
  const auto band_of = [&, erases = has_erasures(space, process)](uint32_t table, uint32_t mechanism) {
    return std::pair(erases && space.heralded[table][mechanism] ? 0.5 : 1.0,
                     std::logb(space.tables[table].rates[mechanism]));
  };
  std::map<std::pair<double, double>, double> highest;  // By the pace, and the rate's binary logarithm.
  process.for_each([&](uint32_t table, uint32_t mechanism, uint32_t /*rounds*/) {
    if (const double rate = space.tables[table].rates[mechanism]; rate > 0) {
      double& most = highest[band_of(table, mechanism)];
      most = std::max(most, rate);
    }
  });
  std::vector<Heated> bands;
  for (const auto& [band, rate] : highest) {
    const auto is_own = [&, own = band](uint32_t table, uint32_t mechanism) {
      return band_of(table, mechanism) == own;
    };
    bands.push_back({.process = std::make_shared<const FaultProcess>(process.only(space, is_own)),
                     .most_factor = std::max(Policy::kMostRate / rate, 1.0),
                     .pace = band.first});
  }
  return bands;
}

void Mixture::add_family(std::span<const Heated> bands) {
  for (const Heated& band : bands) heated.emplace_back(band).family = families;
  ++families;
  if (heated.size() > Fault::kSources) throw Error("its chances are spread too widely to split");
}

double Mixture::mean_at(double heat) const {
  double mean = 0;
  for (const Heated& each : heated) mean += each.mean_at(heat);
  return mean;
}

double Mixture::rising_mean_at(double heat) const {
  double mean = 0;
  for (const Heated& each : heated) mean += each.rises_at(heat) ? each.mean_at(heat) : 0;
  return mean;
}

}  // namespace seamgrid::splitting
