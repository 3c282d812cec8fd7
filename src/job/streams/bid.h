#pragma once

#include "client/client.h"
#include "sweep/run/workers.h"

namespace seamgrid {

/// A generator's try to win both ends of a stream, which fences whoever had them.
class Bid {
 public:
  enum class State : uint8_t { kUnderWay, kWon, kLost };
  /// It may block. If it gives nothing, it is called again soon. Throws `Error` if the bid fails.
  using Attempt = std::function<std::optional<Client::Ends>()>;

  /// `blocking` must outlive this. `name` is the stream's.
  Bid(std::string name, Workers& blocking, Attempt attempt);
  /// Waits for an attempt that is running.
  ~Bid() { workers_.stop(); }

  /// For any thread.
  State state() const { return state_; }
  Time made_at() const { return made_at_; }
  /// Once it is won. Their owner may take them, or drop them.
  Client::Ends& ends() { return ends_; }

 private:
  void attempt();

  const std::string name_;
  Workers workers_;
  const Time made_at_ = workers_.now();
  Attempt attempt_;
  Client::Ends ends_;
  std::atomic<State> state_{State::kUnderWay};
};

}  // namespace seamgrid
