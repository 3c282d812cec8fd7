#include "sweep/splitting/rare_classes.h"

#include <map>
#include <ranges>

#include "sweep/splitting/policy.h"

namespace seamgrid::splitting {
namespace {

/// By rate: the mean number of a shot's faults.
using Spectrum = std::map<double, double>;

/// The rate up to which a spectrum has enough faults. Infinite if all of it has too few.
double least_common_rate(const Spectrum& spectrum, double enough) {
  for (const auto& [rate, mean] : spectrum) {
    enough -= mean;
    if (enough <= 0) return rate;
  }
  return INFINITY;
}

}  // namespace

RareClasses::RareClasses(const FaultSpace& space, const FaultSizes& sizes, const FaultProcess& process) {
  std::map<FaultSize, Spectrum> spectra;
  process.for_each([&](uint32_t table, uint32_t mechanism, uint32_t rounds) {
    const double rate = space.tables[table].rates[mechanism];
    if (rate > 0) spectra[sizes[table][mechanism]][rate] += rounds * rate;
  });
  const double enough = std::min(Policy::kCommonShare * process.mean(), Policy::kCommonFaults);
  std::map<std::pair<FaultSize, double>, size_t> numbers;  // From 1.
  size_t classes = 0;
  for (const auto& [size, spectrum] : spectra) {
    double least_of_class = INFINITY;
    const auto end = spectrum.lower_bound(least_common_rate(spectrum, enough) / Policy::kCommonSpread);
    for (auto line = std::reverse_iterator(end); line != spectrum.rend(); ++line) {
      if (line->first < least_of_class) ++classes, least_of_class = line->first / Policy::kClassSpread;
      numbers[{size, line->first}] = classes;
    }
  }
  const auto class_of = [&](size_t number) {
    return std::make_shared<const FaultProcess>(process.only(space, [&](uint32_t table, uint32_t mechanism) {
      const auto found = numbers.find({sizes[table][mechanism], space.tables[table].rates[mechanism]});
      return (found == numbers.end() ? 0 : found->second) == number;
    }));
  };
  common = Mixture::bands_of(space, *class_of(0));
  for (size_t number = 1; number <= classes; ++number) {
    const Mixture::Process own = class_of(number);
    rare.push_back({own, Mixture::bands_of(space, *own)});
  }
}

}  // namespace seamgrid::splitting
