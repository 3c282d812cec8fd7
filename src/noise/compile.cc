#include "noise/compile.h"

#include <algorithm>
#include <numeric>

#include "base/error.h"
#include "model/dem/dem.h"
#include "model/limits.h"
#include "model/probability.h"
#include "noise/noise_text.h"

namespace seamgrid {
namespace {

using Block = NoiseText::Block;

/// Shot-wide numbers of detectors, from `begin` up to `end`.
struct Detectors {
  uint64_t begin;
  uint64_t end;
};

/// The first round that starts at `detector` or later, or else the shot's length.
Round round_from(const Model& model, uint64_t detector) {
  const Round length = model.source_length();
  Round low = 0;
  for (Round high = length; low < high;) {
    const Round middle = std::midpoint(low, high);
    if (model.first_detector(middle, length) < detector) {
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  return low;
}

/// The places that have just the groups that this outer loop would put there if it were endless.
Detectors steady_places(const NoiseText& text, const NoiseText::Loop& loop) {
  const Block& whole = text.blocks.back();
  const Block& body = text.blocks[loop.body];
  // An endless loop would also have the pass before the first, and the pass after the last.
  Detectors steady{std::max(loop.shift + body.last_place + 1, body.shift) - body.shift,
                   loop.shift + loop.passes * body.shift + body.first_place};
  const auto keep_clear_of = [&](uint64_t first, uint64_t last) {
    if (last < steady.begin || first >= steady.end) return;
    const bool more_after = std::max(steady.end, last) - last > std::max(first, steady.begin) - steady.begin;
    steady = more_after ? Detectors{last + 1, steady.end} : Detectors{steady.begin, first};
  };
  for (const NoiseText::Group& group : whole.groups) keep_clear_of(group.place, group.place);
  for (const NoiseText::Loop& other : whole.loops) {
    const Block& its = text.blocks[other.body];
    if (&other != &loop)
      keep_clear_of(other.shift + its.first_place,
                    other.shift + (other.passes - 1) * its.shift + its.last_place);
  }
  return steady;
}

/// The folding with the fewest slots, of those whose body lies in both the model's body and an outer loop.
Folding fold(const NoiseText& text, const Model& model) {
  const Round length = model.source_length();
  const Folding& graph = model.folding();
  const uint64_t graph_shift =
      model.first_detector(graph.head + graph.period, length) - model.first_detector(graph.head, length);
  Round head = length;
  Round period = 0;
  Round tail = 0;
  for (const NoiseText::Loop& loop : text.blocks.back().loops) {
    const uint64_t shift = text.blocks[loop.body].shift;
    if (shift == 0 || graph_shift == 0) continue;
    const Detectors steady = steady_places(text, loop);
    const Round begin = std::max<Round>(round_from(model, steady.begin), graph.head);
    // The last round is never steady: it takes the groups that are placed after every detector.
    const Round past_end = std::min(round_from(model, steady.end + 1), length);
    const Round end = std::min<Round>(std::max<Round>(past_end, 1) - 1, length - graph.tail);
    const Round rounds = saturating_product(shift / std::gcd(shift, graph_shift), graph.period);
    if (end < saturating_sum(begin, rounds)) continue;
    const Round left_over = length - end + (end - begin) % rounds;
    if (begin + rounds + left_over < head + period + tail)
      std::tie(head, period, tail) = std::tie(begin, rounds, left_over);
  }
  if (head + period + tail > kMaxUnrolledRounds) {
    throw Error("its noise can't be drawn exactly: more than {} rounds of it don't repeat, the limit",
                kMaxUnrolledRounds);
  }
  return {static_cast<uint32_t>(head), static_cast<uint32_t>(period), static_cast<uint32_t>(tail)};
}

/// Stim merges errors of one effect only within a pass of a loop, which would make alike rounds differ.
void merge_last_two_if_alike(RoundNoise& list) {
  const size_t last = list.probabilities.size() - 1;
  if (last == 0 || list.observables[last] != list.observables[last - 1] ||
      !std::ranges::equal(targets_of(list, last), targets_of(list, last - 1)))
    return;
  list.probabilities[last - 1] = either(list.probabilities[last - 1], list.probabilities[last]);
  list.probabilities.pop_back();
  list.observables.pop_back();
  list.first_target.pop_back();
  list.targets.resize(list.first_target.back());
}

/// Lists the errors of each slot of a folding.
class Unroller {
 public:
  Unroller(const NoiseText& text, const Model& model)
      : text_(text),
        model_(model),
        detectors_(model.first_detector(model.source_length(), model.source_length())) {}

  /// Appends rounds `begin` up to `end` to `slots`.
  void unroll(Round begin, Round end, std::vector<RoundErrors>& slots) {
    const Round length = model_.source_length();
    uses_.clear();
    wanted_ = {model_.first_detector(begin, length),
               end == length ? UINT64_MAX : model_.first_detector(end, length)};
    if (begin < end) visit(text_.blocks.back(), 0, 1);
    // An order that doesn't depend on the text's gives rounds with the same errors the same table.
    std::ranges::sort(uses_, [&](const Use& a, const Use& b) { return comes_before(a, b); });
    auto use = uses_.begin();
    for (Round round = begin; round < end; ++round) {
      const uint64_t start = model_.first_detector(round, length);
      const uint64_t next = round + 1 == end ? UINT64_MAX : model_.first_detector(round + 1, length);
      RoundErrors& errors = slots.emplace_back();
      for (; use != uses_.end() && use->place < next; ++use) add(*use, start, errors);
    }
  }

 private:
  /// A group in one pass of its loops. `place` and `shift` count from the start of the shot.
  struct Use {
    const NoiseText::Group* group;
    uint64_t place;
    uint64_t shift;
    uint64_t times;  ///< The passes of loops around it that shift nothing.
  };

  void visit(const Block& block, uint64_t shift, uint64_t times) {
    for (const NoiseText::Group& group : block.groups) {
      const uint64_t place = shift + group.place;
      if (place < wanted_.begin || place >= wanted_.end) continue;
      count(saturating_product(group.cases, group.cases == 1 ? 1 : times));
      uses_.push_back({&group, place, shift + group.shift, times});
    }
    for (const NoiseText::Loop& loop : block.loops) {
      const Block& body = text_.blocks[loop.body];
      const uint64_t start = shift + loop.shift;
      if (body.shift == 0) {
        visit(body, start, saturating_product(times, loop.passes));
        continue;
      }
      const auto passes_before = [&](uint64_t detector, uint64_t place) {
        return detector <= start + place
                   ? 0
                   : std::min((detector - start - place - 1) / body.shift + 1, loop.passes);
      };
      const uint64_t first = passes_before(wanted_.begin, body.last_place);
      const uint64_t end = std::max(first, passes_before(wanted_.end, body.first_place));
      count(end - first);
      for (uint64_t pass = first; pass < end; ++pass) visit(body, start + pass * body.shift, times);
    }
  }

  void count(uint64_t steps) {
    steps_ = saturating_sum(steps_, steps);
    if (steps_ > kMaxUnrolledTargets) {
      throw Error(
          "its noise can't be drawn exactly: it has more than {} cases, the limit, outside the "
          "rounds that repeat",
          kMaxUnrolledTargets);
    }
  }

  bool comes_before(const Use& a, const Use& b) const {
    if (a.place != b.place) return a.place < b.place;
    if (a.group->cases != b.group->cases) return a.group->cases < b.group->cases;
    const RoundNoise& cases = text_.cases;
    for (uint32_t i = 0; i < a.group->cases; ++i) {
      const uint32_t x = a.group->first_case + i;
      const uint32_t y = b.group->first_case + i;
      const auto left = targets_of(cases, x);
      const auto right = targets_of(cases, y);
      const auto order = std::lexicographical_compare_three_way(
          left.begin(), left.end(), right.begin(), right.end(),
          [&](uint32_t p, uint32_t q) { return a.shift + p <=> b.shift + q; });
      if (std::is_neq(order)) return std::is_lt(order);
      const std::pair rest_of_x(cases.observables[x], cases.probabilities[x]);
      const std::pair rest_of_y(cases.observables[y], cases.probabilities[y]);
      if (rest_of_x != rest_of_y) return rest_of_x < rest_of_y;
    }
    return a.times < b.times;
  }

  void add(const Use& use, uint64_t round_start, RoundErrors& errors) {
    const auto add_case = [&](uint32_t index, uint64_t times, RoundNoise& list) {
      targets_.clear();
      for (const uint32_t target : targets_of(text_.cases, index)) {
        if (use.shift + target >= detectors_) throw Error("its noise flips a detector that its model lacks");
        const uint64_t in_round = use.shift + target - round_start;
        if (in_round >= kMaxUnrolledDetectors) {
          throw Error("its noise can't be drawn exactly: an error spans more than {} detectors, the limit",
                      kMaxUnrolledDetectors);
        }
        targets_.push_back(in_round);
      }
      add_error(list, odd_times(text_.cases.probabilities[index], times), text_.cases.observables[index],
                targets_);
    };
    const NoiseText::Group& group = *use.group;
    if (group.cases == 1) {
      add_case(group.first_case, use.times, errors.independent);
      return merge_last_two_if_alike(errors.independent);
    }
    for (uint64_t time = 0; time < use.times; ++time) {
      for (uint32_t i = 0; i < group.cases; ++i) add_case(group.first_case + i, 1, errors.cases);
      errors.first_case.push_back(errors.cases.probabilities.size());
    }
  }

  const NoiseText& text_;
  const Model& model_;
  uint64_t detectors_;  ///< In the shot.
  Detectors wanted_{};
  uint64_t steps_ = 0;  ///< Cases and passes so far.
  std::vector<Use> uses_;
  std::vector<uint32_t> targets_;
};

}  // namespace

CircuitNoise compile_noise(std::string_view text, const Model& model) {
  const NoiseText parsed(text);
  if (parsed.observable_count > model.observable_count())
    throw Error("its exact noise flips an observable that its model lacks");
  CircuitNoise noise{.folding = fold(parsed, model),
                     .observable_sets = parsed.observable_sets.as_words(model.observable_count())};
  const Round length = model.source_length();
  Unroller unroller(parsed, model);
  unroller.unroll(0, noise.folding.head + noise.folding.period, noise.slots);
  unroller.unroll(length - noise.folding.tail, length, noise.slots);
  return noise;
}

}  // namespace seamgrid
