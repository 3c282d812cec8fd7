#pragma once

#include "node/socket_threads.h"
#include "runtime/loop.h"

namespace seamgrid {

/// The real `SocketThreads`. A thread starts with its first connection, and has no clock, so it reads while
/// the loop works or sleeps.
class LocalSocketThreads final : public SocketThreads {
 public:
  /// Each thread first calls `on_start`, if that is set.
  LocalSocketThreads(Loop& home, size_t most_threads, Loop::Task on_start);
  ~LocalSocketThreads() override;

  std::shared_ptr<Connection> adopt(MovableConnection::Reopen reopen, std::string peer_name,
                                    Handlers handlers) override;

 private:
  struct Thread;
  class NearEnd;
  class FarEnd;

  Loop& home_;
  const size_t most_threads_;
  const Loop::Task on_start_;
  std::vector<std::unique_ptr<Thread>> threads_;
};

}  // namespace seamgrid
