#include "job/streams/stream_figures.h"

#include <cmath>

#include "base/pack.h"

namespace seamgrid {
namespace {

/// `JobCursor::rest`.
struct Stored {
  std::string failure;
  Checker::Saved checker;  ///< Without the tally.
  std::array<uint64_t, 8> counts{};
  std::array<double, 4> seconds{};
  std::array<int64_t, 2> gaps_ns{};
  uint32_t moves = 0;
  std::array<Histogram::Summary, 5> histograms;
  StreamTimeline timeline;
  std::vector<LateRounds::Spell> late;
  std::vector<NodeId> generators;
  uint64_t stripes_sent_again = 0;
  SG_FIELDS(failure, checker, counts, seconds, gaps_ns, moves, histograms, timeline, late, generators,
            stripes_sent_again)
};

// Where `Stored`'s arrays come from and go to.

auto counts_of(auto& figures) {
  auto& offers = figures.offers;
  return std::array{&offers.due,
                    &offers.acknowledged,
                    &offers.refused,
                    &offers.batches,
                    &offers.bytes,
                    &offers.defects,
                    &figures.delivered_by_stop,
                    &figures.refused_after_moves};
}

auto seconds_of(auto& figures) {
  return std::array{&figures.offers.making_cpu_seconds, &figures.checking_cpu_seconds,
                    &figures.clocked_seconds, &figures.last_arrival_s};
}

auto histograms_of(auto& figures) {
  return std::array{&figures.lag, &figures.lag_after_moves, &figures.age, &figures.ack, &figures.making};
}

/// The lag's p99 is then at most its true p99.04. The others are three times as coarse.
constexpr double kFinestSlack = 0.04;
constexpr size_t kLongestFailure = 300;

bool is_a_time(double seconds) { return std::abs(seconds) < 1e12; }

/// Sums of these over any run's streams neither overflow nor make a rate that is no number.
void check_counts(const Tally& tally) {
  const auto is_over = [&](uint64_t errors) { return errors > tally.errors; };
  if (tally.shots > uint64_t{1} << 48 || tally.errors > tally.shots ||
      tally.discards > tally.shots - tally.errors || !is_a_time(tally.seconds) ||
      std::ranges::any_of(tally.observable_errors, is_over))
    throw Error("a stream's tally is malformed");
}

}  // namespace

uint64_t StreamTimeline::worst_lag_us_from(size_t sample) const {
  uint64_t worst = later_worst_lag_us;
  for (; sample < samples.size(); ++sample) worst = std::max(worst, samples[sample].worst_lag_us);
  return worst;
}

void StreamTimeline::add(const Sample& sample) {
  samples.push_back(sample);
  if (samples.size() >= kMostSamples) double_interval();
}

void StreamTimeline::double_interval() {
  later_worst_lag_us = worst_lag_us_from(samples.size() / 2 * 2);
  for (size_t i = 0; i < samples.size() / 2; ++i) {
    const uint64_t worst = std::max(samples[2 * i].worst_lag_us, samples[2 * i + 1].worst_lag_us);
    samples[i] = samples[2 * i + 1];
    samples[i].worst_lag_us = worst;
  }
  samples.resize(samples.size() / 2);
  interval_s *= 2;
}

Blob BriefFigures::baton() const { return Blob(pack(JobCursor{.brief = Blob(pack(*this))})); }

void StreamFigures::add(const BriefFigures& brief) {
  check_counts(brief.checker.deliveries.tally);
  const Round rounds = brief.checker.deliveries.delivered -
                       std::min(brief.checker.deliveries.delivered, checker.deliveries.delivered);
  std::vector<LateRounds::Spell> later = brief.late;
  const auto known_ticks =
      static_cast<uint64_t>(from_seconds(std::max(last_arrival_s, 0.0)) / LateRounds::kTick);
  std::erase_if(later, [&](const LateRounds::Spell& spell) { return spell.end <= known_ticks; });
  Round late_rounds = 0;
  for (const LateRounds::Spell& spell : later) late_rounds = std::min(rounds, late_rounds + spell.rounds);
  late.add(LateRounds(std::move(later)));
  const Duration worst(brief.worst_lag_ns);
  if (late_rounds != 0) lag.add(worst, late_rounds);
  if (late_rounds != rounds) lag.add(std::min<Duration>(worst, LateRounds::kLate), rounds - late_rounds);
  offers.refused = std::max(offers.refused, brief.refused);
  if (is_a_time(brief.clocked_seconds)) clocked_seconds = std::max(clocked_seconds, brief.clocked_seconds);
  checker = brief.checker;
}

Cursor StreamFigures::cursor(bool is_head) const {
  Stored stored{
      .failure = failure.substr(0, kLongestFailure),
      .checker = checker,
      .gaps_ns = {longest_gap.count(), longest_move.count()},
      .moves = moves,
      .timeline = timeline,
      .generators = {generators.end() - std::min<ptrdiff_t>(std::ssize(generators), kMostGenerators),
                     generators.end()},
      .stripes_sent_again = stripes_sent_again};
  const Blob tally(pack(std::exchange(stored.checker.deliveries.tally, {})));
  std::ranges::transform(counts_of(*this), stored.counts.begin(), [](const auto* count) { return *count; });
  std::ranges::transform(seconds_of(*this), stored.seconds.begin(), [](const auto* time) { return *time; });
  const auto joined = is_head ? std::optional(checker.deliveries.position.round) : std::nullopt;
  for (double slack = kFinestSlack; slack < 4; slack *= 2) {
    std::ranges::transform(histograms_of(*this), stored.histograms.begin(), [&](const Histogram* histogram) {
      return histogram->summary(histogram == &lag ? slack : 3 * slack);
    });
    if (slack > 1) stored.timeline = {timeline.interval_s, {}, timeline.worst_lag_us_from(0)};
    LateRounds kept = late;
    for (const size_t spells : {LateRounds::kMostSpells, size_t{32}, slack > 1 ? size_t{1} : size_t{8}}) {
      kept.coarsen(spells);
      stored.late = kept.spells();
      Bytes state = pack(JobCursor{done, tally, Blob(pack(stored)), joined});
      if (state.size() <= kMaxCursorState) return {checker.deliveries.position, std::move(state)};
    }
  }
  throw Error("its tally doesn't fit in a cursor");
}

StreamFigures StreamFigures::in(const JobCursor& cursor) {
  const Stored stored = cursor.rest.size() != 0 ? unpack<Stored>(cursor.rest.view()) : Stored{};
  if (!(stored.timeline.interval_s >= StreamTimeline().interval_s && stored.timeline.interval_s < 1e9) ||
      !std::ranges::all_of(stored.seconds, is_a_time))
    throw Error("a stream's timeline is malformed");
  StreamFigures figures{.done = cursor.done,
                        .failure = stored.failure,
                        .checker = stored.checker,
                        .longest_gap = Duration(stored.gaps_ns[0]),
                        .timeline = stored.timeline,
                        .late = LateRounds(stored.late),
                        .generators = stored.generators,
                        .moves = stored.moves,
                        .longest_move = Duration(stored.gaps_ns[1]),
                        .stripes_sent_again = stored.stripes_sent_again};
  if (cursor.tally.size() != 0) figures.checker.deliveries.tally = unpack<Tally>(cursor.tally.view());
  check_counts(figures.checker.deliveries.tally);
  for (size_t i = 0; auto* count : counts_of(figures)) *count = stored.counts[i++];
  for (size_t i = 0; auto* time : seconds_of(figures)) *time = stored.seconds[i++];
  for (size_t i = 0; auto* histogram : histograms_of(figures)) *histogram = Histogram(stored.histograms[i++]);
  return figures;
}

}  // namespace seamgrid
