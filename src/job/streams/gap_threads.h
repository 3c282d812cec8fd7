#pragma once

#include <map>

#include "base/parallel.h"
#include "job/users_cores.h"
#include "sweep/check/gap_room.h"
#include "sweep/run/workers.h"

namespace seamgrid {

/// No estimate bounds the work on gaps, so each user's has threads of its own, at a low priority.
struct GapThreads {
  GapThreads(GapRoom& room_, CoreBudget& budget_) : room(room_), budget(budget_) {}

  GapRoom& room;
  CoreBudget& budget;
  Workers workers{"gaps", 1 + usable_cores() / 4, Workers::Priority::kLow};
};

/// Those of the users whose streams have gaps. For the generator's loop.
class UsersGapThreads {
 public:
  std::shared_ptr<GapThreads> of(const std::string& user);
  /// Unlogged points share it. It lasts as long as this does.
  GapRoom& room_of(const std::string& user) { return rooms_[user]; }

  UsersCores cores;

 private:
  std::map<std::string, std::weak_ptr<GapThreads>> threads_;
  std::map<std::string, GapRoom> rooms_;
};

}  // namespace seamgrid
