#include "client/core/striped_consumer.h"

#include <algorithm>
#include <ranges>

#include "base/backoff.h"
#include "base/error.h"
#include "base/pack.h"
#include "decode/schedule.h"

namespace seamgrid {
namespace {

/// While a set is over and no other follows. Its producer adds one at once, unless it has died.
constexpr Backoff kFindAgain{std::chrono::milliseconds(2), std::chrono::milliseconds(500)};
/// Closing a substream twice does no harm, so this only saves the work.
constexpr Duration kCloseAfter = std::chrono::seconds(2);
constexpr std::string_view kFenced = "a newer consumer has opened it";

/// The state of a head's cursor.
struct HeadState {
  Position position;
  Blob state;
  uint64_t set_before = 0;
  SG_FIELDS(position, state, set_before)
};

const SubstreamPlace& place_of(const StripeSet& set) { return set.front().place.value(); }

}  // namespace

roundlog::SavedCursor cursor_in_head(const roundlog::SavedCursor& of_head) {
  if (of_head.state.size() == 0) return of_head;
  const auto head = unpack<HeadState>(of_head.state.view());
  return {{head.position}, head.state, of_head.is_bare};
}

StripedConsumer::StripedConsumer(ClientCore& core, StreamRecord head, std::shared_ptr<const Model> model,
                                 ConsumerCore::Options options)
    : core_(core),
      head_record_(std::move(head)),
      model_(std::move(model)),
      options_(std::move(options)),
      head_(core, head_record_,
            {.windowing = options_.windowing, .on_change = [this] { wake(); }, .waits = true}),
      timer_(core.loop().make_timer([this] { step(); })),
      closing_timer_(core.loop().make_timer([this] { close_if_stuck(); })) {
  SG_CHECK(!options_.waits && !options_.needs_leave);
}

void StripedConsumer::make_room(int64_t cost) {
  credit_ += cost;
  merge();
}

void StripedConsumer::confirm(const roundlog::SavedCursor& cursor) {
  ++confirms_;
  const Position& at = cursor.progress.position;
  HeadState state{at, cursor.state, read_set_before(at)};
  if (break_ && break_->is_told && (at == position_ || break_->has_lost_cursor))
    state = {break_->next, break_->has_lost_cursor ? Blob() : cursor.state, break_->set_before};
  save_in_head({{}, Blob(pack(state)), cursor.is_bare});
}

void StripedConsumer::pass_break() {
  if (break_) break_->is_told = true;
  confirm(cursor_in_head(last_cursor_));
}

uint64_t StripedConsumer::read_set_before(const Position& at) const {
  const auto later = read_sets_.upper_bound(at);
  return later == read_sets_.begin() ? set_before_start_ : set_before(std::prev(later)->second, at);
}

void StripedConsumer::save_in_head(const roundlog::SavedCursor& cursor) {
  ++saves_;
  saving_.push_back(confirms_);
  head_.confirm(last_cursor_ = cursor);
}

void StripedConsumer::step() {
  follow_head();
  for (uint32_t i = 0; i < substreams_.size() && failure_.empty() && !break_; ++i) tend(i);
  merge();
  if (!failure_.empty()) {
    substreams_.clear();
    closer_.reset();
    request_.reset();
  } else if (break_) {
    // Only a save shows that no newer consumer has discarded or deleted what is missing.
    if (saving_.empty()) status_.undecodable = describe(*break_);
    status_.served = true;
    substreams_.clear();
  } else if (status_.start) {
    if (closer_ && closer_->failure().empty() && closer_->status().state == ProducerCore::State::kOpen &&
        !std::exchange(is_told_to_close_, true))
      closer_->finish(ProducerCore::Ending::kClose);
    status_.served |=
        std::ranges::all_of(substreams_, [](const Substream& each) { return each.core->status().served; }) &&
        !substreams_.empty();
    delete_passed_set();
    if (wants_sets_ && !request_) core_.loop().now() >= next_find_ ? find() : timer_->set(next_find_);
  }
  options_.on_change();
}

void StripedConsumer::follow_head() try {
  if (!head_.failure().empty()) return fail(head_.failure());
  const Status& head = head_.status();
  if (!head.start) return;
  // Or its user could no longer ask for the state that is dropped.
  if (!break_ || !break_->has_lost_cursor) status_.saved = cursor_in_head(head.saved);
  if (!status_.start) {
    status_.start = position_ = status_.saved.progress.position;
    last_cursor_ = head.saved;
    if (head.saved.state.size() != 0)
      set_before_start_ = unpack<HeadState>(head.saved.state.view()).set_before;
  }
  for (; saves_ - saving_.size() < head.confirmed; saving_.pop_front()) status_.confirmed = saving_.front();
} catch (const Error& error) {
  fail(fmt::format("its cursor is malformed: {}", error.what()));
}

void StripedConsumer::find() {
  request_ = core_.catalog().find_striped(head_record_, [this](const Result<wire::Response>& result) {
    find_wait_ = kFindAgain.after(find_wait_);
    next_find_ = core_.loop().now() + find_wait_;
    result.index() == 0 ? on_found(std::get<0>(result)) : fail(reason_of(std::get<1>(result)));
    wake();
    request_.reset();
  });
}

void StripedConsumer::on_found(const wire::Response& answer) {
  if (!answer.stream || answer.stream->token != head_record_.token)
    return fail(std::string(StreamEnd::kDeleted));
  sets_.assign(answer.sets.begin(), answer.sets.end());
  if (sets_.empty() && position_ == Position()) {
    status_.served = true;
    return;
  }
  const uint64_t before = read_set_before(position_);
  // Sets without rounds start where the next one does, so the last counts.
  const auto latest_first = sets_ | std::views::reverse;
  const auto found = std::ranges::find_if(latest_first, [&](const StripeSet& set) {
    const SubstreamPlace& place = place_of(set);
    return position_ >= place.striping.start && set_before(place, position_) == before;
  });
  if (found == latest_first.end()) {
    const SubstreamPlace first = sets_.empty() ? SubstreamPlace() : place_of(sets_.front());
    return stop_at({first.striping.start, first.follows, /*has_lost_cursor=*/true});
  }
  const SubstreamPlace& place = place_of(*found);
  if (set_ && set_->set_id == place.set_id) {
    if (const SubstreamPlace* const next = next_set(); next != nullptr && !merger_)
      stop_at({next->striping.start, next->follows});
    return;
  }
  set_ = read_sets_[place.striping.start] = place;
  while (read_sets_.size() > 1 && std::next(read_sets_.begin())->first <= status_.saved.progress.position)
    read_sets_.erase(read_sets_.begin());
  substreams_.clear();
  merger_.reset();
  find_wait_ = {};
  next_find_ = {};
  status_.ended = place.is_end;
  wants_sets_ = false;
  if (place.is_end) return;
  // A cursor after a sealed shot, or after an endless one, has no place in the set.
  wants_sets_ = place.striping.position(position_.round) != position_;
  if (!wants_sets_) merger_.emplace(*model_, place.striping, position_);
  status_.served |= wants_sets_;
  for (const StreamRecord& record : *found) substreams_.push_back({record});
  for (uint32_t i = 0; i < substreams_.size(); ++i) open(i);
  if (next_set() != nullptr) closing_timer_->set(core_.loop().now() + kCloseAfter);
}

const SubstreamPlace* StripedConsumer::next_set() const {
  const auto next =
      std::ranges::upper_bound(sets_, set_->set, {}, [](const StripeSet& set) { return place_of(set).set; });
  return next != sets_.end() ? &place_of(*next) : nullptr;
}

void StripedConsumer::stop_at(const Break& found) {
  break_ = found;
  merger_.reset();
  save_in_head(last_cursor_);
  wake();
}

std::string StripedConsumer::describe(const Break& found) const {
  if (found.has_lost_cursor) {
    return fmt::format(
        "`recover` has lost its cursor, unless it is being deleted; open it again to go on from round {}, "
        "with an empty state",
        found.next.round);
  }
  return fmt::format(
      "`recover` has lost its rounds from {} on, or kept others; confirm all that was read, and open it "
      "again to go on from round {}",
      position_.round, found.next.round);
}

StripedConsumer::Break StripedConsumer::break_after_discarded() const {
  const Striping& striping = set_->striping;
  Round round = position_.round;
  for (uint32_t i = 0; i < substreams_.size(); ++i) {
    const Round kept_from = substreams_[i].core->status().start->round;
    const uint64_t stripe = striping.stripe_at(i, kept_from);
    round = std::max(round, striping.begin(stripe - std::min<uint64_t>(stripe, striping.substreams)));
    // Without a state, only a whole shot has its observables.
    const Round step = striping.cuts_shots() ? options_.windowing.core : striping.shot_length;
    round += (step - (round - striping.start.round) % step) % step;
    while (striping.trim_point(i, round).round < kept_from) round += step;
  }
  const SubstreamPlace* const next = next_set();
  if (next != nullptr && round >= next->striping.start.round)
    return {next->striping.start, next->follows, true};
  return {striping.position(round), set_->set_id, true};
}

void StripedConsumer::close_if_stuck() {
  if (!merger_ || !failure_.empty() || next_set() == nullptr) return closer_.reset();
  closing_timer_->set(core_.loop().now() + kCloseAfter);
  if (std::exchange(stuck_at_, position_) != position_ || credit_ <= 0) return;
  if (closer_ && closer_->failure().empty() && closer_->status().state != ProducerCore::State::kClosed)
    return;
  is_told_to_close_ = false;
  closer_.reset();
  closer_ = std::make_unique<ProducerCore>(core_, substreams_[merger_->awaited()].record, [this] { wake(); });
}

void StripedConsumer::open(uint32_t index) {
  const auto on_corrections = [this, index](CorrectionBatch batch) {
    Substream& substream = substreams_[index];
    substream.received = batch.extent.end();
    substream.unmerged.push_back(std::move(batch));
    merger_ ? merge() : wake();
  };
  Substream& substream = substreams_[index];
  substream.is_reading = false;
  substream.awaited_save = 0;
  substream.core.reset();
  substream.core = std::make_unique<ConsumerCore>(
      core_, substream.record,
      ConsumerCore::Options{options_.windowing, options_.grid, on_corrections, [this] { wake(); },
                            /*waits=*/true});
}

void StripedConsumer::tend(uint32_t index) {
  Substream& substream = substreams_[index];
  ConsumerCore& core = *substream.core;
  if (!core.failure().empty()) {
    // An older consumer that woke late may have taken it. Only the head says which of the two is the latest.
    if (substream.awaited_save == 0) {
      save_in_head(last_cursor_);
      substream.awaited_save = saves_;
    }
    if (head_.status().confirmed < substream.awaited_save) return;
    if (core.failure() == kFenced) return open(index);
    if (core.failure() != StreamEnd::kDeleted) return fail(core.failure());
    wants_sets_ = true;  // That one may also have deleted a set that ends at the cursor.
    return;
  }
  if (!core.status().start) return;
  if (!std::exchange(substream.is_reading, true)) {
    substream.trimmed = *core.status().start;
    core.read_from(substream.received = std::max(substream.received, substream.trimmed));
  }
  // What follows the end of a set is void, and only has to be read so that it can be discarded.
  for (; !merger_ && !substream.unmerged.empty(); substream.unmerged.pop_front())
    core.make_room(wire::cost_of(substream.unmerged.front()));
  trim(index);
}

void StripedConsumer::merge() try {
  while (merger_ && credit_ > 0 && failure_.empty()) {
    if (std::optional<CorrectionBatch> batch = merger_->next()) {
      credit_ -= wire::cost_of(*batch);
      position_ = merger_->position();
      options_.on_corrections(*std::move(batch));
      continue;
    }
    if (merger_->is_over()) {
      merger_.reset();
      wants_sets_ = true;
      return wake();
    }
    const uint32_t index = merger_->awaited();
    Substream& substream = substreams_[index];
    if (!substream.is_reading) return;
    const Status& part = substream.core->status();
    if (part.start->round > set_->striping.trim_point(index, position_.round).round) {
      if (std::ranges::all_of(substreams_, &Substream::is_reading)) stop_at(break_after_discarded());
      return;
    }
    if (substream.unmerged.empty() && !part.ended) {
      status_.undecodable = part.undecodable;
      status_.obstacle = part.obstacle;
      return;
    }
    if (substream.unmerged.empty()) {
      merger_->add_end();
      continue;
    }
    merger_->add(substream.unmerged.front());
    substream.merged_cost += wire::cost_of(substream.unmerged.front());
    substream.unmerged.pop_front();
    if (substream.merged_cost >= ConsumerCore::kRoom / 4 && substream.core->failure().empty())
      substream.core->make_room(std::exchange(substream.merged_cost, 0));
    // Its pad and its repeat may be behind the saved cursor already.
    if (substream.core->failure().empty()) trim(index);
  }
} catch (const Error& error) {
  fail(error.what());
}

void StripedConsumer::trim(uint32_t index) {
  Substream& substream = substreams_[index];
  const Position& saved = status_.saved.progress.position;
  if (saved < set_->striping.start) return;
  const bool is_passed = !merger_ && saved == position_;
  if (!is_passed && set_->striping.position(saved.round) != saved) return;
  const Position until = is_passed
                             ? substream.received
                             : std::min(substream.received, set_->striping.trim_point(index, saved.round));
  if (until <= substream.trimmed) return;
  substream.trimmed = until;
  substream.core->confirm({{until, first_needed_round(options_.windowing, until)}});
}

void StripedConsumer::delete_passed_set() {
  if (deletion_ || sets_.size() < 2 || !set_ || place_of(sets_[0]).set >= set_->set ||
      status_.saved.progress.position < place_of(sets_[1]).striping.start)
    return;
  const StreamRecord& first = sets_[0].front();
  const Requests::Request request{wire::Delete{first.id, first.token}, for_ever(core_.loop().now()), first.id,
                                  first.replicas};
  sets_.pop_front();
  deletion_ = core_.requests().ask_any(request, [this](const Result<Requests::Response>&) {
    wake();
    deletion_.reset();
  });
}

void StripedConsumer::fail(std::string reason) {
  if (!failure_.empty()) return;
  failure_ = std::move(reason);
  wake();
}

}  // namespace seamgrid
