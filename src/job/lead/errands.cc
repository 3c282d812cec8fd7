#include "job/lead/errands.h"

#include "base/log.h"
#include "job/lead/policy.h"

namespace seamgrid {

size_t Errands::runs_under_way() const {
  return std::ranges::count_if(errands_,
                               [](const auto& each) { return each.first.kind == Subject::Kind::kRun; });
}

Errands::Errand& Errands::add(Subject subject) {
  const auto [place, is_new] = errands_.try_emplace(subject, Errand{.began = loop_.now()});
  SG_CHECK(is_new);
  return place->second;
}

void Errands::start(Subject subject, std::deque<CatalogChange> changes, OnRefused on_refused) {
  Errand& errand = add(subject);
  errand.changes = std::move(changes);
  errand.on_refused = std::move(on_refused);
  send_next(errand);
}

void Errands::start_after(Subject subject, std::function<CatalogChange()> prepare) {
  add(subject);
  pool_.run([this, &loop = loop_, alive = std::weak_ptr(alive_), subject, prepare = std::move(prepare)] {
    if (alive.expired()) return;
    std::optional<CatalogChange> change;
    std::string failure;
    bool is_setback = true;
    try {
      change = prepare();
    } catch (const NodesAreAway& error) {
      failure = error.what();
      is_setback = false;
    } catch (const std::exception& error) {
      failure = error.what();
    }
    loop.post([this, alive, subject, is_setback, change = std::move(change), failure = std::move(failure)] {
      if (alive.expired()) return;
      Errand& errand = errands_.at(subject);
      SG_CHECK(errand.stage == Errand::Stage::kPreparing);
      if (!change) return fail(errand, failure, is_setback);
      errand.changes = {*change};
      send_next(errand);
    });
  });
}

void Errands::send_next(Errand& errand) {
  errand.until = loop_.now() + LeadPolicy::kChangeTimeout;
  errand.stage = errand.changes.empty() ? Errand::Stage::kMade : Errand::Stage::kSent;
  if (errand.changes.empty()) return;
  errand.number = loop_.random();  // The answer to an earlier lead's may still come.
  send_({errand.number, std::move(errand.changes.front())});
  errand.changes.pop_front();
}

void Errands::fail(Errand& errand, const std::string& reason, bool is_setback) {
  if (std::exchange(complaint_, reason) != reason) log_warning("{}", reason);
  if (is_setback) {
    setbacks_.on_failure(errand.began, loop_.now());
  } else {
    awaits_nodes_until_ = loop_.now() + LeadPolicy::kSeekAbsentFor;
  }
  errand.stage = Errand::Stage::kFailed;
  errand.until = loop_.now() + LeadPolicy::kRestAfterFailure;
}

void Errands::on_end(const ChangeEnd& end) {
  for (auto& [subject, errand] : errands_) {
    if (errand.stage != Errand::Stage::kSent || errand.number != end.number) continue;
    if (end.outcome == CatalogResult::Outcome::kRefused && errand.on_refused) {
      errand.changes = {std::exchange(errand.on_refused, nullptr)(end.reason)};
    } else if (end.outcome != CatalogResult::Outcome::kDone) {
      return fail(errand, end.reason);
    }
    errand.revision = end.revision;
    return send_next(errand);
  }
}

void Errands::follow(uint64_t revision) {
  const Time now = loop_.now();
  for (auto& [subject, errand] : errands_) {
    if (errand.stage == Errand::Stage::kSent && now >= errand.until)
      fail(errand, "its node hasn't answered a change to the catalog");
  }
  std::erase_if(errands_, [&](const auto& each) {
    const Errand& errand = each.second;
    return now >= errand.until || (errand.stage == Errand::Stage::kMade && revision >= errand.revision);
  });
}

}  // namespace seamgrid
