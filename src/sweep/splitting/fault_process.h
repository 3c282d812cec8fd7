#pragma once

#include <algorithm>
#include <cmath>
#include <functional>
#include <ranges>

#include "sweep/splitting/dice.h"
#include "sweep/splitting/fault_space.h"

namespace seamgrid::splitting {

/// A Poisson process of faults: all of a space's, or some.
class FaultProcess {
 public:
  explicit FaultProcess(const FaultSpace& space);
  /// The mechanisms of these faults, each in its own round. They must be sorted and distinct.
  FaultProcess(const FaultSpace& space, const Faults& faults);

  /// Those of its mechanisms that `keeps` wants. Tables are the space's, here and below.
  FaultProcess only(const FaultSpace& space,
                    const std::function<bool(uint32_t table, uint32_t mechanism)>& keeps) const;
  /// A mechanism may be visited again, for other rounds.
  void for_each(const std::function<void(uint32_t table, uint32_t mechanism, uint32_t rounds)>& visit) const;

  /// Of the faults in a shot.
  double mean() const { return mean_; }
  /// Over all rounds.
  uint64_t mechanisms() const { return mechanisms_; }
  /// Of a mechanism that can happen. Infinite if none can.
  double least_rate() const { return std::ranges::min(tables_ | std::views::transform(&Table::least_rate)); }
  bool has(Fault fault) const;
  /// Whether they have the same mechanisms. Both must be of one space.
  bool operator==(const FaultProcess& other) const;
  /// A fault, in proportion to the rates. The mean must be above 0.
  Fault draw(Dice& dice) const;
  /// Appends so many.
  void draw(uint32_t count, uint8_t source, Dice& dice, Faults& faults) const;

 private:
  struct Table {
    Table() = default;
    Table(const FaultSpace& space, uint32_t origin, std::vector<uint32_t> chosen);

    uint32_t origin = 0;               ///< The space's table.
    uint32_t rounds = 0;               ///< That use this one.
    std::vector<uint32_t> mechanisms;  ///< Sorted.
    AliasTable place;                  ///< In those.
    double mean = 0;
    double least_rate = INFINITY;
  };
  FaultProcess() = default;
  void add_up();

  std::vector<Table> tables_;
  std::vector<uint32_t> table_of_;  ///< By round.
  AliasTable round_;
  double mean_ = 0;
  uint64_t mechanisms_ = 0;
};

}  // namespace seamgrid::splitting
