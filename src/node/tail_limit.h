#pragma once

#include <map>
#include <memory>

#include "log/messages.h"

namespace seamgrid {

/// Bounds the uncommitted tails that wait to be written to one connection. A proposer repeats its bid until a
/// promise arrives, and each promise carries the whole tail, so on a busy link the answers would crowd each
/// other out for good. One that is left out is asked for again. See journal/measurements/fault-check.md.
class TailLimit {
 public:
  static constexpr size_t kMostBytes = size_t{2} << 20;
  /// A promise that was written is on its way, in the system's buffers if not further, so this many repeats
  /// of it are left out. That is about 2 s of them.
  static constexpr uint32_t kRepeatsLeftOut = 12;

  /// Keep it until the reply has been written, or its connection has closed.
  using Ticket = std::shared_ptr<const size_t>;

  static bool applies_to(const roundlog::Reply& reply) {
    const auto* const promise = std::get_if<roundlog::Promise>(&reply.body);
    return promise != nullptr && !promise->tail.empty();
  }

  /// For a reply that it `applies_to`. Null if that stream's tail waits already or has just gone, or if
  /// `kMostBytes` of others wait.
  Ticket admit(const roundlog::Reply& reply) {
    const roundlog::Epoch& epoch = std::get<roundlog::Promise>(reply.body).epoch;
    const auto last = admitted_.find(reply.stream);
    if (last != admitted_.end() && last->second.epoch == epoch &&
        last->second.incarnations == reply.incarnations && last->second.repeats++ < kRepeatsLeftOut) {
      return nullptr;
    }
    std::erase_if(waiting_, [](const auto& entry) { return entry.second.expired(); });
    size_t waiting_bytes = 0;
    for (const auto& [stream, ticket] : waiting_) waiting_bytes += *ticket.lock();
    if (waiting_.contains(reply.stream) || waiting_bytes >= kMostBytes) return nullptr;
    size_t bytes = 0;
    for (const roundlog::Entry& entry : std::get<roundlog::Promise>(reply.body).tail) bytes += entry.cost();
    Ticket ticket = std::make_shared<const size_t>(bytes);
    waiting_[reply.stream] = ticket;
    if (admitted_.size() == kMostRemembered) admitted_.erase(admitted_.begin());
    admitted_[reply.stream] = {epoch, reply.incarnations};
    return ticket;
  }

 private:
  static constexpr size_t kMostRemembered = 4096;

  struct Admitted {
    roundlog::Epoch epoch;
    roundlog::Incarnations incarnations;
    uint32_t repeats = 0;
  };

  std::map<StreamId, Admitted> admitted_;
  std::map<StreamId, std::weak_ptr<const size_t>> waiting_;
};

}  // namespace seamgrid
