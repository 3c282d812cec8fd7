#include "job/streams/run_share.h"

#include "base/log.h"
#include "job/placement/takeover_policy.h"
#include "job/policy.h"
#include "job/streams/job_stream.h"
#include "job/stripes/joiner.h"
#include "job/stripes/stripe_worker.h"

namespace seamgrid {
namespace {

constexpr Duration kTick = std::chrono::milliseconds(50);
constexpr Duration kHurriedTick = std::chrono::microseconds(500);
/// Many that move at once would otherwise take a core, just when their streams need it to catch up.
constexpr Duration kRestPerMove = std::chrono::microseconds(20);
/// A stream that is doing well is tended more seldom, the more there are.
constexpr Duration kRestPerStream = std::chrono::milliseconds(1);
constexpr Duration kLongestRest = std::chrono::milliseconds(500);

double client_load(const StreamPlan& plan, const StreamRecord& stream) {
  constexpr double kWithoutAClock = 0.1;
  if (!plan.entry.rate) return kWithoutAClock;
  if (plan.is_head()) return 0;
  const double share = plan.substream ? JobPolicy::kWorkOfStriping / plan.striping->substreams : 1;
  return share *
         BatchSchedule(plan, Time(), std::nullopt).client_load(stream.replicas.size(), /*has_tls=*/true);
}

}  // namespace

RunShare::RunShare(std::shared_ptr<const PlannedRun> run, Devices devices, StreamAccess& access,
                   SharedThreads& threads)
    : run_(std::move(run)),
      devices_(std::move(devices)),
      access_(access),
      workers_(threads.streams),
      chores_(&threads.streams.blocking),
      ticker_(&threads.ticks) {
  const auto cpu_seconds = [before = cpu_seconds_of(CLOCK_PROCESS_CPUTIME_ID)] {
    return cpu_seconds_of(CLOCK_PROCESS_CPUTIME_ID) - before;
  };
  if (!ticker_.is_on_a_loop()) sampler_.emplace(std::vector<Checker*>(), cpu_seconds, &threads.reference);
  for (const PlannedRun::Point& point : run_->points) {
    PointCounts& counts = *errors_.emplace_back(std::make_shared<PointCounts>());
    counts.errors = counts.earlier_errors = point.earlier.errors;
    checkers_points_.push_back(std::make_shared<PointCounts>());
  }
  for (const NamedPlan& stream : run_->streams) {
    std::shared_ptr<GapThreads>& workers = gap_workers_[stream.name.user];
    if (stream.plan.entry.gaps) workers = threads.gaps.of(stream.name.user);
    budgets_[stream.name.user] = &threads.streams_cores.of(stream.name.user);
  }
  stream_counts_.resize(run_->points.size());
  for (const PlannedRun::StreamPlace& place : run_->places) ++stream_counts_[place.point];
  has_max_errors_ = std::ranges::any_of(run_->plan.entries, [](const JobPlan::Entry& each) {
    return each.entry.stop_rules.max_errors.has_value();
  });
  error_shares_.assign(run_->points.size(), ErrorShare(ticker_.now()));
  ticker_.post([this] { tick(); });
}

RunShare::~RunShare() {
  is_ending_ = true;
  ticker_.stop();
  chores_.stop();
  if (sampler_) sampler_->finish(Duration::zero());
  streams_.clear();
}

void RunShare::start(Time time) {
  std::unique_lock lock(mutex_);
  const std::optional<double>& seconds = run_->plan.seconds;
  const auto before = std::exchange(
      clock_, RunClock{time, seconds ? std::optional(time + from_seconds(*seconds)) : std::nullopt});
  if (!before) clock_known_at_ = ticker_.now();
  lock.unlock();
  if (before && before->start != time) let_go();
}

void RunShare::let_go() {
  const std::lock_guard lock(mutex_);
  for (const auto& [index, held] : streams_) {
    held->is_leaving = true;
    rests_.set(index, Time());
  }
}

void RunShare::on_progress(const JobProgress& progress) {
  const std::lock_guard lock(mutex_);
  for (size_t i = 0; i < std::min(errors_.size(), progress.points.size()); ++i) {
    errors_[i]->errors =
        std::max(errors_[i]->errors.load(), run_->points[i].earlier.errors + progress.points[i].errors);
  }
  if (progress.led_seconds <= last_word_.led_seconds &&
      progress.server_cpu_seconds <= last_word_.server_cpu_seconds)
    return;
  last_word_.merge({.server_cpu_seconds = progress.server_cpu_seconds, .led_seconds = progress.led_seconds});
  heard_at_ = ticker_.now();
  for (ErrorShare& share : error_shares_) share.on_word(heard_at_);
}

bool RunShare::lacks_counts(Time now) const {
  const std::lock_guard lock(mutex_);
  return clock_ && now > std::max(heard_at_, clock_->start) + 2 * JobPolicy::kCountEvery &&
         std::ranges::any_of(streams_,
                             [](const auto& each) { return each.second->stream.errors_left().has_value(); });
}

void RunShare::set_leeways(Time now) {
  if (!has_max_errors_) return;
  std::map<uint32_t, size_t> here;
  for (const auto& [index, held] : streams_) ++here[run_->places[index].point];
  for (const auto& [index, held] : streams_) {
    const uint32_t point = run_->places[index].point;
    const std::optional<uint64_t> left = held->stream.errors_left();
    held->leeway.reset();
    if (!left) continue;
    ErrorShare& share = error_shares_[point];
    // The lead has no counts to tell before the start.
    if (!clock_ || now < clock_->start) share.on_word(now);
    share.on_errors(checkers_points_[point]->errors, now);
    held->leeway = share.leeway(*left, here[point], stream_counts_[point], now);
  }
}

void RunShare::count_own_errors(uint32_t index, uint64_t errors) {
  uint64_t& known = streams_errors_[index];
  if (errors <= known) return;
  const uint32_t point = run_->places[index].point;
  const uint64_t own = points_errors_[point] += errors - std::exchange(known, errors);
  errors_[point]->errors = std::max(errors_[point]->errors.load(), run_->points[point].earlier.errors + own);
}

void RunShare::serve(NodeId generator, std::function<void()> on_news) {
  const std::lock_guard lock(mutex_);
  generator_ = generator;
  on_news_ = std::move(on_news);
}

StreamPlan RunShare::plan_of(uint32_t index) const {
  const PlannedRun::StreamPlace& place = run_->places.at(index);
  StreamPlan plan = run_->streams[index].plan;
  plan.device = devices_(place.device);
  plan.point = errors_[place.point];
  plan.resumable = true;
  return plan;
}

void RunShare::prepare(const StreamRecord& stream) {
  chores_.post([this, stream] {
    const uint32_t index = stream.job_stream;
    const StreamPlan plan = plan_of(index);
    try {
      if (plan.entry.gaps) {
        checkers_points_[run_->places[index].point]->gap_graph.kept(
            plan.device->model, plan.entry.rule, plan.shot_length,
            &gap_workers_.at(run_->streams[index].name.user)->room);
      }
    } catch (const std::exception& error) {
      return log_warning("can't prepare for {}: {}", stream.name, error.what());
    }
    approach(stream, client_load(plan, stream), ticker_.now() + TakeoverPolicy::kOfferLifetime);
  });
}

void RunShare::approach(const StreamRecord& stream, double load, Time until) {
  if (access_.approach(stream, load)) {
    const std::lock_guard lock(mutex_);
    untold_.prepared.insert(stream.job_stream);
    on_news_();
  } else if (const Time now = ticker_.now(); now <= until) {
    chores_.post_at(now + TakeoverPolicy::kTick, [=, this] { approach(stream, load, until); });
  }
}

void RunShare::bid(const StreamRecord& stream, std::optional<Time> last_progress) {
  const std::lock_guard lock(mutex_);
  add_stream(stream, last_progress);
}

void RunShare::add_stream(const StreamRecord& stream, std::optional<Time> last_progress) {
  const uint32_t index = stream.job_stream;
  const StreamPlan plan = plan_of(index);
  SG_CHECK(!streams_.contains(index));
  const Duration timeout = bid_timeouts_[index] = TakeoverPolicy::kBidTimeout.after(bid_timeouts_[index]);
  std::optional<Blob> baton;
  if (auto passed = std::exchange(passed_, std::nullopt); passed && passed->first == index && last_progress)
    baton = std::move(passed->second);
  HeldStream::Origin origin{.generator = generator_,
                            .awaits_baton = !last_progress || baton,
                            .is_takeover = last_progress.has_value()};
  if (clock_) origin.vacant_since = std::max(last_progress.value_or(ticker_.now()), clock_->start);
  const StreamAccess::Wanted wanted{stream,
                                    {plan.device, &plan.device->model},
                                    timeout,
                                    origin.awaits_baton || plan.striping,
                                    client_load(plan, stream)};
  const auto open = [this, opener = access_.opener(wanted)](const auto&... handlers) {
    if (is_ending_) throw Error("its run has ended");
    return opener(handlers...);
  };
  const std::string& user = run_->streams[index].name.user;
  const PlannedRun::StreamPlace& place = run_->places[index];
  const auto send = [send = send_stripe_mail_, run = run_->tag, head = place.head](
                        std::optional<NodeId> to, StripeMail::Message message) {
    send(to, {run, head, std::move(message)});
  };
  std::unique_ptr<HeldStream> made;
  if (plan.is_head()) {
    made = std::make_unique<Joiner>(stream.name, plan, checkers_points_[place.point], origin, open, workers_,
                                    send, access_.stream_bounds().undecoded_bytes);
  } else if (plan.substream) {
    made =
        std::make_unique<StripeWorker>(stream.name, plan, origin, open, workers_, *budgets_.at(user), send);
  } else {
    made = std::make_unique<JobStream>(stream.name, plan, checkers_points_[place.point], origin, open,
                                       workers_, gap_workers_.at(user).get(), budgets_.at(user));
  }
  if (const auto word = heads_words_.find(place.head); plan.substream && word != heads_words_.end())
    made->on_stripe_message(word->second.first, word->second.second);
  streams_[index] = std::make_shared<Held>(std::move(made), stream);
  streams_[index]->baton = std::move(baton);
  set_leeways(ticker_.now());
  spells_[index] = {};
  set_moving(index);
}

void RunShare::send_stripe_mail_by(const SendStripeMail& send) {
  const std::lock_guard lock(mutex_);
  send_stripe_mail_ = send;
}

void RunShare::on_stripe_mail(NodeId from, const StripeMail& mail) {
  if (!std::ranges::binary_search(run_->heads, mail.head)) throw Error("stream {} isn't striped", mail.head);
  uint32_t first = mail.head;
  uint32_t count = 1;
  std::unique_lock lock(mutex_);
  const uint32_t substreams = run_->streams[mail.head].plan.striping->substreams;
  if (const auto* const order = std::get_if<StripeOrder>(&mail.message)) {
    if (order->substream >= substreams) throw Error("there is no substream {}", order->substream);
    first = run_->places[mail.head].first_substream + order->substream;
  } else if (!std::holds_alternative<SubstreamNews>(mail.message)) {
    first = run_->places[mail.head].first_substream;
    count = substreams;
    if (const auto* word = std::get_if<JoinerWord>(&mail.message))
      joiners_words_[mail.head].on_word(*word, ticker_.now());
    heads_words_[mail.head] = {from, mail.message};
  }
  std::vector<std::shared_ptr<Held>> readers;
  for (auto at = streams_.lower_bound(first); at != streams_.end() && at->first < first + count; ++at)
    readers.push_back(at->second);
  lock.unlock();
  for (const auto& held : readers) {
    if (!held->stream.on_stripe_message(from, mail.message)) continue;
    const std::lock_guard again(mutex_);
    if (streams_.contains(held->record.job_stream)) set_moving(held->record.job_stream);
  }
}

void RunShare::pass(uint32_t stream, Blob baton) {
  const std::lock_guard lock(mutex_);
  if (!streams_.contains(stream)) return void(passed_.emplace(stream, std::move(baton)));
  streams_.at(stream)->baton = std::move(baton);
  set_moving(stream);
}

void RunShare::release(uint32_t stream) {
  const std::lock_guard lock(mutex_);
  if (!streams_.contains(stream)) return;
  streams_.at(stream)->is_released = true;
  set_moving(stream);
}

Share::Look RunShare::look() {
  const Time now = ticker_.now();
  const std::lock_guard lock(mutex_);
  Look look = std::exchange(untold_, {});
  look.spells = spells_;
  for (const auto& [index, trouble] : troubles_) {
    if (now < trouble.until) look.resting.insert(index);
  }
  return look;
}

double RunShare::least_age(uint32_t stream, Round cursor) const {
  const StreamPlan& plan = run_->streams.at(stream).plan;
  if (plan.substream) return 0;
  const std::optional<RoundClock> clock = plan.clock(Time());
  // A stream that stops may finish its shot ahead of its clock.
  const Round margin = plan.shot_length == kEndless ? 2 : plan.shot_length + 1;
  if (!clock || cursor < margin) return 0;
  return to_seconds(clock->due(cursor - margin) - Time());
}

std::map<uint32_t, std::string> RunShare::failures() const {
  const std::lock_guard lock(mutex_);
  std::map<uint32_t, std::string> reasons;
  for (const auto& [index, trouble] : troubles_) {
    if (trouble.in_a_row >= JobPolicy::kMostTroubles && trouble.is_recent(ticker_.now()))
      reasons[index] = trouble.reason;
  }
  return reasons;
}

std::set<StreamId> RunShare::lost_streams(const std::map<uint32_t, StreamSighting>& cursors) const {
  const std::lock_guard lock(mutex_);
  std::set<StreamId> lost = lost_;
  for (const auto& [head, words] : joiners_words_) {
    for (uint32_t i = 0; words.is_stuck() && i < run_->streams[head].plan.striping->substreams; ++i) {
      const auto found = cursors.find(run_->places[head].first_substream + i);
      if (found != cursors.end() && found->second.cursor.done) lost.insert(found->second.id);
    }
  }
  return lost;
}

std::map<std::string, std::string> RunShare::lacks_of_room() const {
  const std::lock_guard lock(mutex_);
  std::map<std::string, std::string> reasons;
  for (const auto& [user, lack] : lacks_of_room_) {
    if (ticker_.now() < lack.first + JobPolicy::kTellLackOfRoomFor) reasons[user] = lack.second;
  }
  return reasons;
}

uint32_t RunShare::open_streams() const {
  const std::lock_guard lock(mutex_);
  return std::ranges::count_if(streams_, [](const auto& each) { return each.second->stream.is_open(); });
}

StreamsPace RunShare::take_pace() {
  const std::lock_guard lock(mutex_);
  return {pace_.backlog, std::exchange(pace_.lag, {})};
}

void RunShare::tick() {
  std::unique_lock lock(mutex_);
  const Time now = ticker_.now();
  set_leeways(now);
  std::vector<std::pair<uint32_t, std::shared_ptr<Held>>> due;
  while (const std::optional<size_t> index = rests_.pop(now)) due.emplace_back(*index, streams_.at(*index));
  lock.unlock();
  for (const auto& [index, held] : due) tend(index, held);
  make_spare_batons(now);
  ticker_.post_at(ticker_.now() + kTick, [this] { tick(); });
}

void RunShare::set_moving(uint32_t index) {
  moving_.insert(index);
  if (!std::exchange(is_hurrying_, true)) ticker_.post([this] { hurry(); });
}

void RunShare::hurry() {
  std::unique_lock lock(mutex_);
  std::map<uint32_t, std::shared_ptr<Held>> moving;
  for (const uint32_t index : moving_) moving[index] = streams_.at(index);
  is_hurrying_ = !moving.empty();
  lock.unlock();
  for (const auto& [index, held] : moving) tend(index, held);
  if (!moving.empty())
    ticker_.post_at(ticker_.now() + kHurriedTick + kRestPerMove * std::ssize(moving), [this] { hurry(); });
}

std::optional<RunClock> RunShare::clock_of(uint32_t index) {
  const StreamPlan& plan = run_->streams[index].plan;
  if (!clock_ || !plan.entry.rate) return clock_;
  const RunClock own = clock_->staggered(run_->stagger(index));
  if (!plan.striping) return own;
  const JoinersWords& joiners = joiners_words_[run_->places[index].head];
  if (plan.substream && !joiners.tell_the_clock() &&
      ticker_.now() < clock_known_at_ + JoinersWords::kLongestWait)
    return std::nullopt;
  return joiners.correct(own);
}

void RunShare::tend(uint32_t index, const std::shared_ptr<Held>& held) {
  const std::lock_guard tending(held->tending);
  HeldStream& stream = held->stream;
  std::unique_lock lock(mutex_);
  if (const auto found = streams_.find(index); found == streams_.end() || found->second != held) return;
  const std::optional<RunClock> clock = clock_of(index);
  const auto [leeway, is_released, is_leaving] =
      std::tuple(held->leeway, std::exchange(held->is_released, false), held->is_leaving);
  if (held->baton) stream.pass(*std::exchange(held->baton, std::nullopt));
  moving_.erase(index);
  const size_t streams = streams_.size();
  lock.unlock();

  if (is_released) stream.release(ticker_.now());
  if (is_leaving) {
    stream.drop();
  } else if (stream.tick(ticker_.now(), clock, leeway)) {
    if (sampler_) sampler_->add(stream.checker());
  }
  const bool counts = stream.has_started() && run_->streams[index].plan.awaits_errors();
  const uint64_t errors = counts ? stream.checker().deliveries().tally.errors : 0;

  lock.lock();
  if (counts) count_own_errors(index, errors);
  if (troubles_.contains(index) && stream.has_delivered()) troubles_.at(index).in_a_row = 0;
  const StreamsPace pace = stream.is_over() ? StreamsPace{} : stream.take_pace();
  pace_.backlog += pace.backlog - std::exchange(held->backlog, pace.backlog);
  pace_.lag = std::max(pace_.lag, pace.lag);
  if (stream.is_over()) return on_over(index, held);
  if (stream.is_moving()) set_moving(index);
  const Time now = ticker_.now();
  const Duration longest_rest = std::min(kRestPerStream * int64_t(streams), kLongestRest);
  rests_.set(index, held->is_leaving ? now : stream.rests_until(now, longest_rest));
  const Spell spell = stream.spell(now);
  const Spell before = std::exchange(spells_.at(index), spell);
  if (spell.stage == Spell::Stage::kStopped && before.stage != Spell::Stage::kStopped) on_news_();
}

void RunShare::make_spare_batons(Time now) {
  std::unique_lock lock(mutex_);
  if (now < spared_at_ + TakeoverPolicy::kRestPerBaton * std::ssize(streams_)) return;
  spared_at_ = now;
  const std::vector<std::pair<uint32_t, std::shared_ptr<Held>>> all(streams_.begin(), streams_.end());
  lock.unlock();
  std::map<uint32_t, Blob> batons;
  for (const auto& [index, held] : all) {
    const std::lock_guard tending(held->tending);
    if (held->record.replicas.size() == 1 || !held->stream.has_started()) continue;
    const Round delivered = held->stream.checker().deliveries().position.round;
    if (std::exchange(held->spared_round, delivered) == delivered) continue;
    if (Blob baton = held->stream.spare_baton(); baton.size() != 0)
      batons.emplace_hint(batons.end(), index, std::move(baton));
  }
  if (batons.empty()) return;
  lock.lock();
  batons.merge(untold_.spare_batons);
  untold_.spare_batons = std::move(batons);
  on_news_();
}

void RunShare::on_over(uint32_t index, const std::shared_ptr<Held>& held) {
  const HeldStream& stream = held->stream;
  if (stream.own_baton()) {
    untold_.batons[index] = *stream.own_baton();
    on_news_();
  }
  if (!stream.trouble().empty()) {
    Trouble& trouble = troubles_[index];
    if (!trouble.is_recent(ticker_.now())) trouble = {};
    const Duration rest = JobPolicy::kLeaveAfterTrouble.after(trouble.rest);
    trouble = {stream.trouble(), trouble.in_a_row + 1, rest, ticker_.now() + rest};
  }
  if (!stream.lack_of_room().empty())
    lacks_of_room_[run_->streams[index].name.user] = {ticker_.now(), stream.lack_of_room()};
  if (stream.is_lost()) {
    lost_.insert(held->record.id);
    troubles_[index] = {.until = ticker_.now() + JobPolicy::kLeaveAfterTrouble.first};
  }
  streams_.erase(index);
  spells_.erase(index);
  rests_.set(index, Time::max());
  moving_.erase(index);
  if (!stream.has_started()) return;
  bid_timeouts_.erase(index);
  chores_.post([this, held] {
    const std::lock_guard tending(held->tending);
    held->stream.drop();
    if (sampler_) sampler_->remove({held, &held->stream.checker()});
  });
}

}  // namespace seamgrid
