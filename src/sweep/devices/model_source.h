#pragma once

#include <compare>
#include <optional>
#include <variant>

#include "base/fields.h"
#include "base/file.h"
#include "model/model.h"

namespace seamgrid {

/// The circuit of `seamgrid.circuits.modular_memory`.
struct ModularCircuit {
  uint32_t distance = 3;  ///< Of one module.
  uint32_t columns = 2;
  uint32_t rows = 1;
  double p_bulk = 0.001;
  double p_seam = 0.1;
  char basis = 'Z';
  Round shot_length = kEndless;
  // These are set, and label the results, only where a workload names them.
  std::optional<std::string> noise;
  std::optional<std::string> seam;
  std::optional<double> p_wait;
  std::optional<uint32_t> link_every;
  std::optional<double> p_link_loss;
  // A job's plan has the model and the labels, and needs no more of the links.
  SG_FIELDS(distance, columns, rows, p_bulk, p_seam, basis, shot_length, noise, seam, p_wait)
  auto operator<=>(const ModularCircuit&) const = default;

  /// The circuit's rounds in each of its model's but the first, since no edge may skip one of those.
  Round period() const { return columns * rows > 1 ? link_every.value_or(1) : 1; }
  /// `shot_length` in the model's rounds. The last of those also has the rounds that are left over.
  Round model_length() const { return shot_length == kEndless ? kEndless : 1 + (shot_length - 1) / period(); }
};

/// A user's own model, which fixes the shot's length.
struct StimFile {
  enum class Kind : uint8_t { kCircuit, kDem };
  Kind kind = Kind::kDem;
  Path path;
  Path decoder_dem;  ///< The error model that the decoder gets, or empty for that of `path`.
  SG_FIELDS(kind)    // Paths mean nothing on another machine.
  auto operator<=>(const StimFile&) const = default;
};

using ModelSource = std::variant<ModularCircuit, StimFile>;

}  // namespace seamgrid
