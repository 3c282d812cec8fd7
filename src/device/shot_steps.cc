#include "device/shot_steps.h"

#include <algorithm>
#include <numeric>
#include <optional>
#include <variant>

#include "base/error.h"
#include "model/limits.h"

namespace seamgrid::device {
namespace {

using circuit::Circuit;
using circuit::Instruction;

/// The largest loop of a circuit. A *stride* is the fewest of its passes that make whole periods of the
/// model.
struct Loop {
  size_t place = 0;  ///< Among the instructions.
  uint64_t stride_passes = 0;
  Round stride_rounds = 0;
  circuit::Counts before;
  /// The strides that may be taken from the circuit's own shot, to leave a shot of the model.
  uint64_t spare_strides = 0;
  /// Of those, so many must stay for each `rec` after the loop to name the result that it names now.
  uint64_t named_strides = 0;
};

/// The most results before the first of these instructions that a `rec` of theirs counts back over.
uint64_t reach_before(std::span<const Instruction> instructions) {
  uint64_t reach = 0;
  for (circuit::Counts before; const Instruction& each : instructions) {
    uint64_t own = reach_before(each.body);
    for (const circuit::Target& target : each.targets) {
      if (target.sort == circuit::Target::Sort::kRecord) own = std::max<uint64_t>(own, target.index);
    }
    reach = std::max(reach, own - std::min(own, before.measurements));
    before.add(each.counts, each.passes);
  }
  return reach;
}

/// Why a circuit has shots of only its own length.
using Obstacle = std::string_view;
constexpr Obstacle kNoLoop = "put the rounds that repeat in a REPEAT block";
constexpr Obstacle kRecAcrossLoop =
    "no `rec` after the loop may reach across the rounds that repeat. Include that result in its observable "
    "before the loop, or give a circuit of the length that you want";

auto find_largest(const Circuit& circuit) {
  return std::ranges::max_element(circuit.instructions, {}, [](const Instruction& each) {
    return each.counts.measurements == 0 ? 0 : __uint128_t{each.counts.detectors} * each.passes;
  });
}

std::variant<Loop, Obstacle> find_loop(const Circuit& circuit, const Model& model) {
  const auto largest = find_largest(circuit);
  const auto [head, period, tail] = model.folding();
  const Round length = model.source_length();
  if (largest->body.empty() || largest->counts.detectors == 0 || largest->counts.measurements == 0 ||
      period == 0)
    return kNoLoop;
  const uint64_t in_period = model.first_detector(head + period, length) - model.first_detector(head, length);
  if (in_period == 0) return kNoLoop;
  const uint64_t shared = std::gcd(in_period, largest->counts.detectors);
  Loop loop{.place = static_cast<size_t>(largest - circuit.instructions.begin()),
            .stride_passes = in_period / shared,
            .stride_rounds = largest->counts.detectors / shared * period};
  for (const Instruction& each : std::span(circuit.instructions).first(loop.place))
    loop.before.add(each.counts, each.passes);
  // Passes that are added must lie among the rounds that the model repeats.
  const auto has_period_within = [&](uint64_t passes) {
    return std::max(loop.before.detectors, model.first_detector(head, length)) + in_period <=
           std::min(loop.before.detectors + passes * largest->counts.detectors,
                    model.first_detector(length - tail, length));
  };
  if (!has_period_within(largest->passes)) return kNoLoop;
  // And they must come before every result that is named after the loop, or those names would move.
  const uint64_t reach = reach_before(std::span(circuit.instructions).subspan(loop.place + 1));
  const uint64_t named_passes = reach == 0 ? 1 : (reach - 1) / largest->counts.measurements + 1;
  if (named_passes > largest->passes || !has_period_within(largest->passes - named_passes + 1))
    return kRecAcrossLoop;
  loop.spare_strides = std::min((largest->passes - 1) / loop.stride_passes,
                                (length - model.folding().slots()) / loop.stride_rounds);
  loop.named_strides = loop.spare_strides -
                       std::min(loop.spare_strides, (largest->passes - named_passes) / loop.stride_passes);
  return loop;
}

std::vector<Step> steps_of(const circuit::Declarations& found, uint32_t measurements, const Model& model,
                           Round length) {
  std::vector<uint32_t> sizes;
  for (Round round = 0; round < length; round++) sizes.push_back(model.kind(round, length).detectors);
  SG_CHECK(model.first_detector(length, length) == found.detectors.size());
  return make_steps(found.detectors, sizes, found.inclusions, 0, measurements);
}

/// A shot with some strides more than the fewest.
struct Sample {
  std::vector<Step> steps;
  Round middle = 0;  ///< Of the loop.
  uint64_t passes = 0;
  /// The most passes that one detector or inclusion depends on. No further pass changes them.
  uint64_t reach = 0;
};

uint64_t passes_in(Round shot_length, const Circuit& circuit, const Model& model, const Loop& loop) {
  const Round shortest = model.source_length() - loop.spare_strides * loop.stride_rounds;
  const uint64_t strides = (shot_length - shortest) / loop.stride_rounds;
  return circuit.instructions[loop.place].passes + (strides - loop.spare_strides) * loop.stride_passes;
}

UnrolledShot unroll(const Circuit& circuit, const Model& model, const Loop& loop, Round length) {
  const std::span all(circuit.instructions);
  const uint64_t passes = passes_in(length, circuit, model, loop);
  UnrolledShot shot;
  shot.instructions.add(all.first(loop.place));
  shot.instructions.add(all[loop.place].body, passes);
  shot.instructions.add(all.subspan(loop.place + 1));
  const uint64_t middle = loop.before.detectors + passes / 2 * all[loop.place].counts.detectors;
  while (model.first_detector(shot.middle + 1, length) <= middle) shot.middle++;
  return shot;
}

Sample take_sample(const Circuit& circuit, const Model& model, const Loop& loop, uint64_t strides) {
  const Instruction& repeat = circuit.instructions[loop.place];
  const Round length = model.source_length() + (strides - loop.spare_strides) * loop.stride_rounds;
  const auto [shot, middle] = unroll(circuit, model, loop, length);
  Sample sample{.middle = middle, .passes = passes_in(length, circuit, model, loop)};
  const uint64_t loop_end = loop.before.measurements + sample.passes * repeat.counts.measurements;
  const circuit::Declarations found = find_declarations(shot, circuit.qubits);
  sample.steps = steps_of(found, shot.counts().measurements, model, length);
  const auto pass_of = [&](uint64_t measurement) {
    return (std::clamp(measurement, loop.before.measurements, loop_end) - loop.before.measurements) /
           repeat.counts.measurements;
  };
  for (const circuit::Detector& each : found.detectors)
    sample.reach = std::max(sample.reach, pass_of(each.declared) - pass_of(each.earliest) + 1);
  for (const circuit::Inclusion& each : found.inclusions)
    sample.reach = std::max(sample.reach, pass_of(each.declared) - pass_of(each.measurement) + 1);
  return sample;
}

/// Nothing unless the sample shows what further passes would add.
std::optional<Folding> fold(Sample& sample, const Loop& loop) {
  if (sample.passes < 2 * (sample.reach + 2 * loop.stride_passes)) return std::nullopt;
  return fold_rounds(sample.steps, sample.middle, loop.stride_rounds);
}

void check_match(const Circuit& circuit, const Model& model, Round shot_length) {
  const Round own = model.source_length();
  const uint64_t detectors = model.first_detector(own, own);
  if (circuit.counts.measurements == 0) throw Error("it has no measurements");
  if (circuit.counts.detectors != detectors || circuit.observables != model.observable_count()) {
    throw Error("it has {} detectors and {} observables, but the error model has {} and {}",
                circuit.counts.detectors, circuit.observables, detectors, model.observable_count());
  }
  if (!model.allows_length(shot_length)) {
    throw Error("its model, made for {} rounds, doesn't allow {}; see `seamgrid inspect`", own,
                shot_length == kEndless ? "endless shots" : fmt::format("shots of {}", shot_length));
  }
}

}  // namespace

uint64_t detectors_in_pass(const Circuit& circuit) {
  const auto largest = find_largest(circuit);
  return circuit.instructions.empty() || largest->body.empty() ? 0 : largest->counts.detectors;
}

Round rounds_in_passes(const Circuit& circuit, const Model& model, uint64_t passes) {
  const Round own = model.source_length();
  check_match(circuit, model, own);
  const auto loops = std::ranges::count_if(circuit.instructions, [](const Instruction& each) {
    return !each.body.empty() && each.counts.detectors != 0;
  });
  if (loops != 1)
    throw Error("`passes` needs one outer REPEAT block with detectors, and the circuit has {}", loops);
  const uint64_t own_passes = find_largest(circuit)->passes;
  if (passes == own_passes) return own;

  const std::variant<Loop, Obstacle> found = find_loop(circuit, model);
  const Loop* const loop = std::get_if<Loop>(&found);
  if (loop == nullptr || !model.allows_length(own + loop->stride_rounds)) {
    const bool has_rec = loop == nullptr && std::get<Obstacle>(found) == kRecAcrossLoop;
    throw Error(
        "for another number of passes than {}, {}", own_passes,
        has_rec ? kRecAcrossLoop : "give a circuit with enough of them for its model's rounds to repeat");
  }
  const uint64_t spare = loop->spare_strides - loop->named_strides;
  const uint64_t fewest = own_passes - spare * loop->stride_passes;
  if (passes < fewest || (passes - fewest) % loop->stride_passes != 0) {
    throw Error("the circuit's model allows {} passes, or more in steps of {}, but not {}", fewest,
                loop->stride_passes, passes);
  }
  const uint64_t strides = (passes - fewest) / loop->stride_passes;
  const Round shortest = own - spare * loop->stride_rounds;
  if (strides > (kMaxShotLength - shortest) / loop->stride_rounds)
    throw Error("{} passes make more than {} rounds, the limit", passes, kMaxShotLength);
  return shortest + strides * loop->stride_rounds;
}

std::function<bool(Round)> lengths_that_move_recs(const Circuit& circuit, const Model& model) {
  const Round own = model.source_length();
  check_match(circuit, model, own);
  return [own, found = find_loop(circuit, model)](Round length) {
    const Loop* const loop = std::get_if<Loop>(&found);
    if (loop == nullptr) return length != own && std::get<Obstacle>(found) == kRecAcrossLoop;
    return length != kEndless && loop->named_strides != 0 &&
           length < own - (loop->spare_strides - loop->named_strides) * loop->stride_rounds;
  };
}

UnrolledShot unroll_shot(const Circuit& circuit, const Model& model, Round shot_length) {
  const std::variant<Loop, Obstacle> found = find_loop(circuit, model);
  if (const Loop* const loop = std::get_if<Loop>(&found)) return unroll(circuit, model, *loop, shot_length);
  UnrolledShot shot;
  shot.instructions.add(circuit.instructions);
  return shot;
}

ShotSteps::ShotSteps(const Circuit& circuit, const Model& model, Round shot_length)
    : sweep_bits_(circuit.sweep_bits) {
  check_match(circuit, model, shot_length);
  const Round own = model.source_length();
  const std::variant<Loop, Obstacle> found = find_loop(circuit, model);
  const Loop* const loop = std::get_if<Loop>(&found);
  if (loop == nullptr) {
    if (shot_length != own)
      throw Error("for shots of another length than {} rounds, {}", own, std::get<Obstacle>(found));
    circuit::Unrolled shot;
    shot.add(circuit.instructions);
    slots_ = steps_of(find_declarations(shot, circuit.qubits), shot.counts().measurements, model, own);
    summarise(model, shot_length);
    return;
  }
  shortest_ = own - loop->spare_strides * loop->stride_rounds;
  const Round least = shortest_ + loop->named_strides * loop->stride_rounds;
  if (shot_length != kEndless && (shot_length < least || (shot_length - least) % loop->stride_rounds != 0)) {
    throw Error("its loop gives shots of {} rounds, or more in steps of {}, but not {}", least,
                loop->stride_rounds, shot_length);
  }
  const uint64_t all_strides =
      shot_length == kEndless ? UINT64_MAX : (shot_length - shortest_) / loop->stride_rounds;
  constexpr uint64_t kFirstStrides = 10;
  constexpr uint64_t kMostStrides = 64;
  for (uint64_t strides = kFirstStrides; slots_.empty();
       strides = strides > kMostStrides ? all_strides : 3 * strides) {
    if (strides == UINT64_MAX)
      throw Error("its shots can't be endless, since a detector or an observable reaches across its loop");
    if (strides < loop->named_strides) continue;
    Sample sample = take_sample(circuit, model, *loop, std::min(strides, all_strides));
    sampled_ = sample.steps.size();
    if (strides >= all_strides) {
      slots_ = std::move(sample.steps);
    } else if (const std::optional<Folding> folding = fold(sample, *loop)) {
      folding_ = *folding;
      slots_ = std::move(sample.steps);
      for (uint64_t passes = sample.passes - strides * loop->stride_passes;
           passes < sample.reach || shortest_ < folding_.slots(); passes += loop->stride_passes)
        shortest_ += loop->stride_rounds;
    }
  }
  summarise(model, shot_length);
}

void ShotSteps::summarise(const Model& model, Round shot_length) {
  if (folding_.period == 0) folding_.head = slots_.size();
  fingerprint_ = shot_length;
  for (uint32_t slot = 0; slot < slots_.size(); slot++) {
    const Step& step = slots_[slot];
    lookback_ = std::max(lookback_, step.lookback);
    starts_.push_back(starts_.back() + step.measurements);
    if (slot >= folding_.head && slot < folding_.head + folding_.period) in_period_ += step.measurements;
    fingerprint_ = step.fingerprint(fingerprint_);
  }
  if (shot_length != kEndless) return;
  make_room_for({.tail = std::max({folding_.tail, model.folding().tail, 1U})});
}

void ShotSteps::make_room_for(const Folding& other) {
  while (shortest_ < other.head + other.tail) shortest_ += folding_.period;
  uint64_t lookahead = 1;
  for (Round back = 1; back <= other.tail; back++) lookahead += at(shortest_ - back, shortest_).measurements;
  endless_lookahead_ = std::max(endless_lookahead_, lookahead);
}

uint64_t ShotSteps::measurements_before(Round round, Round shot_length) const {
  if (round <= folding_.head) return starts_[round];
  const uint32_t slot = folding_.slot(round, shot_length);
  return starts_[slot] + (round - slot) / folding_.period * in_period_;
}

Round ShotSteps::length_of(uint64_t count) const {
  const uint64_t least = measurements(shortest_);
  if (count < least || (count - least) % in_period_ != 0) {
    throw Error(
        "a shot can't end after {} measurements: it needs {}, or more in steps of {}. To end it unfinished, "
        "seal it",
        count, least, in_period_);
  }
  return shortest_ + (count - least) / in_period_ * folding_.period;
}

}  // namespace seamgrid::device
