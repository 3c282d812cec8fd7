#pragma once

#include <map>
#include <string>

#include "sweep/run/core_budget.h"

namespace seamgrid {

/// What each user may take for one kind of a generator's work, and has lately taken. For the generator's
/// loop.
class UsersCores {
 public:
  /// It lasts as long as this does.
  CoreBudget& of(const std::string& user) { return users_[user].budget; }
  /// Keeps these users within so many cores, and frees the others. Returns those that each has lately been
  /// charged.
  std::map<std::string, double> limit(const std::map<std::string, double>& cores);
  /// For work of which only a part is timed by user. Given all its CPU seconds so far, it charges the rest
  /// since the last call in proportion.
  void charge_the_rest(double cpu_seconds);

 private:
  struct User {
    CoreBudget budget;
    Time noted_at = Clock::now();
    double cpu_seconds = 0;  ///< As of then.
    double cores = 0;
    double settled = 0;  ///< Her CPU seconds after the last `charge_the_rest`.
  };

  std::map<std::string, User> users_;
  double settled_ = 0;  ///< Of those that it was given, all but what it has yet to charge.
};

}  // namespace seamgrid
