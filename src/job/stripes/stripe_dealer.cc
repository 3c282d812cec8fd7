#include "job/stripes/stripe_dealer.h"

#include <algorithm>
#include <cmath>

#include "base/error.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

/// An order has this long to reach its generator.
constexpr Duration kAhead = 12ms;
/// A machine is dealt stripes until it has so many defects that are due, within these bounds. They must keep
/// its cores busy for a stripe's whole way, which takes 50 ms or more on a full machine.
constexpr double kMostDefects = 5e6;
constexpr std::pair<double, double> kMostAttempts{8, 64};
/// About what rounds take once they are encoded.
constexpr double kBytesPerDefect = 0.75;
constexpr double kBytesPerRound = 0.5;

// A substream's delay.
constexpr Duration kDelaySinksIn = 1s;
/// It leaps no higher than so many times the usual, or a cold start would keep a machine idle for long.
constexpr int kWorstDelay = 4;
/// While it gets no stripe, that goes back to the usual one, so that it is tried again.
constexpr Duration kForgottenIn = 4s;
/// It answers a word every 50 ms. Silence beyond the first counts as delay, and after the second it gets
/// nothing.
constexpr Duration kUsualSilence = 70ms;
constexpr Duration kLongestSilence = 300ms;
/// An order whose stripe is whole counts against its substream for this long, in case it was lost.
constexpr Duration kLongestAttempt = 1s;

/// Each millisecond for which two stripes are on one machine is taken to delay the second by so much.
constexpr double kWeightOfOverlap = 0.4;

// A stripe is late once it has kept the joiner waiting for longer than most do, and well over the usual.
constexpr size_t kWaits = 128;
constexpr double kShareInTime = 0.8;
constexpr double kLeastPatience = 1.3;
constexpr Duration kLeastExcess = 5ms;
constexpr Duration kFirstPatience = 40ms;
/// Each stripe earns this much of a second deal, so those can't snowball. Without one, a stripe must be so
/// many times later. Each deal doubles the patience too.
constexpr double kSpareDeal = 0.25;
constexpr double kMostSpareDeals = 32;
constexpr int kPatienceWithoutSpare = 8;
constexpr int kPatienceForTheOldest = 2;
/// After a stall of its own, it first reads the mail.
constexpr Duration kOwnStall = 4ms;

Duration scaled(Duration time, double by) { return std::chrono::duration_cast<Duration>(time * by); }

/// From `value` towards `goal`, over that time.
Duration sunk(Duration value, Duration goal, Duration time, Duration time_constant) {
  return goal + scaled(value - goal, std::exp(-to_seconds(time) / to_seconds(time_constant)));
}

}  // namespace

StripeDealer::StripeDealer(const StripeLayout& layout, const Windowing& windowing, const RoundClock& clock,
                           double defects_per_round, uint64_t undecoded_bytes, Round from)
    : layout_(layout),
      windowing_(windowing),
      clock_(clock),
      most_attempts_(
          std::clamp(kMostDefects / (std::max(defects_per_round, 1.0) * double(layout.striping.width)),
                     kMostAttempts.first, kMostAttempts.second)),
      most_waiting_(double(undecoded_bytes) * layout.striping.substreams /
                    (kBytesPerDefect * defects_per_round + kBytesPerRound)),
      next_(from),
      next_stripe_(from < layout.end ? layout.corrector(from) : layout.stripes()),
      usual_wait_(kFirstPatience / 2),
      patience_(kFirstPatience),
      spare_deals_(kMostSpareDeals / 4) {}

Time StripeDealer::due(Round segment) const {
  const Round in_shot = layout_.striping.position(segment).round_in_shot;
  const Round end =
      segment - in_shot + segment_at(windowing_, layout_.striping.shot_length, in_shot).window.end;
  return clock_.due(std::min(end, layout_.end) - 1);
}

