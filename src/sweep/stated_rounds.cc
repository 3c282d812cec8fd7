#include "sweep/stated_rounds.h"

#include <fmt/format.h>

#include <cmath>

#include "base/error.h"

namespace seamgrid {

std::optional<std::string> check_stated_rounds(const StreamEntry& entry, const Device& device) {
  if (!entry.stated_rounds) return std::nullopt;
  const Round stated = *entry.stated_rounds;
  const std::optional<double>& spacing = device.facts.check_spacing;
  // A round has at least one of the model's, and usually measures each check at most once. People differ by
  // one in whether they count the preparation and the readout.
  const Round most = device.model.source_length();
  const auto least =
      static_cast<Round>(std::max(1.0, std::round(static_cast<double>(most) / spacing.value_or(1))));
  if (stated + 1 >= least && stated <= most + 1) return std::nullopt;
  if (!spacing) {
    return fmt::format(
        "rates per round will divide by the {} rounds that you state, but its errors suggest {}. Check that: "
        "its "
        "detectors lack the coordinates in space and time that would settle it",
        stated, most);
  }
  const std::string shown = least == most ? fmt::to_string(most) : fmt::format("{} to {}", least, most);
  // The first and last measurements of a check may make no detector, a round may measure each check twice,
  // and a single round's rows of detectors look like time.
  const bool is_too_many = stated > most + 1 + static_cast<Round>(std::ceil(*spacing));
  const bool is_too_few = stated > 1 && 2 * (stated + 1) < least;
  if (is_too_many || is_too_few) {
    throw Error(
        "{} has {} rounds by its detectors' coordinates, not the {} that you state. A file fixes the shot's "
        "length: correct `rounds_per_shot` or the metadata's `rounds`, leave them out for rates per shot, or "
        "make a file of {} rounds",
        entry.file_label, shown, stated, stated);
  }
  return fmt::format(
      "rates per round will divide by the {} rounds that you state, but its detectors' coordinates show {}",
      stated, shown);
}

}  // namespace seamgrid
