#pragma once

#include <deque>

#include "client/client.h"
#include "client/client_thread.h"
#include "client/known_models.h"

namespace seamgrid {

/// What a `Client` shares with its producers and consumers, in one process.
class ClientState {
 public:
  ClientState(const ClusterFile& cluster, ClientOptions options);

  const ClientOptions& options() const { return options_; }
  KnownModels& models() { return models_; }
  /// The loop that asks the catalog.
  ClientThread& first_thread() { return threads_.front(); }
  /// Both ends of a stream get the same.
  ClientThread& thread_of(StreamId stream);

  /// When a wait for unsaved work was last given up. Those that follow at once are then short.
  std::atomic<Time> gave_up{};

 private:
  const ClientOptions options_;
  KnownModels models_;
  std::deque<ClientThread> threads_;
};

}  // namespace seamgrid