void StripeDealer::on_news(NodeId from, SubstreamNews news, Time now) {
  if (news.substream >= layout_.striping.substreams) throw Error("there is no substream {}", news.substream);
  if (failure_.empty() && !news.failure.empty())
    failure_ = fmt::format("substream {}: {}", news.substream, news.failure);
  const WorkerId id{from, news.substream};
  Worker& worker = workers_[id];
  worker.heard_at = now;
  std::vector<Attempt>& attempts = attempts_[from];  // Each worker's machine has these, even if this throws.
  for (SegmentFindings& segment : news.segments) {
    if (segment.extent.rounds == 0 || segment.end() > layout_.end)
      throw Error("findings lie outside the stream");
    const uint64_t stripe = layout_.corrector(segment.extent.first.round);
    for (Attempt& attempt : attempts) {
      if (attempt.substream != news.substream || attempt.stripe != stripe) continue;
      attempt.longest_wait = std::max(attempt.longest_wait, now - attempt.awaited_from);
      attempt.awaited_from = std::max(now, due(std::min(segment.end(), layout_.end - 1)));
    }
    add(std::move(segment), now);
  }
  end_attempts(from, [&](const Attempt& attempt) {
    if (attempt.substream != news.substream || std::ranges::count(news.ended, attempt.stripe) == 0)
      return false;
    if (attempt.longest_wait != Duration()) note_end(attempt, worker, now);
    return true;
  });
  if (!news.takes_orders) workers_.erase(id);
}

void StripeDealer::end_attempts(NodeId node, const std::function<bool(const Attempt&)>& match) {
  std::erase_if(attempts_[node], [&](const Attempt& attempt) {
    if (!match(attempt)) return false;
    if (const auto stripe = stripes_.find(attempt.stripe); stripe != stripes_.end())
      --stripe->second.attempts;
    return true;
  });
}

void StripeDealer::add(SegmentFindings segment, Time now) {
  const Round first = segment.extent.first.round;
  if (first < next_) return;
  const uint64_t number = layout_.corrector(first);
  if (const auto known = segments_.find(first); known != segments_.end()) {
    if (known->second.edges != segment.edges) known->second.fault = "two substreams corrected it differently";
    return;
  }
  const auto found = stripes_.find(number);
  if (found == stripes_.end()) return;  // An earlier joiner here has ordered it.
  segment.arrived = now;
  segments_.emplace(first, std::move(segment));
  Stripe& stripe = found->second;
  const Round until = layout_.corrects_until(number);
  while (stripe.missing < until && segments_.contains(stripe.missing))
    stripe.missing = segments_.at(stripe.missing).end();
  if (stripe.missing >= until) {
    stripes_.erase(found);
  } else {
    stripe.awaited_from = std::max(now, due(stripe.missing));
  }
}

void StripeDealer::note_end(const Attempt& attempt, Worker& worker, Time now) {
  const Duration delay = std::max(now - attempt.ready_at, attempt.longest_wait);
  const Duration before =
      worker.timed_at ? sunk(worker.delay, delay, now - *worker.timed_at, kDelaySinksIn) : delay;
  worker.delay = std::min(std::max(delay, before), kWorstDelay * usual_wait_);
  worker.timed_at = now;

  waits_.push_back(attempt.longest_wait);
  if (waits_.size() > kWaits) waits_.pop_front();
  std::vector<Duration> sorted(waits_.begin(), waits_.end());
  std::ranges::sort(sorted);
  usual_wait_ = sorted[sorted.size() / 2];
  patience_ = std::max({sorted[size_t(kShareInTime * double(sorted.size()))],
                        scaled(usual_wait_, kLeastPatience), usual_wait_ + kLeastExcess});
}

std::optional<SegmentFindings> StripeDealer::take_next() {
  auto found = segments_.extract(next_);
  if (!found) return std::nullopt;
  next_ = found.mapped().end();
  return std::move(found.mapped());
}

auto StripeDealer::best_worker(uint64_t stripe, bool must, Time now) const
    -> std::optional<std::pair<Duration, WorkerId>> {
  const Time starts_at = std::max(now, clock_.due(layout_.striping.begin(stripe)));
  // Second copies would only lengthen a backlog.
  const size_t room = stripe < next_stripe_ ? most_attempts_ / 2 : most_attempts_;
  std::optional<std::pair<Duration, WorkerId>> best;
  for (const auto& [id, worker] : workers_) {
    const std::vector<Attempt>& attempts = attempts_.at(id.first);
    const size_t due =
        std::ranges::count_if(attempts, [&](const Attempt& each) { return each.ready_at <= now; });
    if (now > worker.heard_at + kLongestSilence || (due >= room && !must)) continue;
    Duration delay =
        worker.timed_at ? sunk(worker.delay, usual_wait_, now - *worker.timed_at, kForgottenIn) : usual_wait_;
    delay = std::max(delay, now - worker.heard_at - kUsualSilence);
    Duration overlap{};  // With the machine's other stripes.
    bool has_it = false;
    for (const Attempt& attempt : attempts) {
      overlap += std::max(attempt.ready_at + usual_wait_ - starts_at, Duration());
      has_it |= attempt.stripe == stripe;
      if (attempt.substream == id.second) delay = std::max(delay, now - attempt.awaited_from);
    }
    if (has_it && !must) continue;
    const std::pair choice(
        delay + scaled(overlap, kWeightOfOverlap) + (has_it ? kLongestAttempt : Duration()), id);
    best = std::min(best.value_or(choice), choice);
  }
  return best;
}

