#pragma once

#include <map>

#include "base/parallel.h"
#include "sweep/run/core_budget.h"
#include "sweep/run/workers.h"

namespace seamgrid {

/// No estimate bounds the work on gaps, so each user's has threads of its own, at a low priority.
struct GapThreads {
  CoreBudget budget;
  Workers workers{"gaps", 1 + usable_cores() / 4, Workers::Priority::kLow};
};

/// Those of the users whose streams have gaps. For the generator's loop.
class UsersGapThreads {
 public:
  std::shared_ptr<GapThreads> of(const std::string& user);
  /// See `GeneratorMachine::limit_gaps`.
  std::map<std::string, double> limit(const std::map<std::string, double>& cores);

 private:
  struct User {
    std::weak_ptr<GapThreads> threads;
    Time noted_at = Clock::now();
    double cpu_seconds = 0;  ///< As of then.
    double cores = 0;
  };

  std::map<std::string, User> users_;
};

}  // namespace seamgrid
