#include "sweep/run/feeder.h"

#include <algorithm>

#include "base/error.h"
#include "rounds/codec.h"
#include "sweep/run/cpu_sample.h"

namespace seamgrid {
namespace {

/// Batches of one stream that may be in the making, or waiting behind a refusal.
constexpr size_t kBatchesAhead = 4;
constexpr Duration kLeastRetry = std::chrono::milliseconds(1);
constexpr Duration kMostRetry = std::chrono::seconds(1);

}  // namespace

Offers& Offers::operator+=(const Offers& other) {
  due += other.due;
  taken += other.taken;
  acknowledged += other.acknowledged;
  refused += other.refused;
  batches += other.batches;
  bytes += other.bytes;
  defects += other.defects;
  making_cpu_seconds += other.making_cpu_seconds;
  return *this;
}

void Offers::note_obstacle(const std::exception& error) {
  is_own_trouble = dynamic_cast<const Error*>(&error) == nullptr;
  lacks_room = dynamic_cast<const ShotLacksRoom*>(&error) != nullptr;
  obstacle = error.what();
}

Feeder::Feeder(const StreamPlan& plan, BatchSchedule schedule, Checker& checker, AckTimer& acks,
               Workers& workers)
    : plan_(plan), checker_(checker), acks_(acks), workers_(workers), schedule_(schedule) {
  workers_.batch_load().planned += batch_rate_;
}

Feeder::~Feeder() { workers_.batch_load().planned -= batch_rate_; }

void Feeder::resume(const Extent& last) {
  const std::lock_guard lock(mutex_);
  schedule_.resume(last);
  offers_.taken = offers_.acknowledged = last.end().round;
  offers_.complete = last.end().round_in_shot == 0;
}

void Feeder::start(std::shared_ptr<Producer> producer) {
  const std::lock_guard lock(mutex_);
  producer_ = std::move(producer);
  excused_at_ = workers_.now();
  plan_next();
}

void Feeder::stop_clock(Time time) {
  const std::lock_guard lock(mutex_);
  schedule_.stop(time);
  planned_ = false;
  plan_next();
}

void Feeder::set_pace(const BatchSchedule::Pace& pace) {
  const std::lock_guard lock(mutex_);
  schedule_.set_pace(pace);
  plan_next();
}

void Feeder::restart(const Position& sealed_end) {
  const std::lock_guard lock(mutex_);
  ++restarts_;
  made_ = {};
  owed_.clear();
  schedule_.restart(sealed_end);
  checker_.withdraw_from(sealed_end.round);
  offers_.taken = sealed_end.round;
  offers_.complete = true;
  offers_.finished = false;
  offers_.obstacle.clear();
  offers_.is_own_trouble = offers_.lacks_room = false;
  planned_ = false;
  plan_next();
}

bool Feeder::seal() try {
  const std::lock_guard lock(mutex_);
  if (!offering()) return false;
  const Extent seal{.first = producer_->next(), .shot_length = plan_.shot_length, .sealed = true};
  return offers_.complete = !producer_->offer({seal});
} catch (const Error& error) {
  const std::lock_guard lock(mutex_);
  offers_.note_obstacle(error);
  return false;
}

void Feeder::abandon() {
  const std::lock_guard lock(mutex_);
  offers_.finished = true;
  producer_ = nullptr;
}

Offers Feeder::offers(Time now) {
  const std::lock_guard lock(mutex_);
  read_producer();
  offers_.due = schedule_.due_by(now);
  offers_.finished |= schedule_.finished() && made_.size() == 0;
  for (; !owed_.empty() && owed_.front().first <= offers_.acknowledged; owed_.pop_front())
    offers_.last_ack_delay = owed_.front().second >= excused_at_ ? acks_.last_delay() : Duration();
  const Time owed = !owed_.empty() ? owed_.front().second : planned_ ? planned_for_ : Time::max();
  if (owed == Time::max() || offers_.acknowledged < excused_until_ || now < rests_until_) {
    excused_at_ = now;
    offers_.last_ack_delay = {};
  }
  offers_.owed_from = std::max(owed, excused_at_);
  try {
    // With nothing left to offer, only this can tell that the last rounds will never be saved.
    if (offers_.finished && offering()) producer_->flush(Duration::zero());
  } catch (const Error& error) {
    offers_.note_obstacle(error);
  }
  return offers_;
}

Histogram Feeder::take_making_delays() {
  const std::lock_guard lock(mutex_);
  return std::exchange(making_delays_, {});
}

void Feeder::plan_next() {
  if (planned_ || !offering() || made_.size() >= kBatchesAhead) return;
  const Time now = workers_.now();
  const Workers::BatchLoad& load = workers_.batch_load();
  schedule_.set_nodes_batches(static_cast<double>(load.planned * load.feeders));
  const std::optional<Time> due = schedule_.next_due(now, checker_.deliveries().delivered);
  if (!due) return;
  planned_ = true;
  planned_for_ = plan_.entry.rate ? *due : std::max(*due, now);
  workers_.post_at(*due, [this, number = ++plan_number_] { make_next(number); });
}

bool Feeder::rests(Time now) {
  if (!rests_until_) return false;
  excused_at_ = now;
  // The limit may have risen.
  rests_until_ = std::min(*rests_until_, now + budget_->wait_after(0, now));
  if (*rests_until_ <= now) rests_until_.reset();
  return rests_until_.has_value();
}

void Feeder::make_next(uint64_t plan_number) try {
  std::unique_lock lock(mutex_);
  if (plan_number != plan_number_ || !planned_ || !offering()) return;
  const Time now = workers_.now();
  if (rests(now))
    return workers_.post_at(std::min(*rests_until_, now + kMostRetry),
                            [this, plan_number] { make_next(plan_number); });
  planned_ = false;
  const std::optional<Extent> extent = schedule_.claim(now, checker_.deliveries().delivered);
  const uint64_t place = extent ? made_.reserve() : 0;
  plan_next();
  if (!extent) return;
  const uint64_t restarts = restarts_;
  const Time due = schedule_.due(*extent, now);
  owed_.emplace_back(extent->first.round + extent->rounds, due);
  lock.unlock();
  const CpuSample cpu(workers_);
  Made made = make(*extent, due, now);
  const double used = cpu.seconds();
  lock.lock();
  offers_.making_cpu_seconds += used;
  if (budget_ != nullptr && (used > 0 || budget_->is_limited())) {
    const Time end = workers_.now();
    if (const Duration wait = budget_->wait_after(used, end); wait > Duration()) rests_until_ = end + wait;
  }
  if (restarts != restarts_) return;
  if (plan_.entry.rate) making_delays_.add(workers_.now() - due);
  made_.fill(place, std::move(made));
  offer_made();
} catch (const std::bad_alloc& error) {
  const std::lock_guard lock(mutex_);
  offers_.note_obstacle(error);
}

Feeder::Made Feeder::make(const Extent& extent, Time due, Time now) const {
  thread_local NoiseSampler sampler;
  thread_local Sample sample;
  thread_local Bytes code;
  sampler.generate(*plan_.device, plan_.key, extent, sample);
  code.clear();
  encode_rounds(sample.defects, code);
  return {RoundBatch{extent, Blob(code)}, SentBatch{extent, now, Digest(*plan_.device, extent, sample)},
          sample.defects.items.size(), due};
}

void Feeder::offer_made() try {
  for (Made* made = nullptr; offering() && !awaiting_retry_ && (made = made_.front()) != nullptr;) {
    const Extent& extent = made->batch.extent;
    if (made->for_checker) {
      checker_.expect(*std::exchange(made->for_checker, std::nullopt));
      acks_.expect(extent.first.round + extent.rounds, extent.rounds, made->due);
    }
    if (const std::optional<Refusal> refusal = producer_->offer(made->batch)) {
      read_producer();
      count_refused(extent.first.round, extent.first.round + extent.rounds);
      awaiting_retry_ = true;
      workers_.post_at(workers_.now() + std::clamp(refusal->retry_after, kLeastRetry, kMostRetry), [this] {
        const std::lock_guard lock(mutex_);
        awaiting_retry_ = false;
        offer_made();
      });
      break;
    }
    offers_.taken = extent.first.round + extent.rounds;
    offers_.bytes += made->batch.defects.size();
    offers_.defects += made->defects;
    ++offers_.batches;
    offers_.complete = extent.end().round_in_shot == 0;
    made_.pop();
  }
  plan_next();
} catch (const std::exception& error) {
  offers_.note_obstacle(error);
}

void Feeder::read_producer() {
  if (!producer_) return;
  offers_.acknowledged = producer_->acknowledged();
  // Nodes refuse from some round onwards, so the rounds newly refused are the last ones taken.
  const Round before = std::exchange(refused_by_nodes_, producer_->refused());
  if (refused_by_nodes_ > before) {
    excused_until_ = offers_.taken;
    count_refused(offers_.taken - std::min(offers_.taken, refused_by_nodes_ - before), offers_.taken);
  }
  offers_.refused = std::max(offers_.refused, refused_by_nodes_);
}

void Feeder::count_refused(Round begin, Round end) {
  if (end <= refused_until_) return;
  offers_.refused += end - std::max(begin, refused_until_);
  refused_until_ = end;
}

}  // namespace seamgrid
