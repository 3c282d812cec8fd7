#include "log/storage/replica.h"

#include "base/error.h"
#include "base/prefetch.h"
#include "rounds/named_model.h"

namespace seamgrid::roundlog {
namespace {

/// The last that starts at or before this index, or else the first.
ModelRuns::const_iterator run_at(const ModelRuns& runs, Index index) {
  const auto next = runs.upper_bound(index);
  return next != runs.begin() ? std::prev(next) : next;
}

template <class Map>
Map last_of(const Map& map) {
  return map.empty() ? Map() : Map{*map.rbegin()};
}

}  // namespace

Checkpoint Replica::checkpoint_at(Index index) const {
  if (index == end()) return end_;
  if (index == commit()) return committed_;
  if (index == first()) return start_;
  const Slot& last = slot(index - 1);
  return {{index, last.hash}, last.extent, last.closes};
}

bool Replica::is_left_behind(Index index) const {
  const auto found = left_behind.find(index);
  return found != left_behind.end() && index >= first() && index < end() &&
         slot(index).location == found->second;
}

bool Replica::contradicts(const Summary& other) const {
  return contradicts(other.commit) ||
         (other.commit.index < first() && other.commit_round > start_.position().round) ||
         (commit() < other.first && committed_.position().round > other.first_round);
}

bool Replica::may_be_forsaken_by(const Summary& other) const {
  if (standing == Standing::kLost) return false;  // What an old disk last saw of its peers proves nothing.
  if (votes.resumption == other.resumption) return false;
  return has_quorum_gone_back();
}

bool Replica::is_continued_by(const Summary& other) const {
  const auto tail = other.resumed_tails.find(end());
  if (tail != other.resumed_tails.end() && tail->second == end_.mark.hash && end() <= other.commit.index)
    return true;
  const auto had_as_many = [&](uint64_t resumption) {
    const auto found = other.committed_under.find(resumption);
    return found != other.committed_under.end() && found->second >= end();
  };
  // Nobody may have heard of its last, but all its entries may be from an earlier one.
  return had_as_many(votes.resumption.value_or(0)) ||
         std::ranges::any_of(votes.committed_under, [&](const auto& past) {
           return past.second >= end() && had_as_many(past.first);
         });
}

void Replica::learn_past_of(const Summary& other) {
  if (other.standing == Standing::kLost) return;
  std::map<uint64_t, Index>& known = votes.committed_under;
  const auto note = [&](uint64_t resumption, Index count) {
    known[resumption] = std::max(known[resumption], std::min(count, commit()));
  };
  for (const auto& [resumption, count] : other.committed_under) note(resumption, count);
  note(other.resumption.value_or(0), other.commit.index);
  votes.resumed_tails.insert(other.resumed_tails.begin(),
                             other.resumed_tails.upper_bound(std::min(commit(), other.commit.index)));
  forget_past_beyond(kResumptionsForTheAbsent);
}

void Replica::forget_past_beyond(size_t resumptions) {
  while (votes.committed_under.size() > resumptions)
    votes.committed_under.erase(votes.committed_under.begin());
  while (votes.resumed_tails.size() > resumptions) votes.resumed_tails.erase(votes.resumed_tails.begin());
}

Position Replica::first_whole_shot() const {
  Position next = start_.position();
  for (Index index = first(); index < end() && next.round_in_shot != 0; ++index) {
    const Extent& extent = slot(index).extent;
    const Round rest = extent.shot_length - next.round_in_shot;
    next = extent.shot_length != kEndless && rest <= extent.rounds ? extent.at(rest) : extent.end();
  }
  return next;
}

bool Replica::is_payload(Index index, const Blob& bytes) const {
  const Slot& held = slot(index);
  return mark_at(index).after({{held.extent, bytes}, held.closes}).hash == held.hash;
}

Index Replica::first_thin(Index from) const {
  const auto search_from = [&](Index index) {
    while (index < commit() && !slot(index).omitted) ++index;
    return index;
  };
  whole_until_ = search_from(std::max(whole_until_, first()));
  const Index found = search_from(std::max({from, whole_until_, index_of(votes.released.first_needed)}));
  return found < commit() ? found : end();
}

Index Replica::index_of(Round round) const {
  const auto is_before = [&](const Slot& slot) {
    return slot.extent.first.round + slot.extent.rounds <= round;
  };
  const auto begin = slots_.begin();
  return first() + (std::partition_point(begin, begin + (commit() - first()), is_before) - begin);
}

Mark Replica::mark_covering(Round rounds) const {
  if (rounds < start_.position().round || rounds > committed_.position().round) return {};
  return mark_at(rounds == start_.position().round ? first() : index_of(rounds - 1) + 1);
}

std::set<std::string> Replica::named_models() const {
  std::set<std::string> ids;
  for (auto run = run_at(model_runs, first()); run != model_runs.end(); ++run) {
    if (std::max(run->first, first()) < end() && !run->second.empty()) ids.insert(run->second);
  }
  return ids;
}

Summary Replica::summary() const {
  return {.placement = votes.placement,
          .standing = is_left_out ? Standing::kLost : standing,
          .incarnations = votes.incarnations,
          .promised = votes.promised,
          .accepted = votes.accepted,
          .commit = committed_.mark,
          .end = end_.mark,
          .released = votes.released,
          .checked_after = votes.checked_after.value_or(0),
          .resumption = votes.resumption,
          .committed_under = last_of(votes.committed_under),
          .first = first(),
          .first_round = start_.position().round,
          .commit_round = committed_.position().round,
          .resumed_tails = last_of(votes.resumed_tails)};
}

Summary Replica::full_summary() const {
  Summary full = summary();
  full.cursor = votes.cursor;
  full.committed_under = votes.committed_under;
  full.resumed_tails = votes.resumed_tails;
  return full;
}

void Replica::push(Slot slot) {
  cost_before_end_ += (slot.omitted ? slot.omitted->bytes : slot.location.size) + kEntryOverhead;
  slot.cost_through = cost_before_end_;
  end_ = {{end() + 1, slot.hash}, slot.extent, slot.closes};
  slots_.push_back(std::move(slot));
}

bool Replica::note_model_of(const RoundBatch& batch) {
  const std::string named = named_model(batch).value_or(NamedModel{}).id;
  const auto run = run_at(model_runs, end() - 1);
  if (run != model_runs.end() && run->first < end() ? run->second == named : named.empty()) return false;
  model_runs[end() - 1] = named;
  model_runs.erase(model_runs.begin(), run_at(model_runs, first()));
  return true;
}

void Replica::commit_to(Index index) {
  SG_CHECK(first() <= commit() && commit() <= end());
  if (index > commit()) committed_ = checkpoint_at(std::min(index, end()));
}

void Replica::truncate(Index new_end) {
  SG_CHECK(new_end >= first() && new_end <= end());
  cost_before_end_ = cost_before(new_end);
  end_ = checkpoint_at(new_end);
  slots_.resize(new_end - first());
  whole_until_ = std::min(whole_until_, new_end);
  unreadable.erase(unreadable.lower_bound(new_end), unreadable.end());
  votes.resumed_tails.erase(votes.resumed_tails.upper_bound(new_end), votes.resumed_tails.end());
  if (new_end < commit()) committed_ = end_;
}

void Replica::trim_before(Round needed) {
  // A release drops many cold entries at once. A payload's count of owners lies just before it.
  constexpr size_t kAhead = 16;
  for (size_t dropped = 0; first() < commit() && start_.position().round < needed; dropped++) {
    const Extent& extent = slots_.front().extent;
    if (extent.first.round + extent.rounds > needed) break;
    if (dropped % kAhead == 0) {
      const auto next =
          std::ranges::subrange(slots_.begin(), slots_.begin() + std::min(kAhead, slots_.size()));
      for (const Slot& slot : next) prefetch_object(&slot);
      for (const Slot& slot : next) prefetch_bytes(slot.payload ? slot.payload->view().data() : nullptr, 1);
    }
    unreadable.erase(first());
    cost_before_start_ = slots_.front().cost_through;
    start_ = checkpoint_at(first() + 1);
    slots_.pop_front();
    state_is_stale = true;
  }
}

void Replica::restart_at(const Checkpoint& start) {
  slots_.clear();
  whole_until_ = 0;
  unreadable.clear();
  start_ = committed_ = end_ = start;
  cost_before_end_ = cost_before_start_;
}

}  // namespace seamgrid::roundlog
