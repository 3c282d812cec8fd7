#include "device/leak_watch.h"

#include <cmath>

#include "base/error.h"
#include "decode/schedule.h"
#include "model/free_paths.h"
#include "model/hubs.h"
#include "model/revised.h"
#include "rounds/steering.h"

namespace seamgrid::device {

std::optional<LeakWatch> LeakWatch::of(const Model& model, Round shot_length) {
  if (segment_at(model.windowing(), shot_length, 0).end == shot_length) return std::nullopt;
  return LeakWatch(model);
}

LeakWatch::LeakWatch(const Model& model) : model_(model) {
  const uint32_t buffer = model.windowing().buffer;
  const uint32_t narrow = narrow_windowing(model).buffer;
  // A stream that an earlier release began may have windows that weren't widened.
  const uint32_t for_sound_rounds = narrow == buffer ? 1 : narrow;
  longest_ = buffer - for_sound_rounds;
  repaid_ = (longest_ + for_sound_rounds - 1) / for_sound_rounds;
}

uint32_t LeakWatch::repaid_by(const Edge& edge, int shift) const {
  if (shift >= 0) return repaid_;
  // What an unsure result tells grows with the square of its cost.
  const double share = static_cast<double>(edge.weight + shift - kMinWeight) / (edge.weight - kMinWeight);
  return std::ceil(repaid_ * share * share);
}

void LeakWatch::follow(Round round, Round shot_length, std::span<const uint32_t> shifts, State& state) const {
  if (round == 0) state = {};
  const RoundKind& kind = model_.kind(round, shot_length);
  FreePaths paths(/*for_meeting=*/0, state.leaks);
  std::map<DetectorIndex, uint32_t> onwards;
  for (const uint32_t item : shifts) {
    if (shifted_edge(item) >= kind.first_absent()) break;
    const Edge& edge = kind.edges[shifted_edge(item)];
    const int shift = shift_of(item, /*is_guided=*/false);
    if (edge.weight + shift <= kNearlyFree && shift < 0) {
      paths.add(edge);
    } else if (const auto leak = state.leaks.find(edge.from);
               leak != state.leaks.end() && edge.far == Far::kNextRound) {
      const uint32_t repaid = repaid_by(edge, shift);
      if (leak->second > repaid) onwards[edge.to] = std::max(onwards[edge.to], leak->second - repaid);
    }
  }
  paths.end_round(kind);
  // With this cap, a buffer's sound rounds clear any leak.
  const uint32_t cap = std::max(2 * longest_, 1U);
  for (const auto& [end, rounds] : paths.ends()) onwards[end] = std::max(onwards[end], std::min(rounds, cap));
  state.leaks = std::move(onwards);

  const auto is_too_long = [&](const auto& leak) { return leak.second > longest_; };
  if (state.guess_at || std::ranges::none_of(state.leaks, is_too_long)) return;
  // The leak may have begun just before a junction, or have just reached one.
  const auto [core, buffer] = model_.windowing();
  for (const Round junction : {round - std::min<Round>(round, longest_), round + 1}) {
    if (junction != 0 && junction % core == 0 && !state.guess_at) state.guess_at = junction + buffer - 1;
  }
}

void LeakWatch::check(Round round, Round shot_length, const State& state) const {
  if (!state.guess_at || round < *state.guess_at || *state.guess_at + 1 == shot_length) return;
  throw Error(
      "a check is leaked for over {} rounds around round {}, where two windows meet, and they can't decode "
      "that reliably. Seal the shot. For such leaks, give a device a `buffer` as long as they last, or "
      "`core=0`",
      longest_, *state.guess_at + 1 - model_.windowing().buffer);
}

}  // namespace seamgrid::device
