#include "job/stripes/stripe_worker.h"

#include "job/policy.h"
#include "job/streams/resumption.h"
#include "stripes/parts.h"
#include "sweep/run/cpu_sample.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

/// Batches that may be in the making, or waiting behind a refusal.
constexpr size_t kBatchesAhead = 6;
/// An earlier stripe waits this long for the end of one that is under way.
constexpr Duration kLongestTurn = 10ms;
/// A hand-over waits this long for the stripes that are under way.
constexpr Duration kLongestLeave = 100ms;

}  // namespace

StripeWorker::StripeWorker(std::string name, StreamPlan plan, Origin origin, Open open, RunWorkers& workers,
                           CoreBudget& budget, SendStripeMessage send)
    : HeldStream(std::move(name), std::move(plan), origin),
      tasks_(&workers.of(plan_.entry)),
      budget_(budget),
      send_(std::move(send)),
      bid_(name_, workers.blocking, [this, open = std::move(open)] {
        return open([this] { notify(); },
                    [this](Round end) {
                      acks_.on_acknowledged(acknowledged_ = end, tasks_.now());
                      notify();
                    });
      }) {}

void StripeWorker::start(Time now, const RunClock& clock) {
  std::unique_lock lock(mutex_);
  Client::Ends& ends = bid_.ends();
  const Cursor saved = ends.consumer->saved();
  last_ = ends.last.value_or(Extent{.shot_length = plan_.shot_length});
  const Position end = last_.end();
  // As when another generator has come and gone between the two bids.
  if (saved.position.round > end.round)
    throw std::runtime_error(
        fmt::format("its cursor is at round {}, and its end at {}", saved.position.round, end.round));
  try {
    figures_ = figures_in(saved);
    take_baton(figures_, {UINT64_MAX});
    if (ends.last && last_.rounds == 0 && !last_.sealed) throw Error("someone has closed it");
  } catch (const Error& error) {
    failure_ = error.what();
  }
  if (figures_.done) return lock.unlock(), drop();
  if (figures_.generators.empty() || figures_.generators.back() != origin_.generator)
    figures_.generators.push_back(origin_.generator);
  figures_.moves += vacant_since_ ? 1 : 0;
  refused_before_ = figures_.offers.refused;
  run_start_ = clock.start;
  schedule_.emplace(plan_, clock.start, clock.stop);
  layout_ = {*plan_.striping, schedule_->planned_end()};
  checker_.emplace(plan_, Checker::Options{.name = name_, .run_start = clock.start});
  checker_->resume(figures_.checker, {.first = figures_.checker.deliveries.position}, now);

  confirmed_ = saved.position;
  read_until_ = std::max(confirmed_, Position{end.round - end.round_in_shot, end.shot, 0});
  ends.read_from(read_until_);
  all_saved_at_ = confirmed_at_ = now;
  stage_ = Stage::kRunning;
  takes_orders_ = failure_.empty();
  if (takes_orders_ && end.round_in_shot != 0) {
    last_ = {end, 0, last_.shot_length, /*sealed=*/true};
    made_.fill(made_.reserve(), {.batch = {last_}});
    offer_made();
  }
  if (takes_orders_) rehearse(now, clock);
  tell(joiner_);
}

void StripeWorker::rehearse(Time now, const RunClock& clock) {
  constexpr uint64_t kStripes = 4;
  constexpr Duration kLeastTime = 500ms;
  constexpr Duration kLongestRehearsed = 20ms;
  const RoundClock rounds = *plan_.clock(clock.start);
  const Time first = rounds.due(0);
  if (layout_.stripes() <= kStripes || now + kLeastTime > first ||
      rounds.due(layout_.sent_until(kStripes - 1)) > first + kLongestRehearsed)
    return;
  const RunClock early = clock.staggered(now - first - kLongestRehearsed);
  rehearsal_.emplace(plan_, early.start, early.stop);
  for (uint64_t stripe = 0; stripe < kStripes; ++stripe) orders_[stripe] = {std::nullopt, now};
  plan_next();
}

