#pragma once

#include <optional>
#include <string>

#include "model/graph/layers.h"
#include "model/limits.h"
#include "model/model.h"

namespace seamgrid {

/// The windows that docs/models.md derives from the errors, whatever the model has now. `errors` and `layers`
/// are those that it was compiled from. Only the first `most_observables` that errors flip count.
Windowing default_windowing(const Model& model, const Mechanisms& errors, const Layers& layers,
                            uint32_t most_observables);

/// If no error flips an observable, those follow only the graph's width. But its edges may still stand for
/// observables that only the user knows. This gives such a model's windows, or longer ones if the noise needs
/// them. Any other model keeps its own.
Windowing windowing_for_unknown_observables(const Model& model, const Mechanisms& errors,
                                            const Layers& layers);

/// A program's model must have windows. It has these, the longest, if even they are too short for its noise.
constexpr Windowing kNoDefaultWindows{kMaxWindowRounds / 3, kMaxWindowRounds / 3};

/// What a user says of the windows.
struct WindowChoice {
  std::optional<uint32_t> core;
  std::optional<uint32_t> buffer;
  auto operator<=>(const WindowChoice&) const = default;
};

/// The model with those windows. A buffer that isn't given follows the core, so that the windows stay as
/// accurate as the model's own. Throws `Error` if the model can't be windowed so.
Model with_chosen_windows(const Model& model, const WindowChoice& choice);

/// A warning, if `chosen` may make more errors than the windows that `model` has. Whatever takes a user's
/// windows must show it. `shot_length` is kEndless if shots may have any.
std::optional<std::string> doubt_about_windows(const Model& model, const Windowing& chosen,
                                               Round shot_length);

/// Whether every junction would have a correction.
bool can_be_windowed(const Model& model);

/// Throws `Error` if the model's windows are malformed, or a junction could be left with no correction.
void check_windowing(const Model& model);

}  // namespace seamgrid
