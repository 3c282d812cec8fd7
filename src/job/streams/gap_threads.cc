#include "job/streams/gap_threads.h"

namespace seamgrid {

std::shared_ptr<GapThreads> UsersGapThreads::of(const std::string& user) {
  std::shared_ptr<GapThreads> threads = threads_[user].lock();
  if (!threads) threads_[user] = threads = std::make_shared<GapThreads>(room_of(user), cores.of(user));
  return threads;
}

}  // namespace seamgrid