bool StripeWorker::on_stripe_message(NodeId from, StripeMail::Message message) {
  if (std::holds_alternative<JoinEnd>(message)) return is_head_done_ = true;
  const std::lock_guard lock(mutex_);
  const auto* const order = std::get_if<StripeOrder>(&message);
  if (order == nullptr) {
    joiner_ = from;
    tell(from);
  } else if (!takes_orders_ || order->stripe >= layout_.stripes()) {
    tell(from, {order->stripe});
  } else {
    orders_[order->stripe] = {from, tasks_.now()};
    give_way(tasks_.now());
    plan_next();
  }
  return false;
}

void StripeWorker::tell(std::optional<NodeId> joiner, std::vector<uint64_t> ended,
                        std::vector<SegmentFindings> segments) {
  if (joiner)
    send_(joiner,
          SubstreamNews{*plan_.substream, takes_orders_, std::move(segments), std::move(ended), failure_});
}

// Sending.

BatchSchedule StripeWorker::schedule_of(uint64_t stripe, const Order& order) const {
  BatchSchedule schedule = order.joiner ? *schedule_ : *rehearsal_;
  schedule.keep_to(layout_.striping.lead_in(stripe), layout_.sent_until(stripe));
  return schedule;
}

void StripeWorker::plan_next() {
  if (made_.size() >= kBatchesAhead || (!sending_ && orders_.empty())) return;
  const Time now = tasks_.now();
  const uint64_t stripe = sending_ ? sending_->stripe->number : orders_.begin()->first;
  const std::optional<Time> due =
      sending_ ? sending_->schedule.next_due(now, sending_->next)
               : schedule_of(stripe, orders_.begin()->second).next_due(now, layout_.striping.lead_in(stripe));
  const Time at = std::max(due.value(), rests_until_);
  if (at >= planned_for_) return;
  planned_for_ = at;
  tasks_.post_at(at, [this, number = ++plan_number_] { make_next(number); });
}

void StripeWorker::give_way(Time now) {
  if (!sending_ || !sending_->order.joiner || orders_.begin()->first > sending_->stripe->number) return;
  const uint64_t stripe = sending_->stripe->number;
  if (schedule_->due_by(now + kLongestTurn) >= layout_.sent_until(stripe)) return;
  sending_->stripe->end = last_.end().round;
  orders_.try_emplace(stripe, sending_->order);
  sending_.reset();
  if (last_.end().round_in_shot == 0) return;
  last_ = {last_.end(), 0, last_.shot_length, /*sealed=*/true};
  made_.fill(made_.reserve(), {.batch = {last_}});
  offer_made();
}

auto StripeWorker::claim(Time now) -> std::optional<std::pair<Extent, Made>> {
  const Striping& striping = layout_.striping;
  const bool begins = !sending_;
  if (begins && orders_.empty()) return std::nullopt;
  if (begins) {
    const auto [number, order] = *orders_.begin();
    sending_.emplace(
        Sending{std::make_shared<SentStripe>(plan_, run_start_, number, order.joiner, last_.end()), order,
                schedule_of(number, order), striping.lead_in(number)});
  }
  const Sent stripe = sending_->stripe;
  const std::optional<Extent> extent = sending_->schedule.claim(now, sending_->next);
  if (!extent) {
    if (begins) sending_.reset();
    return std::nullopt;
  }
  if (begins) {
    orders_.erase(stripe->number);
    sent_.push_back(stripe);
  }
  if (begins && striping.cuts_shots() && stripe->number != 0) {
    // The pad declares the length only if every later batch will.
    const Round tail = std::max(plan_.device->model.folding().tail, 1U);
    RoundBatch pad = striping.pad(
        stripe->number, extent->first.round + tail > extent->shot_length ? extent->shot_length : kEndless);
    pad.extent = stripe->moved(pad.extent);
    made_.fill(made_.reserve(), {std::move(pad)});
  }
  last_ = stripe->moved(striping.local(stripe->number, *extent));
  Made made{.batch = {last_},
            .stripe = stripe,
            .due = std::max(sending_->schedule.due(*extent, now), sending_->order.came_at)};
  owed_.emplace_back(last_.end().round, made.due);
  sending_->next = extent->first.round + extent->rounds;
  if (sending_->schedule.finished()) {
    stripe->end = last_.end().round;
    sending_.reset();
  }
  return std::pair(*extent, std::move(made));
}

