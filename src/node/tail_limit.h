#pragma once

#include <map>
#include <memory>

#include "log/messages.h"

namespace seamgrid {

/// Bounds the uncommitted tails that wait to be written to one connection. A proposer repeats its bid until a
/// promise arrives, and each promise carries the whole tail, so on a busy link the answers would crowd each
/// other out for good. One that is left out is asked for again. See journal/fault-check.md.
class TailLimit {
 public:
  static constexpr size_t kMostBytes = size_t{2} << 20;

  /// Keep it until the reply has been written, or its connection has closed.
  using Ticket = std::shared_ptr<const size_t>;

  static bool applies_to(const roundlog::Reply& reply) {
    const auto* const promise = std::get_if<roundlog::Promise>(&reply.body);
    return promise != nullptr && !promise->tail.empty();
  }

  /// For a reply that it `applies_to`. Null if that stream's tail waits already, or `kMostBytes` of others.
  Ticket admit(const roundlog::Reply& reply) {
    std::erase_if(waiting_, [](const auto& entry) { return entry.second.expired(); });
    size_t waiting_bytes = 0;
    for (const auto& [stream, ticket] : waiting_) waiting_bytes += *ticket.lock();
    if (waiting_.contains(reply.stream) || waiting_bytes >= kMostBytes) return nullptr;
    size_t bytes = 0;
    for (const roundlog::Entry& entry : std::get<roundlog::Promise>(reply.body).tail) bytes += entry.cost();
    Ticket ticket = std::make_shared<const size_t>(bytes);
    waiting_[reply.stream] = ticket;
    return ticket;
  }

 private:
  std::map<StreamId, std::weak_ptr<const size_t>> waiting_;
};

}  // namespace seamgrid
