#include "device/shot_length.h"

#include <algorithm>

#include "client/producer.h"
#include "protocol/messages.h"

namespace seamgrid::device {
namespace {

/// Whether one of these detectors of a round can fire, and isn't a herald.
bool has_check(const RoundKind& kind, DetectorIndex begin, DetectorIndex end) {
  for (DetectorIndex each = begin; each < end; each++) {
    if (kind.part_of(each) != Part::kHeralds && kind.defect_chances[each] != 0) return true;
  }
  return false;
}

/// The rounds that a model with times and a period gains or loses because a pass has two times, as when its
/// heralds come before its SHIFT_COORDS.
int rounds_gained_by_split_passes(const Model& model, uint64_t in_pass, uint64_t after_loop) {
  const Round own = model.source_length();
  const RoundKind& first = model.kind(0, own);
  const RoundKind& last = model.kind(own - 1, own);
  if (after_loop > last.detectors) return 0;
  const uint64_t loop_end = last.detectors - after_loop;
  const uint64_t last_layer = std::ranges::count(last.layers, 0);
  // The first pass's early piece is a round, and so is the last one's late piece.
  if (loop_end <= last_layer) {
    const bool ends_with_readout = loop_end == last_layer && after_loop <= in_pass;
    return ends_with_readout && first.detectors + loop_end == in_pass ? 1 : 0;
  }

  const bool checks_join_readout = loop_end >= in_pass && has_check(last, last_layer, loop_end) &&
                                   !has_check(last, loop_end - in_pass, last_layer);
  // A first round of heralds makes up for that. The checks of a perfect round never fire, but count.
  const auto silent = [](const RoundKind& kind) { return std::ranges::count(kind.defect_chances, 0); };
  const bool starts_with_heralds =
      !has_check(first, 0, first.detectors) && silent(first) <= silent(model.kind(model.folding().head, own));
  return checks_join_readout && !starts_with_heralds ? -1 : 0;
}

/// Empty if the loop's user and the model count alike.
std::string doubt_about_passes(const Model& model, uint64_t in_pass, uint64_t after_loop, bool is_circuit) {
  const auto [head, period, tail] = model.folding();
  const Round own = model.source_length();
  if (in_pass == 0) return {};
  if (period != 0 && model.allows_length(own + period)) {
    const uint64_t in_period = model.first_detector(head + period, own) - model.first_detector(head, own);
    const double passes = static_cast<double>(in_period) / period / static_cast<double>(in_pass);
    if (passes > 1 || (passes < 1 && is_circuit))
      return fmt::format("each of this model's {} rounds holds {:g} passes of the loop", own, passes);
  }
  // Without coordinates, the few detectors at one end may get a round of their own.
  const bool has_times = std::ranges::count(model.kind(own - 1, own).layers, 1) != 0;
  const bool joins_last_layers = has_times || (own + 1) * in_pass == model.first_detector(own, own);
  // What follows the loop may also share the time of its last pass.
  const bool ends_with_two_passes =
      period != 0 && has_times && model.kind(own - 1, own).detectors >= 2 * in_pass + after_loop;
  const int gained =
      is_circuit && period != 0 && has_times ? rounds_gained_by_split_passes(model, in_pass, after_loop) : 0;
  if (is_circuit && ((after_loop == 0 && joins_last_layers) || ends_with_two_passes || gained < 0))
    return fmt::format("this model has {} rounds, since it takes its loop's last pass for the readout", own);
  if (gained > 0)
    return fmt::format("this model has {} rounds, since it takes a piece of a pass for a round", own);
  // The layer that closes a shot is no round, even if it is a whole one.
  const uint64_t closing = after_loop != 0 && after_loop % in_pass == 0 ? in_pass : 0;
  const Round filled = (model.first_detector(own, own) - closing + in_pass / 2) / in_pass;
  if (has_times || !is_circuit || own <= filled) return {};
  return fmt::format("this model has {} rounds, though its circuit's detectors fill only {}", own, filled);
}

}  // namespace

void refuse_unless_stored(Client* cluster, const StreamName& name, const Model& model, Round length,
                          const std::string& refusal) {
  bool has_looked = false;
  const auto check = [&](const wire::Glance& glance) {
    has_looked = true;
    // An endless shot has some length once it has ended. If that is the circuit's own, the stream opens with
    // that.
    if (!glance.last || (length == kEndless ? glance.last->shot_length == model.source_length()
                                            : glance.last->shot_length != length))
      throw Error("{}", refusal);
  };
  if (cluster == nullptr || !cluster->check_stream(name, check)) throw Error("{}", refusal);
  if (has_looked) return;
  // Nodes of an earlier release tell only the stream's producer.
  const Model stored = cluster->open_consumer(name)->model();
  check({.last = cluster->open_producer_handle(name, stored, {})->last()});
}

void check_length_is_clear(Client* cluster, const StreamName& name, const Model& model,
                           const ShotLength& length, uint64_t in_pass, uint64_t after_loop, bool is_circuit) {
  const Round rounds = length.rounds;
  if (rounds == kEndless || !model.allows_length(rounds)) return;
  const uint64_t detectors = model.first_detector(rounds, rounds);
  if (length.detectors.value_or(detectors) != detectors) {
    refuse_unless_stored(
        cluster, name, model, rounds,
        fmt::format(
            "at `rounds_per_shot={}` this model's shots have {} detectors, but those of the model that it "
            "came from have {}. "
            "Give a circuit of the length that you want, or one that lacks only whole rounds of its model",
            rounds, detectors, *length.detectors));
  }
  if (const std::string doubt =
          length.is_bare ? doubt_about_passes(model, in_pass, after_loop, is_circuit) : "";
      !doubt.empty()) {
    refuse_unless_stored(
        cluster, name, model, rounds,
        fmt::format(
            "{}, so `rounds_per_shot={}` could count either. Give a circuit of the length that you want, "
            "or the `rounds` of its `Model`, or in C++ `ShotLength::of` that",
            doubt, rounds));
  }
}

}  // namespace seamgrid::device
