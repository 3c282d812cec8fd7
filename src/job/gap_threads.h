#pragma once

#include <map>

#include "base/parallel.h"
#include "sweep/check/gap_room.h"
#include "sweep/run/core_budget.h"
#include "sweep/run/workers.h"

namespace seamgrid {

/// No estimate bounds the work on gaps, so each user's has threads of its own, at a low priority.
struct GapThreads {
  explicit GapThreads(GapRoom& room_) : room(room_) {}

  GapRoom& room;
  CoreBudget budget;
  Workers workers{"gaps", 1 + usable_cores() / 4, Workers::Priority::kLow};
};

/// Those of the users whose streams have gaps. For the generator's loop.
class UsersGapThreads {
 public:
  std::shared_ptr<GapThreads> of(const std::string& user);
  /// Unlogged points share it. It lasts as long as this does.
  GapRoom& room_of(const std::string& user) { return rooms_[user]; }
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
  std::map<std::string, GapRoom> rooms_;
};

}  // namespace seamgrid