void StripeWorker::make_next(uint64_t plan_number) try {
  std::unique_lock lock(mutex_);
  if (plan_number != plan_number_) return;
  planned_for_ = Time::max();
  const Time now = tasks_.now();
  auto claimed = now >= rests_until_ ? claim(now) : std::nullopt;
  const uint64_t place = claimed ? made_.reserve() : 0;
  plan_next();
  if (!claimed) return;
  lock.unlock();

  auto& [extent, made] = *claimed;
  const CpuSample cpu(tasks_);
  thread_local NoiseSampler sampler;
  thread_local Sample sample;
  thread_local Bytes code;
  sampler.generate(*plan_.device, plan_.key, extent, sample);
  code.clear();
  encode_rounds(sample.defects, code);
  made.batch.defects = Blob(code);
  made.for_ledger = SentBatch{extent, now, Digest(*plan_.device, extent, sample)};
  made.defects = sample.defects.items.size();
  const double used = cpu.seconds();

  lock.lock();
  const Time end = tasks_.now();
  figures_.offers.making_cpu_seconds += used;
  figures_.making.add(end - made.due);
  // It looks again soon, since the limit may rise.
  if (used > 0 || budget_.is_limited())
    rests_until_ = end + std::min<Duration>(budget_.wait_after(used, end), 1s);
  made_.fill(place, std::move(made));
  offer_made();
} catch (const std::exception&) {
  const std::lock_guard lock(mutex_);
  own_trouble_ = std::current_exception();
}

void StripeWorker::offer_made() try {
  for (Made* made = nullptr; !is_refused_ && !own_trouble_ && (made = made_.front()) != nullptr;
       made_.pop()) {
    const Extent& local = made->batch.extent;
    if (made->for_ledger) {
      made->stripe->ledger.add(*std::exchange(made->for_ledger, std::nullopt));
      acks_.expect(local.first.round + local.rounds, local.rounds, made->due);
    }
    if (const std::optional<Refusal> refusal = bid_.ends().producer->offer(made->batch)) {
      is_refused_ = true;
      owed_.clear();
      return tasks_.post_at(tasks_.now() + std::clamp<Duration>(refusal->retry_after, 1ms, 1s), [this] {
        const std::lock_guard lock(mutex_);
        is_refused_ = false;
        offer_made();
      });
    }
    figures_.offers += {.batches = 1, .bytes = made->batch.defects.size(), .defects = made->defects};
  }
  plan_next();
} catch (const std::exception&) {
  own_trouble_ = std::current_exception();
}

// Reading.

void StripeWorker::notify() {
  if (!will_read_.exchange(true)) tasks_.post([this] { read(); });
}

auto StripeWorker::pieces_of(const CorrectionBatch& batch) const -> std::optional<std::vector<Piece>> {
  const Extent& extent = batch.extent;
  std::vector<Piece> pieces;
  for (Round offset = 0, rounds = 0; offset < extent.rounds; offset += rounds) {
    const Position at = extent.at(offset);
    const Segment segment = segment_at(plan_.device->model.windowing(), extent.shot_length, at.round_in_shot);
    if (segment.end <= segment.begin) throw Error("a correction lies outside its shot");
    rounds = std::min<Round>(segment.end - segment.begin, extent.rounds - offset);
    const auto later =
        std::ranges::upper_bound(sent_, at.round, {}, [](const Sent& each) { return each->start.round; });
    if (later == sent_.begin()) continue;  // An earlier spell has left it.
    const SentStripe& stripe = *later[-1];
    const Round first = stripe.whole_round(at.round);
    if (first < layout_.striping.begin(stripe.number) || first >= layout_.corrects_until(stripe.number))
      continue;
    const Round needs = at.round + std::min(segment.window.end - segment.begin, layout_.end - first);
    if (needs > stripe.end) continue;  // The stripe has given way.
    if (needs > acknowledged_) return std::nullopt;
    pieces.push_back({later[-1], offset, rounds, needs});
  }
  return pieces;
}

