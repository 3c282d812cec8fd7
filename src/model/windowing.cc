#include "model/windowing.h"

#include <algorithm>
#include <set>

#include "base/error.h"
#include "model/limits.h"
#include "model/portable_math.h"
#include "model/round_graph.h"
#include "model/windows/overlap.h"

namespace seamgrid {
namespace {

/// Two windows share this many times the rounds that `needed_overlap` estimates.
constexpr double kOverlapMargin = 1.2;
/// So that decoding the buffers adds at most a fifth to the work.
constexpr double kCoreInBuffers = 10;
/// However deep its buffers, a junction can add up to one round's errors.
constexpr double kShortestCore = 64;
/// Each observable takes time for each link that it sees. This many take some seconds.
constexpr size_t kMostLinksTried = 1 << 21;
/// A memory experiment's head is no longer, and has the period's noise.
constexpr uint32_t kUsualHead = 3;
constexpr double kMostWindowDetectors = 1 << 26;

/// The kinds of all rounds but the first two and the last, at any length.
std::set<uint32_t> junction_kinds(const Model& model) {
  const Folding& folding = model.folding();
  std::set<uint32_t> kinds;
  for (uint32_t slot = 0; slot < folding.slots(); slot++) {
    const bool repeats = slot >= folding.head && slot < folding.head + folding.period;
    const bool is_late_enough = slot >= 2 || (folding.period != 0 && slot >= folding.head);
    if (repeats || (is_late_enough && slot + 1 < folding.slots())) kinds.insert(model.slot_kinds()[slot]);
  }
  return kinds;
}

/// The most edges that lie between a detector of a junction and the boundary, within its round.
/// RoundGraph::kUnreached if some detector has no path.
uint32_t junction_depth(const Model& model) {
  uint32_t depth = 0;
  for (const uint32_t index : junction_kinds(model)) {
    const RoundKind& kind = model.kinds()[index];
    std::vector<uint32_t> hops(kind.detectors, RoundGraph::kUnreached);
    std::vector<DetectorIndex> sources;
    for (const Edge& edge : kind.edges) {
      if (edge.far != Far::kBoundary || edge.weight == 0) continue;
      hops[edge.from] = 1;
      sources.push_back(edge.from);
    }
    RoundGraph(kind.detectors, kind.edges).spread(std::move(sources), hops);
    for (const uint32_t count : hops) depth = std::max(depth, count);
  }
  return depth;
}

bool is_within_limit(const Windowing& windowing) {
  return windowing.core + 2 * uint64_t{windowing.buffer} <= kMaxWindowRounds;
}

/// The first `most` observables that some piece flips.
std::vector<uint32_t> flipped_observables(const Model& model, const Mechanisms& errors, uint32_t most) {
  std::vector<bool> is_used(model.observable_set_count());
  for (const Piece& piece : errors.pieces) is_used[piece.observables] = true;
  std::vector<uint64_t> flipped(model.observables(0).size());
  for (uint32_t set = 0; set < is_used.size(); set++) {
    if (is_used[set]) std::ranges::transform(flipped, model.observables(set), flipped.begin(), std::bit_or());
  }
  std::vector<uint32_t> found;
  for (uint32_t k = 0; k < model.observable_count() && found.size() < most; k++) {
    if ((flipped[k / 64] >> k % 64 & 1) != 0) found.push_back(k);
  }
  return found;
}

/// The shortest windows that share `overlap` rounds. No junction lies in the head or the tail, whose noise
/// may be other than the period's.
Windowing windows_sharing(double overlap, const Folding& folding, uint32_t round_detectors) {
  const double buffer = std::max<double>(std::ceil(kOverlapMargin * overlap / 2) + 1, folding.tail);
  const double most_rounds =
      std::min<double>(kMaxWindowRounds, std::floor(kMostWindowDetectors / (round_detectors + 1)));
  const double wanted = std::max({kCoreInBuffers * buffer, kShortestCore, folding.head + buffer});
  const double core = std::min(wanted, most_rounds - 2 * buffer);
  if (!(core >= std::max(2 * buffer, folding.head + buffer))) return {};
  return {.core = static_cast<uint32_t>(core), .buffer = static_cast<uint32_t>(buffer)};
}

/// An edge is only guided well if its backers are, and numbering can put those many rounds away.
double rounds_for_backers(const Model& model) { return 2.0 * (std::max(model.backer_reach(), 1U) - 1); }

/// Junctions that come n times as often must each be n times less likely to be wrong.
uint32_t buffer_following(uint32_t core, const Windowing& safe) {
  if (core == 0) return 0;
  if (core >= safe.core) return safe.buffer;
  const double more_fading = logarithm(static_cast<double>(safe.core) / core);
  return std::ceil(safe.buffer * (1 + more_fading / (kOverlapMargin * kLeastLogicalCost)));
}

/// The model's buffer suits the noise of its period. A long head is another phase, whose strings may not fade
/// at all. So a junction in it, or just after it, has the whole head in both of its windows.
uint32_t buffer_over_head(uint32_t core, const Model& model) {
  const uint32_t head = model.folding().head;
  const uint32_t buffer = model.windowing().buffer;
  const bool is_phase = model.steering() != Steering::kWeightsAndSlot && model.folding().period != 0 &&
                        buffer != 0 && head > std::max(buffer, kUsualHead);
  return is_phase && core != 0 && core < std::min(head + buffer, model.windowing().core) ? head + buffer : 0;
}

/// The shortest buffer with which this core is known to be as accurate as the model's own windows.
uint32_t safe_buffer(uint32_t core, const Model& model) {
  return std::max(buffer_following(core, model.windowing()), buffer_over_head(core, model));
}

}  // namespace

Windowing default_windowing(const Model& model, const Mechanisms& errors, const Layers& layers,
                            uint32_t most_observables) {
  const uint32_t depth = junction_depth(model);
  if (depth == 0 || depth == RoundGraph::kUnreached) return {};
  const std::vector<uint32_t> observables = flipped_observables(model, errors, most_observables);
  if (observables.empty()) {
    const Windowing windowing{.core = 4 * (2 * depth + 1), .buffer = depth + 1};
    return is_within_limit(windowing) ? windowing : Windowing{};
  }
  const Folding& folding = model.folding();
  if (folding.period == 0) return {};
  const PeriodErrors period(errors, layers, folding);
  double overlap = 0;
  size_t links_left = std::max(kMostLinksTried, 16 * period.links());
  OverlapFinder finder;
  for (const uint32_t k : observables) {
    const auto flips = [&](uint32_t set) { return (model.observables(set)[k / 64] >> k % 64 & 1) != 0; };
    const PeriodGraph graph = period.seen_by(flips);
    if (graph.links.size() > links_left) return {};
    links_left -= graph.links.size();
    const std::optional<double> needed = finder.needed_overlap(graph);
    if (!needed) return {};
    overlap = std::max(overlap, *needed);
  }
  return windows_sharing(overlap + rounds_for_backers(model), folding, period.detectors() / folding.period);
}

Windowing windowing_for_unknown_observables(const Model& model, const Mechanisms& errors,
                                            const Layers& layers) {
  const Windowing& own = model.windowing();
  const Folding& folding = model.folding();
  if (own.core == 0 || !flipped_observables(model, errors, 1).empty()) return own;
  if (folding.period == 0) return model.source_length() <= own.core + own.buffer ? own : Windowing{};
  const PeriodErrors period(errors, layers, folding);
  if (period.links() == 0) return own;
  const Fading fading = find_fading(period.seen_by([](uint32_t) { return true; }));
  const Windowing needed =
      windows_sharing(fading.logical_cost / fading.in_a_round + rounds_for_backers(model), folding,
                      period.detectors() / folding.period);
  return needed.core != 0 && own.buffer >= buffer_following(own.core, needed) ? own : needed;
}

Model with_chosen_windows(const Model& model, const WindowChoice& choice) {
  const auto windows_of = [&](const Model& each) {
    // No buffer can follow the core of a model without windows, so its shots stay whole.
    const bool stays_whole = each.windowing().core == 0 && !choice.buffer && choice.core != 1;
    const uint32_t core = stays_whole ? 0 : choice.core.value_or(each.windowing().core);
    return Windowing{core, choice.buffer.value_or(buffer_following(core, each.windowing()))};
  };
  const auto with = [](const Model& each, const Windowing& windows) {
    return windows == each.windowing() ? each : each.with_windowing(windows);
  };
  const Windowing following = windows_of(model);
  Windowing chosen = following;
  if (!choice.buffer) chosen.buffer = safe_buffer(chosen.core, model);
  Model changed = with(model, chosen);
  if (model.former() == nullptr && chosen == following) return changed;
  const Model& former = model.former() != nullptr ? *model.former() : model;
  std::vector<Model> all{changed};
  try {
    for (const Model* each = &former; each != nullptr; each = each->former())
      all.push_back(with(*each, windows_of(*each)));
    for (const Model* each = model.former(); each != nullptr && !choice.buffer; each = each->former()) {
      const uint32_t core = windows_of(*each).core;
      all.push_back(with(*each, {core, safe_buffer(core, *each)}));
    }
  } catch (const Error&) {
    return changed;  // No stream was stored with windows that were refused.
  }
  for (size_t i = all.size() - 1; i-- > 0;)
    all[i] = std::ranges::equal(all[i].bytes().view(), all[i + 1].bytes().view())
                 ? all[i + 1]
                 : all[i].with_former(all[i + 1]);
  return all.front();
}

std::optional<std::string> doubt_about_windows(const Model& model, const Windowing& chosen,
                                               Round shot_length) {
  const bool is_one_window = shot_length != kEndless && shot_length <= Round{chosen.core} + chosen.buffer;
  if (chosen.core == 0 || is_one_window || chosen == model.windowing()) return std::nullopt;
  if (model.steering() == Steering::kWeightsAndSlot && model.windowing() == kNoDefaultWindows) {
    return fmt::format(
        "a buffer of {} rounds may multiply the logical errors if a check stays dead for longer: no buffer "
        "is enough for every shot of this program",
        chosen.buffer);
  }
  if (model.windowing().core == 0) {
    return fmt::format(
        "a buffer of {} rounds may multiply the logical errors: none is known to be enough for this model, "
        "so "
        "its shots are decoded whole by default. Compare with a core of 0",
        chosen.buffer);
  }
  const uint32_t safe = safe_buffer(chosen.core, model);
  if (chosen.buffer >= safe) return std::nullopt;
  return fmt::format(
      "a buffer of {} rounds may multiply the logical errors: with this noise, a core of {} needs {} to be "
      "as "
      "accurate as whole shots. Give only the core to get that",
      chosen.buffer, chosen.core, safe);
}

bool can_be_windowed(const Model& model) { return junction_depth(model) != RoundGraph::kUnreached; }

void check_windowing(const Model& model) {
  const Windowing& windowing = model.windowing();
  if (windowing == Windowing{}) return;
  if (windowing.core < 2 || windowing.buffer < 1 || !is_within_limit(windowing)) {
    throw Error(
        "a core of {} rounds with a buffer of {} is no window: the core needs at least 2, the buffer 1, and "
        "the core with both buffers at most {}. Set both to 0 to decode shots whole",
        windowing.core, windowing.buffer, kMaxWindowRounds);
  }
  if (!can_be_windowed(model)) {
    throw Error(
        "this model can't be windowed, since a detector has no path to the boundary within its round. Set "
        "the core and the buffer to 0 to decode shots whole");
  }
}

}  // namespace seamgrid
