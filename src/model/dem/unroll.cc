#include "model/dem/unroll.h"

#include <algorithm>
#include <cmath>

#include "base/error.h"
#include "model/limits.h"
#include "model/probability.h"

namespace seamgrid {
namespace {

class Unroller {
 public:
  Unroller(const Dem& dem, uint64_t kept_passes, StillLoops still_loops)
      : dem_(dem), kept_passes_(kept_passes), merges_(still_loops == StillLoops::kMerged) {}

  FlatDem unroll() && {
    const DemBlock& whole = dem_.blocks.back();
    shortened_ = largest_outer_loop();
    if (shortened_ != nullptr && shortened_->count <= kept_passes_) shortened_ = nullptr;
    const uint64_t size = unrolled_size();
    flat_.mechanisms.all.reserve(size);
    flat_.mechanisms.pieces.reserve(size);
    run(whole, {});
    if (flat_.loop) flat_.loop->steady_end = lowest_named_;
    return std::move(flat_);
  }

 private:
  /// How often each instruction that is unrolled once really runs.
  struct Times {
    uint64_t in_place = 1;  ///< In loops that are merged.
    uint64_t in_all = 1;    ///< With omitted passes.
    bool in_moving_loop = false;
  };

  uint64_t size_of(const DemBlock& body) const { return merges_ ? body.merged_size : body.size; }

  const Repeat* largest_outer_loop() const {
    const Repeat* largest = nullptr;
    uint64_t largest_size = 0;
    for (const Instruction& instruction : dem_.blocks.back().instructions) {
      const auto* loop = std::get_if<Repeat>(&instruction);
      if (loop == nullptr || dem_.blocks[loop->block].shift.detectors == 0) continue;
      const uint64_t size = saturating_product(size_of(dem_.blocks[loop->block]), loop->count);
      if (size > largest_size) largest = loop;
      largest_size = std::max(largest_size, size);
    }
    return largest;
  }

  uint64_t passes(const Repeat& loop) const {
    if (merges_ && dem_.blocks[loop.block].shift.detectors == 0) return 1;
    return &loop == shortened_ ? kept_passes_ : loop.count;
  }

  uint64_t unrolled_size() const {
    uint64_t size = dem_.mechanisms.pieces.size();
    for (const Instruction& instruction : dem_.blocks.back().instructions) {
      const auto* loop = std::get_if<Repeat>(&instruction);
      if (loop == nullptr) continue;
      const DemBlock& body = dem_.blocks[loop->block];
      size = saturating_sum(size, saturating_product(size_of(body), passes(*loop)));
      if (size > kMaxUnrolledTargets) {
        throw Error(
            "line {}: this loop can't be folded, and unrolling it passes the limit of {} targets. Only one "
            "outer loop may be long, and its rounds must repeat",
            body.line, kMaxUnrolledTargets);
      }
    }
    return size;
  }

  void run(const DemBlock& block, const Times& times) {
    for (const Instruction& instruction : block.instructions) {
      std::visit([&](const auto& held) { run(held, times); }, instruction);
    }
  }

  void run(const Shift& shift, const Times&) { add_shift(offset_, shift); }

  void run(const Declaration& declaration, const Times&) {
    const uint32_t detector = absolute(declaration.detector);
    if (std::isnan(declaration.coordinates[0])) return;
    if (flat_.coordinates.size() <= detector) {
      Coordinates none;
      none.fill(NAN);
      flat_.coordinates.resize(detector + 1, none);
    }
    Coordinates& coordinates = flat_.coordinates[detector];
    if (!std::isnan(coordinates[0])) return;
    for (size_t axis = 0; axis < kMaxAxes; axis++) {
      coordinates[axis] = declaration.coordinates[axis] + offset_.coordinates[axis];
    }
  }

  void run(const ErrorRun& errors, const Times& times) {
    Mechanisms& out = flat_.mechanisms;
    for (uint32_t index = errors.begin; index < errors.end; index++) {
      const Mechanism& error = dem_.mechanisms.all[index];
      if (error.piece_count == 0) {
        double& chance = flat_.undetectable[error.observables];
        chance = either(chance, odd_times(error.probability, times.in_all));
        flat_.undetectable_grows_with_length |= times.in_moving_loop;
        continue;
      }
      out.all.push_back({odd_times(error.probability, times.in_place),
                         static_cast<uint32_t>(out.pieces.size()), error.piece_count, error.observables});
      for (const Piece& piece : dem_.mechanisms.pieces_of(error)) {
        const uint32_t high = piece.high == kNoDetector ? kNoDetector : absolute(piece.high);
        out.pieces.push_back({absolute(piece.low), high, piece.observables});
      }
    }
  }

  void run(const Repeat& loop, Times times) {
    const DemBlock& body = dem_.blocks[loop.block];
    if (merges_ && body.shift.detectors == 0) {
      times.in_place = saturating_product(times.in_place, loop.count);
      times.in_all = saturating_product(times.in_all, loop.count);
      run(body, times);
      return add_shift(offset_, body.shift, loop.count - 1);
    }
    times.in_moving_loop |= body.shift.detectors != 0;
    if (&loop == shortened_) return run_shortened(loop, times);
    for (uint64_t pass = 0; pass < loop.count; pass++) run(body, times);
  }

  void run_shortened(const Repeat& loop, const Times& times) {
    const DemBlock& body = dem_.blocks[loop.block];
    if (body.shift.detectors > kMaxUnrolledDetectors) throw_too_many_detectors();
    const uint32_t shift = body.shift.detectors;
    const uint64_t omitted = loop.count - kept_passes_;
    const uint32_t named_before = flat_.detectors;
    run(body, {.in_all = 1 + omitted, .in_moving_loop = true});
    // An endless loop would also have the pass before the first, and the pass after the last.
    const uint32_t steady_begin = std::max(named_before, std::max(flat_.detectors, shift) - shift);
    for (uint64_t pass = 1; pass < kept_passes_; pass++) {
      lowest_named_ = kMaxUnrolledDetectors;
      run(body, times);
    }
    lowest_named_ += shift;
    flat_.loop = {omitted, shift, steady_begin, 0, body.shift.coordinates};
  }

  uint32_t absolute(uint32_t detector) {
    if (offset_.detectors >= kMaxUnrolledDetectors - detector) throw_too_many_detectors();
    detector += offset_.detectors;
    flat_.detectors = std::max(flat_.detectors, detector + 1);
    lowest_named_ = std::min(lowest_named_, detector);
    return detector;
  }

  [[noreturn]] static void throw_too_many_detectors() {
    throw Error("the model has more than {} detectors that don't repeat in one loop, the limit",
                kMaxUnrolledDetectors);
  }

  const Dem& dem_;
  const uint64_t kept_passes_;
  const bool merges_;
  const Repeat* shortened_ = nullptr;
  Shift offset_;
  /// After the shortened loop: the lowest detector named since, or by the pass that would have come next.
  uint32_t lowest_named_ = 0;
  FlatDem flat_;
};

}  // namespace

FlatDem unroll(const Dem& dem, uint64_t kept_passes, StillLoops still_loops) {
  return Unroller(dem, kept_passes, still_loops).unroll();
}

}  // namespace seamgrid