void StripeWorker::read() try {
  will_read_ = false;
  std::unique_lock lock(mutex_);
  if (stage_ != Stage::kRunning || !read_error_.empty() || plan_.consumer_stalls(tasks_.now() - run_start_))
    return;
  if (!arrived_) {
    std::optional<CorrectionBatch> batch = bid_.ends().consumer->read(Duration::zero());
    if (!batch) return;
    if (batch->extent.first.round != read_until_.round)
      throw Error("a correction of round {} came when round {} was next", batch->extent.first.round,
                  read_until_.round);
    arrived_.emplace(*std::move(batch), tasks_.now());
  }
  const std::optional<std::vector<Piece>> pieces = pieces_of(arrived_->first);
  if (!pieces) return;
  const auto [batch, arrived] = *std::exchange(arrived_, std::nullopt);
  read_until_ = batch.extent.end();
  while (!sent_.empty() && sent_.front()->end <= read_until_.round) sent_.pop_front();
  notify();  // Another thread may take the next.
  lock.unlock();

  const CpuSample cpu(tasks_);
  std::vector<SegmentFindings> found;
  for (const Piece& piece : *pieces) found.push_back(examine(batch, piece, arrived));
  const double used = cpu.seconds();
  if (used > 0) budget_.charge(used);

  lock.lock();
  figures_.checking_cpu_seconds += used;
  std::vector<SegmentFindings> of_stripe;
  for (size_t i = 0; i < found.size(); ++i) {
    SentStripe& stripe = *(*pieces)[i].stripe;
    stripe.examined += found[i].extent.rounds;
    unconfirmed_defects_ += found[i].defects;
    of_stripe.push_back(std::move(found[i]));
    if (i + 1 < found.size() && (*pieces)[i + 1].stripe.get() == &stripe) continue;
    const bool is_whole =
        layout_.striping.begin(stripe.number) + stripe.examined == layout_.corrects_until(stripe.number);
    tell(stripe.joiner, std::vector(is_whole ? 1 : 0, stripe.number), std::exchange(of_stripe, {}));
    has_delivered_ = true;
  }
} catch (const Error& error) {
  const std::lock_guard lock(mutex_);
  read_error_ = error.what();
} catch (const std::exception&) {
  const std::lock_guard lock(mutex_);
  own_trouble_ = std::current_exception();
}

SegmentFindings StripeWorker::examine(const CorrectionBatch& batch, const Piece& piece, Time arrived) {
  const Striping& striping = layout_.striping;
  const SentStripe& stripe = *piece.stripe;
  const Extent& local = batch.extent;
  const Round first = stripe.whole_round(local.first.round + piece.offset);
  CorrectionBatch whole = cut_corrections(plan_.device->model, batch, piece.offset, piece.rounds);
  const bool is_declared = striping.cuts_shots() && local.shot_length != kEndless;
  whole.extent = {striping.position(first), static_cast<uint32_t>(piece.rounds),
                  local.shot_length + (is_declared ? striping.shift(stripe.number) : 0)};
  whole.extent.sealed =
      first + piece.rounds == layout_.end && whole.extent.at(piece.rounds).round_in_shot != 0;
  whole.depends_until = stripe.whole_round(std::min(piece.needs, batch.depends_until));
  thread_local RoundLists edges;
  Findings findings = checker_->examine(whole, arrived, stripe.ledger, edges);
  const auto timed = findings.segments.empty() ? Findings::SegmentLag{} : findings.segments.front();
  return {whole.extent,
          timed.segment,
          std::move(findings.fault),
          findings.carried_in,
          findings.carried_out,
          std::move(findings.mistakes),
          findings.defects,
          findings.multi_unit_defects,
          timed.lag.count(),
          checksum_of(edges)};
}

