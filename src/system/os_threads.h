#pragma once

#include "runtime/threads.h"

namespace seamgrid {

/// The real `Threads`.
class OsThreads final : public Threads {
 public:
  std::unique_ptr<ThreadPool> make_pool(size_t threads) override;
  std::unique_ptr<Repeater> repeat(Repeater::Step step) override;
};

}  // namespace seamgrid
