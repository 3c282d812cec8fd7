#include "control/etcd/last_reading.h"

#include <algorithm>

#include "base/log.h"
#include "catalog/history.h"

namespace seamgrid {

bool LastReading::order(uint64_t base, std::vector<Member> voters, Time now) {
  order_.set({base, std::move(voters), now + kLease});
  return read_for_ == base;
}

std::shared_ptr<const Catalog> LastReading::catalog() const {
  std::shared_ptr<const Catalog> read = catalog_.get();
  return read && read->revision > copy_.revision() ? read : nullptr;
}

bool LastReading::step(Time now) {
  const Order order = order_.get();
  // An order that comes late may find the recovery's new etcd at work.
  if (order.voters.empty() || now > order.until || copy_.revision() >= order.base ||
      (server_.running() && !has_started_etcd_)) {
    if (std::exchange(has_started_etcd_, false)) server_.stop();
    return false;
  }
  try {
    if (!has_started_etcd_ && server_.has_data() &&
        std::ranges::count(order.voters, self_, &Member::id) != 0) {
      log_info("etcd: starting from this disk, only for a recovery to read it");
      has_started_etcd_ = true;
      server_.restart();
    }
    if (read_for_ != order.base) read_through(order.voters[turn_++ % order.voters.size()]);
    read_for_ = order.base;
  } catch (const std::exception& error) {
    log_debug("{}", error.what());
  }
  return true;
}

// It takes the changes, and not the whole store: nothing has checked that, and a stream that it lacked would
// pass for deleted.
void LastReading::read_through(const Member& voter) {
  const EtcdListing listing = etcd_.list(voter, {keys_.metadata()});
  const Catalog head = keys_.read(listing);
  IndexedCatalog own(copy_.read([](const IndexedCatalog& copy) { return *copy; }));
  if (own->revision == 0 || head.revision <= own->revision || ancestry(*own, head) != Ancestry::kDescendant)
    return;
  const auto changes = etcd_.changes(voter, keys_.all(), own->etcd_revision(), listing.revision);
  etcd_.stop_watching();
  if (!changes || changes->empty()) return;  // The copy is older than etcd remembers, so another is newer.
  own.apply(keys_.update(*own, *changes, listing.revision));
  catalog_.set(std::make_shared<const Catalog>(*own));
}

}  // namespace seamgrid
