#include "control/catalog_follower.h"

#include "base/log.h"
#include "catalog/history.h"
#include "catalog/record.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;
using Outcome = CatalogResult::Outcome;

/// Changes that nobody here waits for are taken this often, so that a busy catalog costs each node little.
constexpr Duration kCheckPeriod = 200ms;
/// A watch also falls silent when its etcd is cut off, which only a read shows.
constexpr Duration kReadPeriod = 3s;
constexpr Duration kRetryPeriod = 50ms;
constexpr Duration kDamageRetryPeriod = 500ms;
/// How long a request waits while etcd can't be reached.
constexpr Duration kRequestTimeout = 4s;
/// A step costs the etcds about the same for one request as for dozens. So a step that has several is
/// followed by a rest, for as long as more keep coming. Callers who all wait for an answer soon stop coming.
constexpr size_t kFewRequests = 2;
constexpr Duration kLongestGathering = 80ms;
constexpr Duration kLongestLull = 25ms;
constexpr size_t kEnoughRequests = 32;
constexpr size_t kMaxUnanswered = 16384;

}  // namespace

void CatalogFollower::submit(Plan plan, Done done) {
  if (unanswered_ >= kMaxUnanswered) {
    done({Outcome::kUnavailable, fmt::format("{} requests already wait for the catalog", kMaxUnanswered)},
         nullptr);
    return;
  }
  ++unanswered_;
  Done counted = [this, done = std::move(done)](CatalogResult result, const IndexedCatalog* catalog) {
    --unanswered_;
    done(std::move(result), catalog);
  };
  const std::lock_guard lock(mutex_);
  arrived_.push_back({std::move(plan), std::move(counted), host_.now()});
}

Duration CatalogFollower::step() {
  {
    const std::lock_guard lock(mutex_);
    std::ranges::move(arrived_, std::back_inserter(active_));
    arrived_.clear();
  }
  const std::optional<Member> endpoint = host_.endpoint();
  if (endpoint && active_.empty() && host_.now() < next_read_ && !etcd_.may_have_changes())
    return kCheckPeriod;
  const Time now = host_.now();
  if (!active_.empty() && active_.size() < kEnoughRequests) {
    const Time until = std::min(gathering_until_, active_.back().submitted + kLongestLull);
    if (now < until) return until - now;
  }
  gathering_until_ = active_.size() > kFewRequests ? now + kLongestGathering : now;
  Duration rest = kRetryPeriod;
  try {
    if (!endpoint) throw Unavailable("etcd has no quorum that this node can reach");
    const uint64_t term = follow(*endpoint);
    following_ = true;
    next_read_ = host_.now() + kReadPeriod;
    run_plans(*endpoint, term);
    return active_.empty() ? kCheckPeriod : Duration::zero();
  } catch (const Unavailable& error) {
    if (endpoint) host_.on_silence();
    fail_overdue(error.what());
  } catch (const std::exception& error) {
    if (std::exchange(last_complaint_, error.what()) != error.what()) {
      log_error("can't follow the catalog through node {}: {}", endpoint->id, error.what());
    }
    if (dynamic_cast<const UnreadableFormat*>(&error) == nullptr) host_.on_damage(endpoint->id);
    fail_overdue(error.what());
    rest = kDamageRetryPeriod;
  }
  etcd_.stop_watching();
  following_ = false;
  return rest;
}

uint64_t CatalogFollower::follow(const Member& endpoint) {
  const Catalog own = copy_.head();
  const EtcdListing listing = etcd_.list(endpoint, {keys_.metadata()});
  const Catalog head = keys_.read(listing);
  if (head.revision == 0) throw Unavailable("the cluster hasn't been founded yet");
  if (ancestry(own, head) != Ancestry::kDescendant) {
    throw Unavailable("etcd lacks changes to the catalog that this node has seen");
  }
  if (!has_read_whole_ || !follow_changes(endpoint, own, listing.revision)) read_whole(endpoint, own);
  return listing.term;
}

bool CatalogFollower::follow_changes(const Member& endpoint, const Catalog& own, uint64_t etcd_revision) {
  const auto changes = etcd_.changes(endpoint, keys_.all(), own.etcd_revision(), etcd_revision);
  if (!changes || changes->empty()) return changes.has_value();
  uint64_t from = own.revision;
  return std::ranges::all_of(keys_.updates(own, *changes, etcd_revision), [&](const CatalogUpdate& part) {
    return copy_.apply(std::exchange(from, part.revision), part);
  });
}

void CatalogFollower::read_whole(const Member& endpoint, const Catalog& own) {
  Catalog whole = keys_.read(etcd_.list(endpoint, {.prefix = keys_.all(), .timeout = kWholeCatalogTimeout}));
  const bool fits =
      ancestry(own, whole) == Ancestry::kDescendant && copy_.read([&](const IndexedCatalog& copy) {
        if (copy->revision == own.revision) check_records_agree(*copy, whole);
        return copy->revision == own.revision;
      });
  if (!fits || whole.revision == 0 || !copy_.replace(own.revision, std::move(whole))) {
    throw Unavailable("the catalog was replaced while it was read");
  }
  has_read_whole_ = true;
}

void CatalogFollower::run_plans(const Member& endpoint, uint64_t term) {
  const auto transaction = copy_.read([&](const IndexedCatalog& catalog) -> std::optional<EtcdTransaction> {
    CatalogEdit edit(keys_, catalog, term, self_);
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
        request->done(std::move(result), &catalog);
        request = active_.erase(request);
      }
    }
    has_marked_ |= catalog->lineage.is_in_term(term);
    if (edit.writes_wanted() == 0 && has_marked_) return std::nullopt;
    return edit.transaction();
  });
  // Whether or not it commits, the next step reads the catalog and asks the plans again.
  if (transaction) etcd_.commit(endpoint, *transaction);
}

void CatalogFollower::fail_overdue(const std::string& reason) {
  while (!active_.empty() && host_.now() - active_.front().submitted > kRequestTimeout) {
    active_.front().done({Outcome::kUnavailable, reason}, nullptr);
    active_.pop_front();
  }
}

}  // namespace seamgrid
