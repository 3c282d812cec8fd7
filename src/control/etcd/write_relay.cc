#include "control/etcd/write_relay.h"

#include "base/log.h"
#include "control/refusals_version.h"

namespace seamgrid {

void WriteRelay::add(uint64_t etcd_member, uint64_t after, std::vector<EtcdEntry> writes) {
  if (writes.empty()) return;
  Arrival arrival{Clock::now(), 0, std::move(writes)};
  for (const EtcdEntry& write : arrival.writes) arrival.bytes += write.key.size() + write.value.size();

  const std::lock_guard lock(mutex_);
  if (etcd_member != etcd_member_ || after != through_) {
    arrivals_.clear();
    std::tie(etcd_member_, after_, bytes_) = std::tuple(etcd_member, after, 0);
  }
  for (; !arrivals_.empty() && (bytes_ + arrival.bytes > Policy::kMostBytes ||
                                arrival.time > arrivals_.front().time + Policy::kKeepFor);
       arrivals_.pop_front()) {
    after_ = arrivals_.front().writes.back().written;
    bytes_ -= arrivals_.front().bytes;
  }
  through_ = arrival.writes.back().written;
  bytes_ += arrival.bytes;
  arrivals_.push_back(std::move(arrival));
  signal_.notify_all();
}

std::vector<EtcdEntry> WriteRelay::answer(const AskWrites& wanted) {
  std::unique_lock lock(mutex_);
  if (!signal_.wait_for(lock, Policy::kWait, [&] { return through_ >= wanted.through; }) ||
      etcd_member_ != wanted.etcd_member || after_ > wanted.after)
    throw Unavailable("it hasn't all of those writes");
  std::vector<EtcdEntry> found;
  const auto last_revision = [](const Arrival& arrival) { return arrival.writes.back().written; };
  for (auto at = std::ranges::upper_bound(arrivals_, wanted.after, {}, last_revision); at != arrivals_.end();
       ++at) {
    std::ranges::copy_if(at->writes, std::back_inserter(found), [&](const EtcdEntry& write) {
      return write.written > wanted.after && write.written <= wanted.through;
    });
  }
  return found;
}

std::optional<std::vector<EtcdEntry>> WriteRelay::ask(const Member& node, const AskWrites& wanted) try {
  if (const std::pair purpose(wanted.etcd_member, refusals_version());
      std::exchange(linked_for_, purpose) != purpose || !link_)
    link_.emplace(peers_, node);
  return link_->ask<std::vector<EtcdEntry>>(wanted, Policy::kTimeout);
} catch (const Error& error) {
  log_debug("node {} doesn't pass on the catalog's changes: {}", node.id, error.what());
  return std::nullopt;
}

}  // namespace seamgrid
