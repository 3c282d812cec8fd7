#include "client/core/striped_producer.h"

#include <algorithm>

#include "base/error.h"

namespace seamgrid {
namespace {

using State = ProducerCore::State;

/// Two that close one substream outbid each other until one is left alone for long enough.
constexpr Duration kLongestYield = std::chrono::milliseconds(100);
constexpr std::string_view kFenced = "a newer producer has opened it";

Position after_seal(const Position& at) { return Extent{.first = at, .sealed = true}.end(); }

}  // namespace

StripedProducer::StripedProducer(ClientCore& core, StreamRecord head, Options options)
    : core_(core),
      head_(std::move(head)),
      options_(std::move(options)),
      shot_length_(options_.shot_length.value_or(
          options_.model->allows_length(kEndless) ? kEndless : options_.model->source_length())),
      timer_(core.loop().make_timer([this] { step(); })) {
  find();
}

void StripedProducer::append(RoundBatch batch, ProducerCore::Code code, bool /*ends_call*/) {
  SG_CHECK(status_.seals == seals_asked_);
  const Extent& extent = batch.extent;
  unsettled_.push_back(
      {extent.end(), extent.end() != extent.at(extent.rounds), ProducerCore::cost_of(batch)});
  queued_.push_back({std::move(batch), code});
  if (stage_ == Stage::kWriting) write();
}

void StripedProducer::finish(ProducerCore::Ending ending) {
  ++seals_asked_;
  closes_ |= ending == ProducerCore::Ending::kClose;
  queued_.clear();
  wake();
}

void StripedProducer::recheck() {
  ++rechecks_asked_;
  for (Substream& substream : substreams_) {
    if (stage_ != Stage::kWriting) break;
    ++substream.rechecks;
    substream.core->recheck();
  }
  wake();
}

void StripedProducer::step() {
  if (stage_ == Stage::kClosing) close_set();
  if (stage_ == Stage::kOpening) await_opening();
  if (stage_ == Stage::kWriting) write();
  if (stage_ == Stage::kOver) substreams_.clear();
  if (status_.state == State::kClosed) status_.seals = seals_asked_;
  if (stage_ != Stage::kWriting) status_.rechecks = rechecks_asked_;
  options_.on_change();
}

void StripedProducer::find() {
  stage_ = Stage::kAsking;
  request_ = core_.catalog().find_striped(head_, [this](const Result<wire::Response>& result) {
    result.index() == 0 ? on_found(std::get<0>(result)) : fail(reason_of(std::get<1>(result)));
    wake();
  });
}

void StripedProducer::on_found(const wire::Response& answer) {
  substreams_.clear();
  if (!answer.stream || answer.stream->token != head_.token) return fail(std::string(StreamEnd::kDeleted));
  const std::optional<SubstreamPlace> last =
      answer.sets.empty() ? std::nullopt : answer.sets.back().front().place;
  const bool has_news = last && (!set_ || last->set_id != set_->set_id);
  if (!has_news) {
    if (!obstacle_.empty()) return fail(obstacle_);
    return add_set(sent_until_);
  }
  const bool is_own = last->set_id == added_id_;
  // Only one that has yet to open may close another's set. So of any that race, one is left.
  if (!is_own && status_.state != State::kOpening) return fail(std::string(kFenced));
  use(answer.sets.back(), is_own ? Stage::kOpening : Stage::kClosing);
}

void StripedProducer::use(const StripeSet& set, Stage stage) {
  set_ = set.front().place;
  is_full_ = false;
  obstacle_.clear();
  sent_until_ = set_->striping.start;
  stage_ = set_->is_end ? Stage::kOver : stage;
  if (set_->is_end) return come_to_rest(State::kClosed);
  if (!options_.shot_length) shot_length_ = set_->striping.shot_length;
  splitter_.emplace(set_->striping);
  for (const StreamRecord& record : set) open(substreams_.emplace_back(Substream{record}));
}

void StripedProducer::open(Substream& substream) {
  substream.is_told_to_close = false;
  substream.core = std::make_unique<ProducerCore>(core_, substream.record, [this] { on_substream_change(); });
  substream.core->keep_model(options_.model->bytes());
}

void StripedProducer::close_set() {
  const Time now = core_.loop().now();
  bool all_are_closed = true;
  Time next = Time::max();
  for (Substream& substream : substreams_) {
    if (substream.core && substream.core->status().state == State::kClosed) continue;
    all_are_closed = false;
    if (substream.core && !substream.core->failure().empty()) {
      if (substream.core->failure() == StreamEnd::kDeleted || core_.links().rejection())
        return give_up(substream.core->failure());
      // Replicas may disown a closer that another has displaced, as after a loss. The joint end shows a real
      // one.
      substream.core.reset();
      substream.reopens_at = now + Duration(core_.loop().random() % kLongestYield.count());
    }
    if (!substream.core && now >= substream.reopens_at) open(substream);
    if (!substream.core) {
      next = std::min(next, substream.reopens_at);
    } else if (substream.core->status().state != State::kOpening &&
               !std::exchange(substream.is_told_to_close, true)) {
      substream.core->finish(ProducerCore::Ending::kClose);
    }
  }
  if (next != Time::max()) timer_->set(next);
  if (!all_are_closed) return;
  const Position end = after_seal(set_->striping.position(joint_end()));
  if (end.round < status_.acknowledged)
    return fail("the cluster has lost rounds that it had acknowledged; open it again to see where it ends");
  settle(end, /*is_closed=*/true);
  substreams_.clear();
  add_set(end);
}

void StripedProducer::add_set(const Position& start) try {
  stage_ = Stage::kAsking;
  sent_until_ = start;
  added_id_ = core_.loop().random();
  if (!queued_.empty()) shot_length_ = queued_.front().batch.extent.shot_length;
  StreamRecord wanted = head_;
  wanted.substreams = 0;
  wanted.place = {
      .head_name = head_.name,
      .head_token = head_.token,
      .set = set_ ? set_->set + 1 : 0,
      .set_id = added_id_,
      .previous = set_ ? set_->set_id : 0,
      .follows = set_ ? set_before(*set_, start) : 0,
      .is_end = closes_,
      .striping = Striping::of(*options_.model, shot_length_, head_.substreams, start, options_.least_width)};
  wanted.name = substream_name(*wanted.place);
  // Whatever the answer, only the catalog says whose set is the last.
  creation_ = core_.catalog().create(std::move(wanted), options_.model->bytes(), for_ever(core_.loop().now()),
                                     [this](const Result<StreamRecord>& result) {
                                       if (result.index() != 0) obstacle_ = reason_of(std::get<1>(result));
                                       find();
                                     });
} catch (const Error& error) {
  fail(error.what());
}

void StripedProducer::await_opening() {
  for (const Substream& substream : substreams_) {
    if (!substream.core->failure().empty()) return give_up(substream.core->failure());
    if (substream.core->status().state == State::kOpening) return;
  }
  creation_.reset();
  stage_ = Stage::kWriting;
  if (!closes_) come_to_rest(State::kOpen);
}

bool StripedProducer::fits(const Extent& extent) const {
  return !is_full_ && (extent.first.round_in_shot != 0 || extent.shot_length == set_->striping.shot_length);
}

void StripedProducer::write() try {
  for (const Substream& substream : substreams_) {
    if (!substream.core->failure().empty()) return give_up(substream.core->failure());
    if (substream.core->status().state != State::kOpen) return give_up(std::string(kFenced));
  }
  for (; !queued_.empty() && fits(queued_.front().batch.extent); queued_.pop_front()) {
    const auto& [batch, code] = queued_.front();
    for (StripeSplitter::Piece& piece : splitter_->split(batch))
      substreams_[piece.substream].core->append(std::move(piece.batch), code);
    sent_until_ = batch.extent.end();
    is_full_ = sent_until_ != set_->striping.position(sent_until_.round);
    if (batch.extent.rounds == 0) wake();
  }
  settle(set_->striping.position(joint_end()), /*is_closed=*/false);
  const bool needs_next_set = is_full_ || !queued_.empty();
  if (status_.seals == seals_asked_ && !(needs_next_set && status_.acknowledged == sent_until_.round)) return;
  stage_ = Stage::kClosing;
  status_.refusal.reset();
  wake();
} catch (const Error& error) {
  fail(error.what());
}

void StripedProducer::on_substream_change() {
  if (stage_ != Stage::kWriting) return wake();
  note_refusals();
  write();
  options_.on_change();
}

Round StripedProducer::joint_end() const {
  std::array<Round, kMostSubstreams> rounds{};
  for (size_t i = 0; i < substreams_.size(); ++i) rounds[i] = substreams_[i].core->status().acknowledged;
  return set_->striping.joint_end(rounds);
}

void StripedProducer::settle(const Position& until, bool is_closed) {
  status_.acknowledged = until.round;
  status_.acknowledged_until = until;
  const auto is_saved = [&](const Unsettled& batch) {
    return is_closed ? batch.end <= until : batch.end.round <= until.round && !batch.is_sealed;
  };
  for (; !unsettled_.empty() && is_saved(unsettled_.front()); unsettled_.pop_front())
    status_.settled_cost += unsettled_.front().cost;
}

void StripedProducer::note_refusals() {
  status_.refusal.reset();
  bool are_rechecked = true;
  for (uint32_t i = 0; i < substreams_.size(); ++i) {
    const Status& part = substreams_[i].core->status();
    are_rechecked &= part.rechecks == substreams_[i].rechecks;
    if (!part.refusal) continue;
    const Round first = set_->striping.first_missing(i, part.refusal->first_round);
    if (status_.refusal && status_.refusal->first_round < first) continue;
    status_.refusal = part.refusal;
    status_.refusal->first_round = first;
  }
  if (are_rechecked) status_.rechecks = rechecks_asked_;
  if (!status_.refusal) return;
  // No round after a refused one can be acknowledged before it, so all count.
  const Round from = std::max(refused_until_, status_.refusal->first_round);
  refused_until_ = std::max(from, sent_until_.round);
  status_.refused += refused_until_ - from;
}

void StripedProducer::come_to_rest(State state) {
  const Position& start = set_->striping.start;
  if (status_.state == State::kOpening || status_.seals != seals_asked_) {
    for (; !unsettled_.empty(); unsettled_.pop_front()) status_.settled_cost += unsettled_.front().cost;
    if (start != Position()) status_.last = Extent{start, 0, set_->striping.shot_length, /*sealed=*/true};
    refused_until_ = start.round;
  }
  settle(start, /*is_closed=*/true);
  status_.seals = seals_asked_;
  status_.state = state;
}

void StripedProducer::give_up(std::string cause) {
  if (cause != StreamEnd::kDeleted) return fail(std::move(cause));
  // A consumer deletes a set once another follows it.
  obstacle_ = std::move(cause);
  find();
}

void StripedProducer::fail(std::string reason) {
  failure_ = std::move(reason);
  stage_ = Stage::kOver;
  creation_.reset();
  wake();
}

}  // namespace seamgrid