void StripeDealer::order(uint64_t number, const WorkerId& worker, Time now, Orders& orders) {
  const Round begin = layout_.striping.begin(number);
  Stripe& stripe = stripes_.try_emplace(number, Stripe{std::max(begin, next_)}).first->second;
  stripe.awaited_from = std::max(now, due(stripe.missing));
  dealt_again_ += stripe.deals++ != 0 ? 1 : 0;
  end_attempts(worker.first,
               [&](const Attempt& each) { return each.substream == worker.second && each.stripe == number; });
  ++stripe.attempts;
  attempts_[worker.first].push_back({worker.second, number,
                                     std::max(now, clock_.due(layout_.sent_until(number) - 1)),
                                     std::max(now, due(begin))});
  orders.emplace_back(worker.first, StripeOrder{worker.second, number});
}

StripeDealer::Orders StripeDealer::deal(Time now) {
  if (next_look_ < now - kOwnStall) patient_until_ = now + kOwnStall;
  next_look_ = Time::max();
  for (auto& [node, attempts] : attempts_) {
    std::erase_if(attempts, [&](const Attempt& attempt) {
      return now > attempt.awaited_from + kLongestAttempt + patience_ && !stripes_.contains(attempt.stripe);
    });
  }
  Orders orders;
  deal_due(now, orders);  // First, so that a backlog leaves no room for second copies.
  deal_late(now, orders);
  return orders;
}

void StripeDealer::deal_late(Time now, Orders& orders) {
  bool has_room = true;
  for (const auto& [number, stripe] : stripes_) {
    const Duration patience = patience_ * (int64_t{1} << std::min(stripe.deals - 1, 6U));
    const int times = number == stripes_.begin()->first ? kPatienceForTheOldest : kPatienceWithoutSpare;
    const Time late_at = std::max(stripe.awaited_from + patience, patient_until_);
    const Time lost_at = std::max(stripe.awaited_from + times * patience, patient_until_);
    const bool must = stripe.attempts == 0 || now >= lost_at;
    if (must || (now >= late_at && has_room && spare_deals_ >= 1)) {
      const auto best = best_worker(number, must, now);
      if (must && !best) return;  // None is heard. Its news will bring the next call.
      // A copy that would queue behind others only makes those late too.
      if (must || (best && best->first <= 2 * (now - stripe.awaited_from))) {
        spare_deals_ -= must ? 0 : 1;
        order(number, best->second, now, orders);
        next_look_ = std::min(next_look_, stripe.awaited_from + patience);
        continue;
      }
      has_room = false;
    }
    next_look_ = std::min(next_look_, now < late_at ? late_at : lost_at);
  }
}

void StripeDealer::deal_due(Time now, Orders& orders) {
  for (; next_stripe_ < layout_.stripes(); ++next_stripe_) {
    if (const Time at = clock_.due(layout_.striping.lead_in(next_stripe_)) - kAhead; now < at) {
      next_look_ = std::min(next_look_, at);
      return;
    }
    const auto best = best_worker(next_stripe_, /*must=*/false, now);
    if (!best) return;
    order(next_stripe_, best->second, now, orders);
    if (const Round until = layout_.corrects_until(next_stripe_); clock_.due_by(now) > until + most_waiting_)
      refused_ += until - stripes_.at(next_stripe_).missing;
    spare_deals_ = std::min(spare_deals_ + kSpareDeal, kMostSpareDeals);
    next_look_ = std::min(next_look_, stripes_.at(next_stripe_).awaited_from + patience_);
  }
}

}  // namespace seamgrid
