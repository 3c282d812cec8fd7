#include "client/core/striped_consumer.h"

#include <algorithm>

#include "base/backoff.h"
#include "base/error.h"
#include "base/pack.h"
#include "decode/schedule.h"

namespace seamgrid {
namespace {

/// While a set is over and no other follows. Its producer adds one at once, unless it has died.
constexpr Backoff kFindAgain{std::chrono::milliseconds(2), std::chrono::milliseconds(500)};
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
      timer_(core.loop().make_timer([this] { step(); })) {
  SG_CHECK(!options_.waits && !options_.needs_leave);
}

void StripedConsumer::make_room(int64_t cost) {
  credit_ += cost;
  merge();
}

void StripedConsumer::confirm(const roundlog::SavedCursor& cursor) {
  ++confirms_;
  const Position& at = cursor.progress.position;
  save_in_head({{}, Blob(pack(HeadState{at, cursor.state, read_set_before(at)})), cursor.is_bare});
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
  for (uint32_t i = 0; i < substreams_.size() && failure_.empty(); ++i) tend(i);
  merge();
  if (!failure_.empty()) {
    substreams_.clear();
    request_.reset();
  } else if (status_.start) {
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
  status_.saved = cursor_in_head(head.saved);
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
  // Sets without rounds start where the next one does.
  const auto later = std::ranges::upper_bound(
      sets_, position_, {}, [](const StripeSet& set) { return place_of(set).striping.start; });
  if (later == sets_.begin() || !is_whole(later[-1])) {
    return fail(
        fmt::format("its substreams from round {} are gone: a newer consumer has read them, it is being "
                    "deleted, or `recover` has lost them",
                    position_.round));
  }
  const SubstreamPlace& place = place_of(later[-1]);
  const bool is_same = set_ && set_->set_id == place.set_id;
  if (set_before(place, position_) != read_set_before(position_) ||
      (is_same && later != sets_.end() && !merger_)) {
    return fail(
        fmt::format("what it holds from round {} on doesn't follow the rounds before, as when `recover` has "
                    "joined two histories of it",
                    position_.round));
  }
  if (is_same) return;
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
  for (const StreamRecord& record : later[-1]) substreams_.push_back({record});
  for (uint32_t i = 0; i < substreams_.size(); ++i) open(i);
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
    if (*part.start > set_->striping.trim_point(index, position_.round)) {
      throw Error(
          "rounds from {} on are discarded: a newer consumer has read them, or `recover` has lost the cursor",
          position_.round);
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
