#pragma once

#include "sweep/splitting/dice.h"
#include "sweep/splitting/fault_space.h"

namespace seamgrid::splitting {

/// A Poisson process of faults: all of a space's, or some.
class FaultProcess {
 public:
  /// By table of the space, and by mechanism.
  using Choice = std::vector<std::vector<uint8_t>>;

  explicit FaultProcess(const FaultSpace& space);
  /// The chosen mechanisms, in every round that has them.
  FaultProcess(const FaultSpace& space, const Choice& chosen);
  /// The mechanisms of these faults, each in its own round.
  FaultProcess(const FaultSpace& space, const Faults& faults);

  /// Of the faults in a shot.
  double mean() const { return mean_; }
  /// Over all rounds.
  uint64_t mechanisms() const { return mechanisms_; }
  bool has(Fault fault) const;
  /// A fault, in proportion to the rates. The mean must be above 0.
  Fault draw(Dice& dice) const;

 private:
  struct Table {
    Table() = default;
    Table(const Mechanisms& round, std::vector<uint32_t> chosen);

    std::vector<uint32_t> mechanisms;  ///< Sorted.
    AliasTable place;                  ///< In those.
    double mean = 0;
  };
  void add_up();

  std::vector<Table> tables_;
  std::vector<uint32_t> table_of_;  ///< By round.
  AliasTable round_;
  double mean_ = 0;
  uint64_t mechanisms_ = 0;
};

}  // namespace seamgrid::splitting