// Steps.

void StripeWorker::step(Time now) {
  if (stage_ == Stage::kStopped) {
    stage_ = Stage::kOver;
    return;
  }
  std::unique_lock lock(mutex_);
  Client::Ends& ends = bid_.ends();
  const bool is_saved = ends.consumer->flush(Duration::zero());  // It throws if it is fenced, like the next.
  if (is_saved) all_saved_at_ = now;
  if (stage_ == Stage::kSavingLast) {
    lock.unlock();
    return is_saved ? drop() : void();
  }
  if (own_trouble_) std::rethrow_exception(own_trouble_);
  if (failure_.empty()) ends.producer->flush(Duration::zero());
  if (failure_.empty() && !read_error_.empty()) {
    failure_ = read_error_;
    stop_taking();
  }
  if (plan_.entry.consumer_stall) notify();
  const Round refused = refused_before_ + ends.producer->refused();
  const bool lacks_room = std::exchange(figures_.offers.refused, refused) != refused || is_refused_;
  if (lacks_room) owed_.clear();
  for (; !owed_.empty() && owed_.front().first <= acknowledged_; owed_.pop_front()) acknowledged_at_ = now;

  if (is_head_done_ && checker_->end_comparisons()) {
    stop_taking();
    figures_.done = true;
    figures_.failure = failure_;
    ends.consumer->confirm(make_cursor());
    stage_ = Stage::kSavingLast;
  } else if (released_at_ && (sent_.empty() || now > *released_at_ + kLongestLeave)) {
    own_baton_ = Blob(make_cursor().state);
    stage_ = Stage::kStopped;
  } else if (is_saved && read_until_ != confirmed_ &&
             (lacks_room || now >= confirmed_at_ + JobPolicy::kJoinerConfirmsEvery ||
              unconfirmed_defects_ >= JobPolicy::kJoinerConfirmsEveryDefects)) {
    confirmed_ = read_until_;
    confirmed_at_ = now;
    unconfirmed_defects_ = 0;
    ends.consumer->confirm(make_cursor());
  }
}

Cursor StripeWorker::make_cursor() {
  figures_.checker = checker_->save();
  figures_.ack.add(acks_.take_handed());
  return {confirmed_, figures_.cursor().state};
}

void StripeWorker::stop_taking() {
  takes_orders_ = false;
  for (const auto& [stripe, order] : std::exchange(orders_, {})) tell(order.joiner, {stripe});
  tell(joiner_);
}

void StripeWorker::release(Time now) {
  if (stage_ != Stage::kRunning || released_at_) return;
  released_at_ = now;
  const std::lock_guard lock(mutex_);
  stop_taking();
}

Spell StripeWorker::spell(Time now) const {
  if (stage() <= Stage::kOpened) return spell_before_start(now);
  if (stage_ != Stage::kRunning)
    return {.stage = stage_ == Stage::kStopped ? Spell::Stage::kStopped : Spell::Stage::kHolding,
            .waited = now - all_saved_at_};
  const std::lock_guard lock(mutex_);
  const Duration owed = owed_.empty() ? Duration() : std::max(now - owed_.front().second, Duration());
  const Duration last = now < acknowledged_at_ + JobPolicy::kPoll ? acks_.last_delay() : Duration();
  return {Spell::Stage::kFeeding, std::max(owed, last), std::max(owed, now - all_saved_at_)};
}

bool StripeWorker::is_moving() const {
  return stage() <= Stage::kOpened ? origin_.vacant_since.has_value() : released_at_.has_value();
}

void StripeWorker::drop() {
  if (stage() == Stage::kBidding) return;
  tasks_.stop();
  const std::lock_guard lock(mutex_);
  stop_taking();
  for (const Sent& stripe : std::exchange(sent_, {})) tell(stripe->joiner, {stripe->number});
  bid_.ends() = {};
  stage_ = Stage::kOver;
}

}  // namespace seamgrid
