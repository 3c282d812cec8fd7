#include "node/parked_messages.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTimeout = 10s;
/// A node that takes longer to find a stream in the catalog may be cut off from the others.
constexpr Duration kDeclineUnknownAfter = 200ms;
constexpr size_t kMaxBytes = size_t{32} << 20;
constexpr size_t kOverhead = 512;

}  // namespace

void ParkedMessages::add(StreamId stream, wire::ToNode message, size_t bytes, Time now) {
  // Lost credit would stall a subscription. It comes only as corrections are read, so it can't pile up.
  if (bytes_ > (std::holds_alternative<wire::Credit>(message) ? 2 * kMaxBytes : kMaxBytes)) {
    decline(message);
    return;
  }
  Parked& parked = streams_.try_emplace(stream, Parked{now}).first->second;
  parked.messages.push_back(std::move(message));
  parked.bytes += bytes + kOverhead;
  bytes_ += bytes + kOverhead;
}

void ParkedMessages::release(const std::function<bool(StreamId)>& is_ready,
                             const std::function<void(wire::ToNode&)>& take) {
  for (auto at = streams_.begin(); at != streams_.end();) {
    if (!is_ready(at->first)) {
      ++at;
      continue;
    }
    Parked parked = std::move(streams_.extract(at++).mapped());
    bytes_ -= parked.bytes;
    for (wire::ToNode& message : parked.messages) take(message);
  }
}

void ParkedMessages::drop_old(Time now) {
  std::erase_if(streams_, [&](const auto& entry) {
    if (now - entry.second.since < kTimeout) return false;
    bytes_ -= entry.second.bytes;
    for (const wire::ToNode& message : entry.second.messages) decline(message);
    return true;
  });
}

void ParkedMessages::decline_unknown(const Catalog& catalog, Time now) {
  for (auto& [stream, parked] : streams_) {
    if (now - parked.since < kDeclineUnknownAfter || catalog.stream(stream)) continue;
    std::erase_if(parked.messages, std::bind_front(&ParkedMessages::decline, this));
  }
}

void ParkedMessages::clear() {
  streams_.clear();
  bytes_ = 0;
}

bool ParkedMessages::decline(const wire::ToNode& message) {
  const auto* const subscribe = std::get_if<wire::Subscribe>(&message);
  if (subscribe) {
    channel_.send(wire::Declined{subscribe->stream, subscribe->subscription, "the node isn't ready for it"});
  }
  return subscribe != nullptr;
}

}  // namespace seamgrid
