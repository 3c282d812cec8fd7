#pragma once

#include <deque>
#include <mutex>

#include "client/client.h"
#include "client/client_thread.h"
#include "client/known_models.h"
#include "client/patience.h"

namespace seamgrid {

/// What a `Client` shares with its producers and consumers, in one process.
class ClientState {
 public:
  ClientState(const ClusterFile& cluster, ClientOptions options);

  const ClientOptions& options() const { return options_; }
  /// The latest that it has heard of. It takes no lock, so a forked child may call it.
  const std::vector<Member>& members() const { return *members_; }
  KnownModels& models() { return models_; }
  /// The loop that asks the catalog.
  ClientThread& first_thread() { return *first_; }
  /// Both ends of a stream get the same, for as long as the result is kept. The thread lasts as long as this.
  ///
  /// Each loop has its own connections, and so its own packets. So a stream that says what share of a loop it
  /// takes goes to the first that has room. Others are spread, and those of low latency have a loop apart.
  std::shared_ptr<ClientThread> thread_of(const StreamRecord& stream, double load = 0);

  Patience patience;

 private:
  struct SharedLoop {
    std::unique_ptr<ClientThread> thread;
    double load = 0;  ///< Invariant: the sum over its seats.
  };
  struct Seat {
    SharedLoop* loop = nullptr;
    double load = 0;
    size_t holders = 0;
  };

  std::unique_ptr<ClientThread> start_thread(ClientThread::Pace pace);
  /// Needs the lock.
  SharedLoop& choose_loop(const StreamRecord& stream, double load);

  const ClusterFile cluster_;
  const ClientOptions options_;
  const TlsContext tls_;
  const HomeCells home_;
  KnownModels models_;
  ClientThread* first_ = nullptr;
  std::deque<std::vector<Member>> heard_members_;  ///< The first loop's. Any may still be being read.
  std::atomic<const std::vector<Member>*> members_ = &cluster_.nodes;

  std::mutex mutex_;  ///< Guards all below.
  std::deque<SharedLoop> loops_;
  SharedLoop prompt_loop_;  ///< It has no thread until one is needed.
  std::map<StreamId, Seat> seats_;
};

}  // namespace seamgrid
