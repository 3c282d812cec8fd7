#include "log/replication/mender.h"

#include "base/error.h"

namespace seamgrid::roundlog {
namespace {

constexpr Duration kInterval = std::chrono::milliseconds(200);
constexpr size_t kStreamsAtOnce = 12;
constexpr uint32_t kRetriesWhenStuck = 10;

}  // namespace

void Mender::tick(Time now) {
  if (now < due_ || store_.backlogged()) return;
  const std::set<StreamId>& damaged = store_.damaged();
  if (damaged.empty() && !store_.unconfirmed()) return;
  due_ = now + kInterval;
  if (store_.unconfirmed() && !std::exchange(reading_back_, true))
    store_.read_back([this] { reading_back_ = false; });
  for (size_t count = std::min(damaged.size(), kStreamsAtOnce); count > 0; --count) {
    const auto next = damaged.upper_bound(last_stream_);
    const Replica& replica = *store_.find(last_stream_ = next == damaged.end() ? *damaged.begin() : *next);
    // The one tried least, so that an entry with no good copy doesn't hold up the rest.
    const auto failures = [](const auto& unreadable) { return unreadable.second.failures; };
    const Index index = std::ranges::min_element(replica.unreadable, {}, failures)->first;
    SG_CHECK(index >= replica.first() && index < replica.commit() && !replica.slot(index).payload);
    if (reading_.insert(replica.id).second) read_again(replica.id, index);
    for (const NodeId node : replica.votes.placement.members()) {
      if (node != options_.self && peers_.is_lively(node)) fetch(replica, index, node);
    }
  }
}

void Mender::read_again(StreamId stream, Index from) {
  store_.load(*store_.find(stream), from, [this, stream, from] {
    if (const Replica* replica = store_.find(stream);
        replica != nullptr && !replica->unreadable.contains(from)) {
      const auto next = replica->unreadable.upper_bound(from);
      if (next != replica->unreadable.end()) return read_again(stream, next->first);
    }
    reading_.erase(stream);
  });
}

void Mender::fetch(const Replica& replica, Index index, NodeId source) {
  peers_.send(source, Fetch{replica.id, index, replica.votes.placement.token});
}

void Mender::on_copy(NodeId from, Replica& replica, const Copy& copy) {
  const size_t before = replica.unreadable.size();
  if (before == 0 || store_.backlogged()) return;
  Index index = copy.after.mark.index;
  for (const Entry& entry : copy.entries) store_.mend(replica, index++, entry.batch.defects);
  const auto next = replica.unreadable.lower_bound(index);
  if (replica.unreadable.size() < before && next != replica.unreadable.end())
    fetch(replica, next->first, from);
}

std::optional<StreamId> Mender::stuck_stream() const {
  if (const auto& entry = store_.unconfirmed(); entry && entry->failures >= kRetriesWhenStuck)
    return entry->stream;
  for (const StreamId stream : store_.damaged()) {
    uint64_t retries = 0;
    for (const auto& [index, unreadable] : store_.find(stream)->unreadable)
      retries += std::max(unreadable.failures, 1U) - 1;
    if (retries >= kRetriesWhenStuck) return stream;
  }
  return std::nullopt;
}

}  // namespace seamgrid::roundlog
