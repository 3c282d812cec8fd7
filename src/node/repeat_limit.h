#pragma once

#include <memory>
#include <optional>
#include <set>

#include "base/overloaded.h"
#include "log/messages.h"

namespace seamgrid {

/// Leaves out a message that is sent again on a timer, while its like still waits to be written to the same
/// connection. Repeats then come no faster than the link takes them, however many streams there are.
class RepeatLimit {
 public:
  /// A connection that has less waiting leaves nothing out.
  static constexpr size_t kBusyBytes = size_t{32} << 10;

  enum class Kind : uint8_t { kGossip, kRecoveryRequest, kRecoveryResponse, kCursorClaimed };
  /// The last is what tells a new question or answer from a repeat.
  using Key = std::tuple<Kind, StreamId, uint64_t>;
  /// Keep it until the message has been written, or its connection has closed.
  using Ticket = std::shared_ptr<const Key>;

  // Nothing for a message that isn't limited.

  static std::optional<Key> key_of(const roundlog::Reply& reply) {
    const auto* const claimed = std::get_if<roundlog::CursorClaimed>(&reply.body);
    if (claimed == nullptr) return std::nullopt;
    return Key{Kind::kCursorClaimed, reply.stream, claimed->epoch.owner};
  }
  static std::optional<Key> key_of(const roundlog::PeerMessage& message) {
    using Found = std::optional<Key>;
    return std::visit(Overloaded{[](const roundlog::Gossip& gossip) -> Found {
                                   return Key{Kind::kGossip, gossip.stream,
                                              2 * gossip.summary.cursor.has_value() + gossip.wants_reply};
                                 },
                                 [](const roundlog::RecoveryRequest& request) -> Found {
                                   return Key{Kind::kRecoveryRequest, request.stream, request.nonce};
                                 },
                                 [](const roundlog::RecoveryResponse& response) -> Found {
                                   return Key{Kind::kRecoveryResponse, response.stream, response.nonce};
                                 },
                                 [](const roundlog::Reply& reply) { return key_of(reply); },
                                 [](const auto&) { return Found(); }},
                      message);
  }

  /// Null if its like waits.
  Ticket admit(const Key& key) {
    const auto [at, is_new] = waiting_->insert(key);
    if (!is_new) return nullptr;
    return {&*at, [waiting = waiting_, at = at](const Key*) { waiting->erase(at); }};
  }

 private:
  const std::shared_ptr<std::set<Key>> waiting_ = std::make_shared<std::set<Key>>();
};

}  // namespace seamgrid
