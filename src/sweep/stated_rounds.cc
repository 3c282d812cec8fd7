#include "sweep/stated_rounds.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "base/error.h"
#include "sweep/devices/one_chain.h"

namespace seamgrid {
namespace {

/// A round has at least one layer of detectors, and usually measures each check at most once.
struct RoundBounds {
  RoundBounds(Round layers, double spacing)
      : most(layers),
        least(static_cast<Round>(std::max(1.0, std::round(static_cast<double>(layers) / spacing)))),
        margin(static_cast<Round>(std::ceil(spacing))),
        in_periods(static_cast<Round>(std::round(static_cast<double>(layers) / std::round(spacing)))) {}

  /// A round is one layer, or else all the layers from a check's detector to its next.
  bool confirm(Round stated) const { return stated == most || stated == in_periods; }
  /// The first and last measurements of a check may make no detector, a round may measure each check twice,
  /// and a single round's rows of detectors look like time.
  bool rule_out(Round stated) const {
    return stated > most + 1 + margin || (stated > 1 && 2 * (stated + 1) < least);
  }
  std::string text() const {
    return least == most ? fmt::to_string(most) : fmt::format("{} to {}", least, most);
  }

  Round most;
  Round least;
  Round margin;
  Round in_periods;
};

/// As in a stability experiment, or in a memory whose layers run along space.
bool has_boundary_only_at_its_ends(const Model& model) {
  const auto has_boundary = [&](Round round) {
    return std::ranges::any_of(model.kind(round, model.source_length()).edges,
                               [](const Edge& edge) { return edge.far == Far::kBoundary; });
  };
  return has_boundary(0) && !has_boundary(model.source_length() / 2);
}

/// Whether its layers share no error, and the first and last have errors of their own. Measurements are then
/// perfect, so no layer is only a readout, and each is a round.
bool has_only_independent_layers(const Model& model) {
  const Round length = model.source_length();
  return length > 1 && std::ranges::all_of(std::array{Round{0}, length / 2, length - 1}, [&](Round round) {
           const RoundKind& kind = model.kind(round, length);
           return std::ranges::count(kind.edges, Far::kNextRound, &Edge::far) == 0 &&
                  std::ranges::count(kind.defect_chances, 0.0F) == 0;
         });
}

/// The coordinates that may be time.
std::vector<Axis> times_of(const SimulatedDevice& device) {
  const std::optional<std::vector<uint32_t>>& rising = device.facts.rising_axes;
  std::vector<Axis> axes = device.facts.axes;
  // Such a one only numbers phases of many rounds.
  std::erase_if(axes, [&](const Axis& axis) {
    return !axis.check_spacing && axis.values <= device.model.source_length();
  });
  const bool has_loop = std::ranges::any_of(axes, &Axis::moves_in_loop);
  const auto goes_on = [&](const Axis& axis) {
    if (rising) return std::ranges::count(*rising, axis.index) != 0;
    return has_loop ? axis.moves_in_loop : axis.never_falls;
  };
  const auto finest =
      std::ranges::max_element(axes, {}, [&](const Axis& axis) { return goes_on(axis) ? axis.values : 0; });
  if (finest == axes.end() || !goes_on(*finest)) return {};
  std::vector times{*finest};
  if (rising || has_loop) return times;
  // A flat error model has no measurements to tell time by. It may be listed check by check, with time after
  // space, as Stim has it. Time may even come first, if the boundaries don't suit a memory otherwise.
  const bool may_be_first = has_boundary_only_at_its_ends(device.model);
  std::copy_if(may_be_first ? axes.begin() : finest, axes.end(), std::back_inserter(times),
               [&](const Axis& axis) {
                 return axis.index != finest->index && axis.rises_alone && axis.check_spacing;
               });
  return times;
}

/// A round has at least one layer of measurements, unless it takes fresh qubits, which may all be measured at
/// the end.
bool has_too_few_measurements(const SimulatedDevice& device, Round stated) {
  const Round layers = device.facts.measurement_layers;
  const Round most = std::max(layers, device.model.source_length());
  return layers != 0 && device.facts.measurement_repeats > 1 && stated > most &&
         RoundBounds(most, 1).rule_out(stated);
}

[[noreturn]] void refuse(const StreamEntry& entry, std::string_view length) {
  throw Error(
      "{} has {}, not the {} that you state. A file fixes the shot's length: correct `rounds_per_shot` or "
      "the "
      "metadata's `rounds`, leave them out for rates per shot, or make a file of {} rounds",
      entry.file_label, length, *entry.stated_rounds, *entry.stated_rounds);
}

std::string doubt(Round stated, std::string_view cause) {
  return fmt::format(
      "it gets no rates per round, since it doesn't confirm the {} rounds that you state: {}. If your number "
      "is "
      "right, add `trust_rounds = true`",
      stated, cause);
}

}  // namespace

std::optional<Round> steps_in_time(const SimulatedDevice& device) {
  if (device.facts.has_one_layer_of_noise) return 1;
  const std::vector<Axis> times = times_of(device);
  if (times.empty() && is_one_chain(device.model)) return 1;
  return times.size() == 1 ? std::optional(times[0].values - 1) : std::nullopt;
}

std::optional<std::string> check_stated_rounds(const StreamEntry& entry, const SimulatedDevice& device) {
  if (!entry.stated_rounds) return std::nullopt;
  const Round stated = *entry.stated_rounds;
  const Round repeats = device.facts.measurement_repeats;
  const std::vector<Axis> times = times_of(device);
  if (times.empty()) {
    if (has_too_few_measurements(device, stated))
      refuse(entry, fmt::format("at most {} rounds by its measurements", device.facts.measurement_layers));
    // The model's layers are then a guess, and often one too many. They confirm only rounds that share no
    // error.
    const Round layers = device.model.source_length();
    const bool are_layers_rounds = layers == 1 || has_only_independent_layers(device.model);
    if (repeats != 0 ? stated == repeats : are_layers_rounds && stated == layers) return std::nullopt;
    const std::string hint = repeats != 0 ? fmt::format("its measurements suggest {}, and ", repeats) : "";
    return doubt(stated, hint + "its detectors lack coordinates in space and time");
  }
  bool is_confirmed = true;
  bool is_ruled_out = true;
  std::vector<std::string> counts;
  for (const Axis& time : times) {
    // The last layer comes from the data readout, which belongs to the round before.
    const RoundBounds bounds(time.values - 1, time.check_spacing.value_or(1));
    is_confirmed &= bounds.confirm(stated);
    is_ruled_out &= time.check_spacing && bounds.rule_out(stated);
    counts.push_back(bounds.text());
  }
  if (is_confirmed) return std::nullopt;
  if (times.size() == 1 && stated == times[0].values && times[0].check_spacing == 1 &&
      has_only_independent_layers(device.model)) {
    return std::nullopt;
  }
  const std::string shown = fmt::format("{}", fmt::join(counts, " or "));
  if (is_ruled_out) refuse(entry, shown + " rounds by its detectors' coordinates");
  if (stated == repeats) return std::nullopt;
  return doubt(stated,
               fmt::format("its detectors' coordinates show {}{}", shown,
                           times.size() > 1 ? ", and only its circuit could tell which is time" : ""));
}

}  // namespace seamgrid
