#pragma once

#include <functional>
#include <memory>

#include "decode/half_pass.h"
#include "decode/kernel_model.h"
#include "decode/step_clock.h"
#include "rounds/round_lists.h"

namespace seamgrid {

namespace kernel {
struct State;
}
namespace matching {
class OnKernel;
}

/// Whether the kernel has room for a window of this size. See the limits of docs/internals/kernel.md.
bool fits_kernel(const KernelModel& model, const Slab& window);
/// Throws `Error`, naming the limit, unless it has room for every window of such a shot.
void check_fits_kernel(const KernelModel& model, Round shot_length);
/// The same, but it builds the tables only if the windows are large.
void check_fits_kernel(const Model& model, Round shot_length);

/// Union-find half-passes in vector instructions, with the edges of the reference (docs/internals/kernel.md).
/// One for each thread; it keeps its scratch memory between runs, and serves any model of version 2.
///
/// It decodes a *batch* of open windows at once, since small ones would leave its vectors nearly empty:
///
///     start_batch, add_window until is_full, run, and append_edges for each window.
class Kernel final : public HalfPassRunner {
 public:
  Kernel();
  ~Kernel() override;

  /// `model` must last until the batch's edges are taken.
  void start_batch(const KernelModel& model);
  /// If it `matches`, its half-passes do so exactly (decode/matching/).
  void start_batch(const kernel::Tables& tables, bool matches);
  /// Those of this batch match, and by costs (decode/leaks.h).
  void match_by_costs();
  /// `defects` has the window's rounds, with likely edges assumed. A window from round 0 may go on past its
  /// shot's end, for several whole shots. Returns false, and adds nothing, if the model lacks one of the
  /// detectors. Throws `Error` unless the window `fits_kernel`.
  bool add_window(const Slab& window, RoundsView defects);
  /// Whether this window had better wait for the next batch. Never so for a batch's first.
  bool is_full(const Slab& window) const;
  /// Returns false if a half-pass is stuck in some window. Then no window has edges.
  /// Meanwhile it fetches `needed_next` into the cache. If a half-pass grows for long, it asks `is_hopeless`,
  /// which may say that one is bound to get stuck.
  bool run(std::span<const HalfPass> passes, ByteView needed_next = {},
           std::function<bool()> is_hopeless = {});
  /// Appends rounds `begin` up to `end` of the shot, from the result of the batch's `window`-th window.
  void append_edges(size_t window, Round begin, Round end, RoundLists& edges);

  void start(const HalfPass& pass) override;
  Progress advance() override;

  /// From now on it shows `observer` each half-pass that finishes. The cells are stale if it had no defects.
  using Observer = std::function<void(const HalfPass&, const kernel::State&)>;
  void observe(Observer observer) { observer_ = std::move(observer); }
  /// From now on it calls that with each batch that is about to run.
  void before_each_run(std::function<void(kernel::State&)> prepare) { prepare_ = std::move(prepare); }
  /// Until the next batch, it calls that before each half-pass. `append_edges` then gives the results so far.
  void before_each_half_pass(std::function<void(const HalfPass&)> prepare) {
    prepare_half_pass_ = std::move(prepare);
  }

  StepClock& clock();
  /// Between batches, a grid's slice on the same thread may work in this memory.
  kernel::State& state() { return *state_; }

 private:
  std::unique_ptr<kernel::State> state_;
  std::unique_ptr<matching::OnKernel> matcher_;  ///< Null until a batch matches.
  bool matches_ = false;
  bool by_costs_ = false;
  const KernelModel* merging_ = nullptr;  ///< The batch's model, if that merges dead checks.
  std::vector<PlacedBundles> bundles_;
  Observer observer_;
  std::function<void(kernel::State&)> prepare_;
  std::function<void(const HalfPass&)> prepare_half_pass_;
  std::function<bool()> is_hopeless_;  ///< During `run`.
  HalfPass pass_{};
  size_t largest_batch_ = 0;    ///< In positions, with an awake row as sixteen.
  uint32_t small_batches_ = 0;  ///< Since the last of about that size.
};

}  // namespace seamgrid
