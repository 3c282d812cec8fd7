#pragma once

#include <mutex>

#include "sweep/ranges/range_decoder.h"
#include "sweep/splitting/split_tally.h"
#include "sweep/splitting/strata.h"
#include "sweep/splitting/weak_spots.h"

namespace seamgrid {

/// Makes independent, unbiased estimates of the chance that one of a point's shots fails. For any threads.
class Splitter {
 public:
  /// `tables` are those of the source's model, and must outlive this.
  Splitter(ShotSource source, const KernelModel& tables) : source_(std::move(source)), tables_(tables) {}

  /// The estimate depends on nothing but the source and the order. Nothing if `gives_up`, which is asked
  /// often. Throws `Error` if the noise can't be split.
  std::optional<SplitOutcome> run(SplitOrder order, const std::function<bool()>& gives_up) const;
  /// Good to a factor of about ten. Nothing until a run has got past its scouting.
  std::optional<double> rough_chance() const;

 private:
  /// Some of the faults, and the shots that those alone make fail.
  struct Part {
    splitting::Spot spot;
    std::vector<splitting::Stratum> strata;
    size_t known = 1;  ///< It needn't meet failures of up to so many faults by chance.
  };
  /// It doesn't depend on the source's key, so runs of any seeds are alike.
  struct Plan {
    Plan(const ShotSource& source, const KernelModel& tables, const std::function<bool()>& gives_up);
    /// Adds the likeliest strata of any part, until none leaves out over `Policy::kLeftOut` of all failures.
    void scout(std::span<splitting::StrataSearch> searches, splitting::Judge& judge, splitting::Dice& dice);
    /// The chance of the failing shots that this stratum of this part counts.
    double chance_of(size_t part, const splitting::Stratum& stratum, uint32_t size, splitting::Judge& judge,
                     splitting::Dice& dice) const;

    splitting::FaultSpace space;
    /// Of the weak spots, and then of all faults. A failing shot is counted by the first whose own faults are
    /// enough to make it fail.
    std::vector<Part> parts;
    double chance = 0;  ///< Of failing, by the scouts.
  };

  /// The first call makes it.
  const Plan& plan(const std::function<bool()>& gives_up) const;

  const ShotSource source_;
  const KernelModel& tables_;
  mutable std::mutex planning_;
  mutable std::optional<Plan> plan_;
};

}  // namespace seamgrid
