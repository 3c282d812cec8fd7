#include "offline/stream_engine.h"

#include <algorithm>
#include <utility>

#include "base/clock.h"
#include "base/error.h"

namespace seamgrid {
namespace {

constexpr std::chrono::seconds kLongestOutage{60};
/// While the cluster answers, it may be at work on a long shot.
constexpr std::chrono::seconds kLongestSilence{300};
/// A longer step is a pause of this process, in which it could hear nothing.
constexpr Duration kLongestStep = std::chrono::seconds(1);

void record(const ShotPart& part, Shot& shot) {
  if (part.extent.sealed) throw Error("the stream was sealed in mid-shot, after a long silence; try again");
  if (part.extent.first.round_in_shot == 0) shot.corrections.clear();
  for (size_t round = 0; shot.wants_edges && round < part.edges.rounds(); round++) {
    shot.corrections.add_round(part.edges[round]);
  }
  shot.is_explained = !part.total.failed;
  shot.observables = part.total.observables;
}

}  // namespace

StreamEngine::StreamEngine(const Model& model, const EngineOptions& options)
    : model_(model), detectors_(whole_shot_detectors(model)), cutter_({}), tracker_(model) {
  if (!options.finds_gaps) return;
  check_has_gaps(model, model.source_length());
  gaps_.emplace(model, options.rule);
}

size_t StreamEngine::batch_size() const {
  // The stream drains between batches, so each should take much longer than a round trip.
  constexpr uint64_t kBatchDetectors = 64 << 20;
  return std::clamp<uint64_t>(kBatchDetectors / (detectors_ + 1), 1, 16384);
}

void StreamEngine::decode(std::span<Shot> shots) {
  const Round length = model_.source_length();
  Position received = cutter_.next();
  const uint64_t first_shot = received.shot;
  std::deque<RoundBatch>& batches = cutter_.batches();
  size_t unsent = 0;
  Duration silence{};
  Duration unanswered{};
  finished_ = 0;
  for (Time before = Clock::now(); finished_ < shots.size();) {
    const Time now = Clock::now();
    const Duration step = std::min(now - std::exchange(before, now), kLongestStep);
    while (batches.empty() && unsent < shots.size()) {
      cutter_.add(length, splitter_.split(model_, length, 0, length, shots[unsent++].detectors));
      if (unsent == shots.size()) cutter_.cut();
    }
    // No other producer could finish the shot, but a sealed one would be of no use either.
    if (!batches.empty()) batches.front().extent.resumable = batches.front().extent.end().round_in_shot != 0;
    if (!batches.empty() && offer(batches.front())) {
      batches.pop_front();
    } else if (const std::optional<CorrectionBatch> corrections = receive()) {
      if (corrections->extent.first != received || corrections->extent.end() > cutter_.next()) {
        throw Error("corrections came for round {}, but round {} was next", corrections->extent.first.round,
                    received.round);
      }
      tracker_.add(*corrections, [&](const ShotPart& part) {
        Shot& shot = shots[part.extent.first.shot - first_shot];
        record(part, shot);
        if (gaps_) shot.gaps = gaps_->add(part).value_or(std::vector<Gap>());
      });
      received = corrections->extent.end();
      finished_ = received.shot - first_shot;
      silence = unanswered = {};
    } else if (unanswered = is_answered() ? Duration() : unanswered + step; unanswered > kLongestOutage) {
      throw Error("the cluster hasn't answered for {} s, at shot {}", kLongestOutage.count(),
                  received.shot + 1);
    } else if (silence += step; silence > kLongestSilence) {
      throw Error("no corrections came for {} s, at shot {}", kLongestSilence.count(), received.shot + 1);
    }
  }
}

}  // namespace seamgrid
