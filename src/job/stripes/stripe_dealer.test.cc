#include "job/stripes/stripe_dealer.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>

#include "base/setting.testing.h"
#include "sweep/check/histogram.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

constexpr Windowing kWindowing{.core = 300, .buffer = 25};
constexpr Round kWidth = 2400;

/// Machines that each do their stripes in turn, for a stream of a round a microsecond.
struct Machines {
  struct Options {
    NodeId count = 10;
    Duration work = 10ms;  ///< For which a stripe keeps a machine busy.
    Duration way = 10ms;   ///< The rest of its time.
    /// Every second machine stalls this often a second, for 5 ms and an exponential time of that mean.
    double stalls = 0;
    Duration stall = 15ms;
    std::map<NodeId, double> slowed;
    std::optional<Duration> first_dies_at;
  };

  Machines(const Options& given, Duration length)
      : options(given),
        layout{{.substreams = options.count, .width = kWidth, .stub_rounds = 25, .repeat_rounds = 324},
               clock.due_by(Time() + length)} {
    for (NodeId node = 0; node < options.count; ++node) {
      for (Time at; node % 2 == 1 && options.stalls > 0 && at < Time() + 10 * length;) {
        at += from_seconds(std::exponential_distribution(options.stalls)(dice));
        const Time until =
            at + 5ms + from_seconds(to_seconds(options.stall) * std::exponential_distribution()(dice));
        stalls[node][until] = std::exchange(at, until);
      }
      for (Time at = Time() - 100ms; at < Time() + 10 * length; at += 50ms) tell(node, at, {node});
    }
    if (options.first_dies_at) stalls[0][Time::max() - 1h] = Time() + *options.first_dies_at;
    for (Round joined = 0; joined < layout.end;) {
      const Time now = std::min(mail.begin()->first, dealer.next_look());
      for (; mail.begin()->first <= now; mail.erase(mail.begin())) {
        const auto& [node, news] = mail.begin()->second;
        if (now < Time() + options.first_dies_at.value_or(1h) || node != 0) dealer.on_news(node, news, now);
      }
      while (const std::optional<SegmentFindings> segment = dealer.take_next()) {
        EXPECT_EQ(segment->extent.first.round, std::exchange(joined, segment->end()));
        lag.add(now - clock.due(segment->end() + kWindowing.buffer - 1));
      }
      for (const auto& [node, order] : dealer.deal(now)) carry_out(node, order.stripe, now);
    }
    fmt::print("median {:.1f} ms, p99 {:.1f}, worst {:.1f}; {:.3f} dealt again\n", ms(0.5), ms(0.99), ms(1),
               share_dealt_again());
  }

  /// When the machine has run for that long.
  Time after(NodeId node, Time at, Duration work) {
    for (auto stall = stalls[node].upper_bound(at); stall != stalls[node].end() && stall->second <= at + work;
         ++stall) {
      work -= std::max(stall->second - at, Duration());
      at = stall->first;
    }
    return at + work;
  }
  void tell(NodeId node, Time at, SubstreamNews news) {
    mail.emplace(after(node, at, {}) + 1500us, std::pair(node, std::move(news)));
  }
  void carry_out(NodeId node, uint64_t stripe, Time now) {
    ++dealt[node];
    const Round until = layout.corrects_until(stripe);
    const auto work = std::chrono::duration_cast<Duration>(
        options.work * (options.slowed.contains(node) ? options.slowed.at(node) : 1));
    Time& free = free_at[node];
    free = after(node, std::max({free, now + 1500us, clock.due(layout.sent_until(stripe) - 1)}), work);
    SubstreamNews news{.substream = node, .ended = {stripe}};
    for (Round round = layout.striping.begin(stripe); round < until; round += kWindowing.core)
      news.segments.push_back(
          {{layout.striping.position(round), uint32_t(std::min<Round>(kWindowing.core, until - round))}});
    tell(node, after(node, free, options.way), std::move(news));
  }
  double ms(double quantile) const { return 1e3 * to_seconds(lag.quantile(quantile)); }
  double share_dealt_again() const { return double(dealer.dealt_again()) / double(layout.stripes()); }

  const Options options;
  const RoundClock clock{Time(), 1e6, {}};
  const StripeLayout layout;
  StripeDealer dealer{layout, kWindowing, clock, 300, 32 << 20, 0};
  std::mt19937_64 dice{setting("SEAMGRID_FIRST_SEED", 0)};
  std::map<NodeId, std::map<Time, Time>> stalls;  ///< Their starts, by their ends.
  std::map<NodeId, Time> free_at;
  std::multimap<Time, std::pair<NodeId, SubstreamNews>> mail;
  std::map<NodeId, size_t> dealt;
  Histogram lag;
};

TEST(StripeDealer, DealsNothingAgainToSteadyMachines) {
  const Machines machines({}, 10s);
  EXPECT_EQ(machines.dealer.dealt_again(), 0);
  EXPECT_LE(machines.ms(1), 26);
}

TEST(StripeDealer, HidesStallsOfHalfTheMachines) {
  for (const NodeId count : {5, 10, 20}) {
    const Machines machines({.count = count, .work = 800us * count, .way = 18ms - 800us * count, .stalls = 8},
                            30s);
    EXPECT_LE(machines.ms(0.99), 50) << count;
  }
}

TEST(StripeDealer, HidesADeath) { EXPECT_LE(Machines({.work = 6ms, .first_dies_at = 3s}, 6s).ms(1), 55); }

TEST(StripeDealer, KeepsUpAtThePaceOfAllMachinesAndNotTheSlowest) {
  // In turn they could do 0.6 of it.
  Machines machines({.work = 14ms, .slowed = {{3, 3}, {4, 3}}}, 10s);
  EXPECT_LE(machines.ms(0.99), 100);
  EXPECT_LT(2 * machines.dealt[3], machines.dealt[0]);
}

TEST(StripeDealer, KeepsMachinesBusyThoughStripesTakeLongToBeSaved) {
  EXPECT_LE(Machines({.count = 5, .work = 11ms, .way = 60ms}, 5s).ms(0.5), 80);
}

TEST(StripeDealer, GetsPastADeathWhileItIsBehind) {
  // Nine machines do 0.9 of it, so it ends 0.55 s behind.
  EXPECT_LE(Machines({.work = 24ms, .first_dies_at = 100ms}, 5s).ms(1), 800);
}

TEST(StripeDealer, RefusesOnlyPastTheBoundOnItsBacklog) {
  // The bound is 1.5 s of rounds. These machines do half of them, so a round waits as long as the clock had
  // run.
  EXPECT_EQ(Machines({.work = 48ms}, 1s).dealer.refused(), 0);
  EXPECT_NEAR(Machines({.work = 48ms}, 5s).dealer.refused(), 3.3e6, 0.2e6);
}

TEST(StripeDealer, SendsLittleAgainWhenTheMachinesAreTooFew) {
  EXPECT_LE(Machines({.work = 30ms, .stalls = 8}, 5s).share_dealt_again(), 0.03);
}

}  // namespace
}  // namespace seamgrid
