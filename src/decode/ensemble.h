#pragma once

#include <memory>

#include "decode/kernel.h"

namespace seamgrid {

/// What the rule `ensemble` does after its half-passes (docs/internals/ensemble.md). One for each thread.
class Ensemble {
 public:
  Ensemble();
  ~Ensemble();

  /// Must see each half-pass of a batch, as `Kernel::observe` shows it.
  void observe(const HalfPass& pass, const kernel::State& state);
  /// The rule's result in all rounds of the batch's `index`-th window. It lasts until the next call.
  RoundsView refine(const KernelModel& model, Kernel& kernel, size_t index, const Slab& window);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace seamgrid
