#pragma once

#include "device/device.h"

namespace seamgrid {

namespace device {
struct CompiledProgram;
struct NewNoise;
}  // namespace device

struct Block {
  std::string name;
  std::string circuit;            ///< Stim's text. Its `rec`s may reach into the blocks before.
  std::vector<std::string> next;  ///< The blocks that may follow it. If none may, it ends a shot.
};

/// Gives the text of a circuit's error model, as `stim analyze_errors --decompose_errors` does.
using ErrorModelOf = std::function<std::string(const std::string& circuit)>;

/// Blocks, compiled for every order that they may come in. Immutable, and cheap to copy. See docs/device.md.
class Program {
 public:
  /// The first block starts each shot. Throws `Error` if they can't be a program.
  Program(std::span<const Block> blocks, const ErrorModelOf& error_model_of);

  const Model& model() const { return model_; }
  /// The same, but throws `Error` if it is too noisy for default windows, and hasn't been given others.
  const Model& model_to_run() const;
  /// Throws `Error` if those are no windows.
  Program with_windowing(const Windowing& windowing) const;
  /// With other noise in some blocks, whose `next` is ignored. It takes about as long as compiling, and can
  /// resume this one's streams. Throws `Error` if they differ in more, or would give the graph other edges.
  Program with_noise(std::span<const Block> blocks, const ErrorModelOf& error_model_of) const;
  uint32_t observable_count() const;
  /// Those that the block includes.
  std::vector<uint32_t> observables_of(std::string_view block) const;
  /// How many rounds of the blocks that were appended are held back, since their graph depends on what
  /// follows.
  uint32_t held_back() const;

 private:
  friend class ProgramRun;

  std::shared_ptr<const device::CompiledProgram> compiled_;
  Model model_;
  bool has_windows_;
  std::shared_ptr<const device::NewNoise> noise_;
};

/// A device that names each block as it runs. Its positions count blocks.
class ProgramRun final : public DeviceStream {
 public:
  explicit ProgramRun(const Program& program, const DeviceOptions& options = {});

  /// Takes all the measurements of the next block. Otherwise it is as `Device::append_measurements`.
  [[nodiscard]] std::optional<Refusal> append(std::string_view block, const Measurements& measurements,
                                              Duration timeout = kNoTimeout);
  /// The windows that aren't yet whole are decoded by the noise of this program, which came from the run's
  /// own by `with_noise`. Within a shot, it may not kill or heal a check of a block that the shot has had. On
  /// a cluster it waits until that is saved, and throws as `Client`'s methods do.
  void set_noise(const Program& program);
  /// With the noise that is in use.
  Program program() const;

  /// That of the latest block which includes the observable, once an update has had it, here or in an earlier
  /// run of the stream. Throws `Error` if there is no such block, or if its shot failed or was sealed first.
  std::optional<bool> outcome(uint32_t observable) const;

 private:
  /// Without the checks, so that a run opens with any noise, and can be read and sealed.
  void use_noise(const Program& program);

  const std::shared_ptr<const device::CompiledProgram> program_;
  Program in_use_;  ///< Guarded as the converter is.
};

}  // namespace seamgrid
