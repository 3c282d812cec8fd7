#include "job/streams/bid.h"

#include "base/log.h"

namespace seamgrid {

Bid::Bid(std::string name, Workers& blocking, Attempt attempt)
    : name_(std::move(name)), workers_(&blocking), attempt_(std::move(attempt)) {
  workers_.post([this] { this->attempt(); });
}

void Bid::attempt() try {
  std::optional<Client::Ends> ends = attempt_();
  if (!ends) {
    const Time now = workers_.now();
    const Duration rest = std::max<Duration>(std::chrono::milliseconds(1), (now - made_at_) / 16);
    return workers_.post_at(now + rest, [this] { attempt(); });
  }
  attempt_ = nullptr;
  ends_ = *std::move(ends);
  state_ = State::kWon;
} catch (const std::exception& error) {
  log_warning("can't take {}: {}", name_, error.what());
  attempt_ = nullptr;
  state_ = State::kLost;
}

}  // namespace seamgrid
