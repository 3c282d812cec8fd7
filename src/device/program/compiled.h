#pragma once

#include "device/program/effects.h"
#include "device/step.h"

namespace seamgrid::device {

/// All that a program's runs look up. Immutable.
struct CompiledProgram {
  /// Throws `Error` if the blocks can't be a program.
  explicit CompiledProgram(const CompiledCover& compiled);

  /// Throws `Error` if there is none.
  BlockId block_named(std::string_view name) const;
  /// Throws `Error` unless a model of the cover lets every slot that can come after another follow it.
  void check_joins(const Model& checked) const;

  const Cover cover;
  const Model model;  ///< With the default windows.
  std::map<Context, uint32_t> slots;
  std::vector<Step> steps;  ///< By slot. They have no inclusions.
  /// By block: the bit of an own observable, and how far before the block's end one of its measurements lies.
  std::vector<std::vector<std::pair<uint32_t, uint32_t>>> inclusions;
  uint32_t lookback = 0;
  uint32_t observables = 0;
  uint32_t sweep_bits = 0;
  uint64_t fingerprint = 0;  ///< Of the steps and the inclusions.
  const Frames frames;
  Effects effects;
  std::vector<std::vector<EdgeChange>> changes;  ///< By slot, under its own noise.

 private:
  void add_steps(const Cover::Shot& shot);
  void add_inclusions(BlockId block);
};

}  // namespace seamgrid::device
