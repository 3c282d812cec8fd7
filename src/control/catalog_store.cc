#include "control/catalog_store.h"

#include <spdlog/spdlog.h>

#include "control/record.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;
using Outcome = CatalogResult::Outcome;

constexpr Duration kPollPeriod = 400ms;
constexpr Duration kRetryPeriod = 50ms;
/// How long a request waits while etcd can't be reached.
constexpr Duration kPatience = 4s;
constexpr size_t kMaxUnanswered = 16384;

}  // namespace

CatalogStore::CatalogStore(const ClusterFile& cluster, TlsIdentity tls, Snapshot start, Handlers handlers)
    : keys_(cluster),
      tls_(std::move(tls)),
      handlers_(std::move(handlers)),
      catalog_(std::move(start)),
      loop_([this] { return step(); }) {}

void CatalogStore::submit(Plan plan, Done done) {
  if (unanswered_ >= kMaxUnanswered) {
    done({Outcome::kUnavailable, fmt::format("{} requests already wait for the catalog", kMaxUnanswered)},
         nullptr);
    return;
  }
  ++unanswered_;
  Done counted = [this, done = std::move(done)](CatalogResult result, const Snapshot& catalog) {
    --unanswered_;
    done(std::move(result), catalog);
  };
  const std::lock_guard lock(mutex_);
  arrived_.push_back({std::move(plan), std::move(counted), Clock::now()});
  loop_.wake();
}

Duration CatalogStore::step() {
  {
    const std::lock_guard lock(mutex_);
    std::ranges::move(arrived_, std::back_inserter(active_));
    arrived_.clear();
  }
  try {
    const std::optional<Member> endpoint = handlers_.endpoint();
    if (!endpoint) throw Unavailable("etcd has no quorum that this node can reach");
    if (!connection_ || connection_->first != *endpoint) {
      connection_.emplace(*endpoint, std::make_unique<EtcdClient>(*endpoint, tls_));
    }
    follow(*connection_->second);
    following_ = true;
    run_plans(*connection_->second);
    return active_.empty() ? kPollPeriod : Duration::zero();
  } catch (const Unavailable& error) {
    handlers_.on_silence();
    fail_overdue(error.what());
  } catch (const UnreadableFormat& error) {
    complain(error);
    fail_overdue(error.what());
  } catch (const std::exception& error) {
    complain(error);
    if (connection_) handlers_.on_damage(connection_->first.id);
    fail_overdue(error.what());
  }
  following_ = false;
  return kRetryPeriod;
}

// Polling needs no history, so compaction can never leave a follower stranded, as it can a watch.
void CatalogStore::follow(EtcdClient& etcd) {
  const EtcdListing charter = etcd.list({.prefix = keys_.charter()}, 1s);
  if (charter.entries.empty()) throw Unavailable("the cluster hasn't been founded yet");
  Catalog present;
  keys_.apply(charter.entries.front(), present);
  if (catalog_->revision != 0 &&
      (present.founding != catalog_->founding || charter.revision < catalog_->etcd_revision())) {
    const Unavailable regression("etcd holds another catalog than this node has seen, or an older one");
    complain(regression);
    throw Unavailable(regression);
  }
  if (has_vacancies_ && charter.revision == catalog_->etcd_revision()) return;

  const EtcdListing changes =
      etcd.list({.prefix = keys_.all(), .changed_since = catalog_->etcd_revision()}, 3s);
  auto next = catalog_->revision == 0 ? std::make_shared<Catalog>() : std::make_shared<Catalog>(*catalog_);
  next->revision = (changes.revision + 1) * kStreamsPerTransaction - 1;
  for (const EtcdEntry& entry : changes.entries) keys_.apply(entry, *next);
  if (!has_vacancies_) {
    const EtcdListing vacancies =
        etcd.list({.prefix = keys_.vacancies(), .at_revision = changes.revision}, 3s);
    for (const EtcdEntry& entry : vacancies.entries) keys_.apply(entry, *next);
  }
  if (CatalogKeys::key_count(*next) != changes.count) {  // More was deleted than the charter names.
    const EtcdListing keys =
        etcd.list({.prefix = keys_.all(), .at_revision = changes.revision, .keys_only = true}, 3s);
    keys_.retain(keys.entries, *next);
  }
  const size_t gone = std::ranges::count_if(
      catalog_->streams, [&](const auto& old) { return !next->streams.contains(old.first); });
  if (catalog_->deleted_streams + gone > next->deleted_streams)
    throw Error("etcd lacks a stream that nobody deleted");
  if (CatalogKeys::key_count(*next) != changes.count)
    throw Error("etcd's keys don't match its count of them");
  catalog_ = std::move(next);
  has_vacancies_ = true;
  handlers_.on_change(catalog_);
}

void CatalogStore::run_plans(EtcdClient& etcd) {
  CatalogEdit edit(keys_, *catalog_);
  for (auto request = active_.begin(); request != active_.end() && !edit.full();) {
    const size_t wanted_before = edit.writes_wanted();
    CatalogResult result;
    try {
      request->plan(edit);
    } catch (const Error& error) {
      result = {Outcome::kRefused, error.what()};
    }
    if (result.outcome == Outcome::kDone && edit.writes_wanted() != wanted_before) {
      ++request;
    } else {
      request->done(std::move(result), catalog_);
      request = active_.erase(request);
    }
  }
  // Whether or not it commits, the next step reads the catalog and asks the plans again.
  if (edit.writes_wanted() != 0) etcd.commit(edit.transaction());
}

void CatalogStore::complain(const std::exception& error) {
  if (std::exchange(last_complaint_, error.what()) != error.what()) {
    spdlog::error("can't follow the catalog: {}", error.what());
  }
}

void CatalogStore::fail_overdue(const std::string& reason) {
  while (!active_.empty() && Clock::now() - active_.front().submitted > kPatience) {
    active_.front().done({Outcome::kUnavailable, reason}, nullptr);
    active_.pop_front();
  }
}

}  // namespace seamgrid
