#include "sweep/check/checker.h"

#include <algorithm>

#include "base/error.h"
#include "base/log.h"
#include "decode/reference.h"
#include "rounds/window_size.h"

namespace seamgrid {
namespace {

constexpr size_t kLoggedFaults = 3;
constexpr size_t kRecentLags = 4096;
constexpr Duration kLastComparison = std::chrono::seconds(1);

struct GivenUp : std::exception {};

}  // namespace

bool suits_reference(const Model& model, Round shot_length) {
  constexpr Round kMostDetectors = 8'000'000;
  Round rounds = window_rounds(model);
  if (shot_length != kEndless && (model.windowing().core == 0 || shot_length < rounds)) rounds = shot_length;
  return std::ranges::all_of(model.kinds(), [&](const RoundKind& kind) {
    return rounds <= kMostDetectors / std::max(kind.detectors, 1U);
  });
}

Deliveries& Deliveries::operator+=(const Deliveries& other) {
  tally += other.tally;
  delivered += other.delivered;
  wrong += other.wrong;
  compared_with_reference += other.compared_with_reference;
  defects += other.defects;
  multi_unit_defects += other.multi_unit_defects;
  return *this;
}

Checker::Checker(const StreamPlan& plan, Options options)
    : plan_(plan),
      options_(std::move(options)),
      ledger_(plan, options_.run_start, options_.kept_rounds),
      delays_{.last_arrival = options_.run_start},
      mistakes_(observable_words(plan.device->model)) {
  if (!plan.entry.gaps) return;
  gaps_.emplace(point_.gap_graph, *plan.device, plan.entry.rule, plan.shot_length, plan.key,
                options_.gap_room);
}

Checker::Saved Checker::save() const {
  const std::lock_guard lock(mutex_);
  return {deliveries_, mistakes_, carried_, seal_owed_, spoilt_};
}

void Checker::resume(const Saved& saved, const Extent& last, Time now) {
  const Position& from = saved.deliveries.position;
  const Round unread = last.end().round - from.round;
  if (unread > UINT32_MAX)
    throw Error("its cursor is at round {}, and its end at {}", from.round, last.end().round);
  // With no digest, the ledger draws those rounds again.
  if (unread != 0) ledger_.add({{from, static_cast<uint32_t>(unread), last.shot_length}, now});
  const std::lock_guard lock(mutex_);
  deliveries_ = saved.deliveries;
  if (saved.mistakes.size() == mistakes_.size()) mistakes_ = saved.mistakes;
  carried_ = saved.carried;
  seal_owed_ = saved.seal_owed;
  spoilt_ = saved.spoilt;
}

Findings Checker::examine(const CorrectionBatch& batch, Time arrived) {
  thread_local RoundLists edges;
  return examine(batch, arrived, ledger_, edges);
}

Findings Checker::examine(const CorrectionBatch& batch, Time arrived, const Ledger& ledger,
                          RoundLists& edges) {
  Findings findings = seamgrid::examine(plan_, ledger, batch, arrived, edges);
  if (is_sampled_ && findings.fault.empty() && !findings.segments.empty() && sample_wanted_.exchange(false))
    sample(findings, edges);
  return findings;
}

void Checker::sample(const Findings& findings, const RoundLists& edges) {
  const uint64_t random = RoundRandom::mix(findings.arrived.time_since_epoch().count());
  const auto& [segment, offset, lag] = findings.segments[Scaled(random, findings.segments.size()).choice];
  SampledSegment sampled{findings.extent.at(offset), segment};
  for (Round i = 0; i < segment.end - segment.begin; ++i) sampled.edges.add_round(edges[offset + i]);
  const std::lock_guard lock(mutex_);
  sampled_ = std::move(sampled);
}

bool Checker::compare_with_reference(const std::function<bool()>& gives_up) try {
  std::unique_lock lock(mutex_);
  const std::optional<SampledSegment> sampled = std::exchange(sampled_, std::nullopt);
  if (!sampled) return false;
  comparing_ = true;
  lock.unlock();

  const Model& model = plan_.device->model;
  const auto& [first, segment, edges] = *sampled;
  const Round before = first.round - first_needed_round(model.windowing(), first);
  const Extent needed{{first.round - before, first.shot, segment.begin - before},
                      static_cast<uint32_t>(before + segment.window.end - segment.begin),
                      segment.window.shot_length};
  Sample sent;
  NoiseSampler().generate(*plan_.device, plan_.key, needed, sent);
  const auto check_in = [&] {
    if (gives_up() || Clock::now() >= compares_until_.load()) throw GivenUp();
  };
  const std::optional<RoundLists> expected =
      reference_segment(model, plan_.entry.rule, needed.shot_length, segment.begin,
                        needed.first.round_in_shot, sent.defects, check_in);

  lock.lock();
  deliveries_.compared_with_reference += edges.rounds();
  if (expected != edges) report_wrong(first.round, edges.rounds(), "its edges are not the reference's");
  sample_wanted_ = true;
  comparing_ = false;
  return true;
} catch (const GivenUp&) {
  const std::lock_guard lock(mutex_);
  comparing_ = false;
  return false;
} catch (const std::bad_alloc&) {
  log_warning("{}: too little memory to compare a window with the reference", options_.name);
  const std::lock_guard lock(mutex_);
  comparing_ = false;
  return false;
}

bool Checker::end_comparisons() {
  const std::lock_guard lock(mutex_);
  sampled_.reset();
  compares_until_ = std::min(compares_until_.load(), Clock::now() + kLastComparison);
  return !comparing_;
}

void Checker::find_gaps(const Findings& findings) {
  found_gaps_.clear();
  std::unique_lock lock(mutex_);
  const Extent& extent = findings.extent;
  if (!gaps_ || !findings.fault.empty() || extent.rounds == 0 || extent.first != deliveries_.position) return;
  std::vector<uint64_t> mistakes = mistakes_;
  const bool is_first_spoilt = spoilt_;
  lock.unlock();
  const size_t words = mistakes.size();
  for (uint64_t part = 0; part < extent.at(extent.rounds).shot - extent.first.shot; ++part) {
    for (size_t word = 0; word < words; ++word) mistakes[word] ^= findings.mistakes[part * words + word];
    found_gaps_.push_back(part == 0 && is_first_spoilt ? Gap()
                                                       : gaps_->least_gap(start_of(extent, part), mistakes));
    std::ranges::fill(mistakes, 0);
  }
  gaps_->rest();
}

Position Checker::start_of(const Extent& extent, uint64_t part) const {
  return {extent.first.round - extent.first.round_in_shot + part * plan_.shot_length,
          extent.first.shot + part, 0};
}

void Checker::accept(const Findings& findings) {
  const Extent& extent = findings.extent;
  const std::lock_guard lock(mutex_);
  const Round awaited = deliveries_.position.round;
  const bool in_order = extent.first == deliveries_.position;
  // A seal that comes by itself adds nothing.
  if (extent.rounds == 0 && extent.first.round == awaited) return;
  std::string fault = findings.fault;
  if (!in_order) {
    fault = fmt::format("round {} was next", awaited);
  } else if (fault.empty() && !spoilt_ && findings.carried_in != carried_) {
    fault = "the edges carried into it are not those that came before";
  } else if (fault.empty() && !keeps_to_seal(findings)) {
    fault = "a window was cut short, though its shot was not sealed there";
  }
  if (!fault.empty()) report_wrong(extent.first.round, std::max(extent.rounds, 1U), fault);
  if (extent.first.round < awaited || findings.ages.empty()) return;

  deliveries_.delivered += extent.rounds;
  deliveries_.defects += findings.defects;
  deliveries_.multi_unit_defects += findings.multi_unit_defects;
  deliveries_.position = extent.end();
  record_delays(findings);
  if (fault.empty()) {
    tally_shots(findings);
  } else {
    const uint64_t ended = extent.at(extent.rounds).shot - extent.first.shot;
    deliveries_.tally += {.shots = ended, .discards = ended};
    spoilt_ = true;
  }
  carried_ = findings.carried_out;
  if (deliveries_.position.round_in_shot == 0) {
    std::ranges::fill(mistakes_, 0);
    carried_ = 0;
    spoilt_ = false;
    seal_owed_.reset();
  }
  ledger_.forget_before(deliveries_.position.round);
}

bool Checker::keeps_to_seal(const Findings& findings) {
  const Extent& extent = findings.extent;
  const Round end = extent.first.round + extent.rounds;
  const auto& [last, offset, lag] = findings.segments.back();
  const Round window_end = extent.first.round + offset + last.window.end - last.begin;
  const std::optional<Round> owed = std::exchange(seal_owed_, std::nullopt);
  if (last != segment_at(plan_.device->model.windowing(), extent.shot_length, last.begin))
    seal_owed_ = window_end;
  if (owed && owed != seal_owed_) return false;
  return !seal_owed_ || extent.sealed == (end == seal_owed_);
}

void Checker::report_wrong(Round first, Round rounds, std::string_view fault) {
  deliveries_.wrong += rounds;
  if (++faults_ <= kLoggedFaults) {
    log_error("{}: the correction of rounds {} to {} is wrong: {}", options_.name, first, first + rounds - 1,
              fault);
  }
}

void Checker::record_delays(const Findings& findings) {
  for (const auto& [age, rounds] : findings.ages) delays_.age.add(age, rounds);
  for (const auto& [segment, offset, lag] : findings.segments) {
    const Round rounds = segment.end - segment.begin;
    delays_.lag.add(lag, rounds);
    delays_.late.add(findings.arrived - options_.run_start + options_.stagger, lag, rounds);
    delays_.longest_gap =
        std::max(delays_.longest_gap, std::min(lag, findings.arrived - delays_.last_arrival));
    if (recent_lags_.size() < kRecentLags) {
      recent_lags_.emplace_back(lag, rounds);
    } else {
      recent_lags_.back() = {std::max(lag, recent_lags_.back().first), recent_lags_.back().second + rounds};
    }
  }
  delays_.last_arrival = findings.arrived;
}

void Checker::tally_shots(const Findings& findings) {
  const Extent& extent = findings.extent;
  const uint64_t ended = extent.at(extent.rounds).shot - extent.first.shot;
  const auto add_mistakes = [&](uint64_t part) {
    const size_t words = mistakes_.size();
    for (size_t word = 0; word < words; ++word) mistakes_[word] ^= findings.mistakes[part * words + word];
  };
  Tally& tally = deliveries_.tally;
  const uint64_t errors_before = tally.errors;
  for (uint64_t part = 0; part < ended; ++part) {
    add_mistakes(part);
    ++tally.shots;
    const bool is_wrong = std::ranges::any_of(mistakes_, std::identity());
    if (gaps_ && !spoilt_) tally.add_to_gap_bin(gap_bin(found_gaps_.at(part)), {1, is_wrong ? 1U : 0U});
    if (std::exchange(spoilt_, false)) {
      ++tally.discards;
    } else if (is_wrong) {
      tally.add_error(mistakes_, plan_.device->model.observable_count());
      if (failed_shots_.size() < options_.kept_failed_shots && plan_.shot_length != kEndless)
        failed_shots_.push_back(start_of(extent, part));
    }
    std::ranges::fill(mistakes_, 0);
  }
  if (extent.at(extent.rounds).round_in_shot != 0) add_mistakes(ended);
  if (ended > 0) tally.seconds = to_seconds(findings.arrived - options_.run_start) - plan_.entry.start_s;
  point_.errors += tally.errors - errors_before;
  if (ended == 0 || options_.kept_failed_shots == 0) return;
  const ShotSpan span{start_of(extent, 0).round, extent.first.shot, ended};
  std::vector<ShotSpan>& spans = deliveries_.spans;
  if (spans.empty() || !spans.back().extend(span, plan_.shot_length)) spans.push_back(span);
}

Deliveries Checker::deliveries() const {
  const std::lock_guard lock(mutex_);
  return deliveries_;
}

Delays Checker::delays() const {
  const std::lock_guard lock(mutex_);
  return delays_;
}

Delays Checker::take_delays() {
  const std::lock_guard lock(mutex_);
  return std::exchange(delays_, {.last_arrival = delays_.last_arrival});
}

std::vector<std::pair<Duration, Round>> Checker::take_recent_lags() {
  const std::lock_guard lock(mutex_);
  return std::exchange(recent_lags_, {});
}

std::vector<Position> Checker::failed_shots() const {
  const std::lock_guard lock(mutex_);
  return failed_shots_;
}

}  // namespace seamgrid
