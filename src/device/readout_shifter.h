#pragma once

#include "decode/shifter.h"
#include "device/soft_readout.h"
#include "model/graph/buckets.h"

namespace seamgrid::device {

/// Gives whole shots the shifts that a device would send, but finds them only for the few rows that the
/// kernel weighs.
class ReadoutShifter final : public Shifter {
 public:
  /// For shots of the model's source length. It is steered, and the kernel's need not be.
  ReadoutShifter(SoftReadout readout, const Model& model);

  const SoftReadout& readout() const { return readout_; }
  /// After the batch's last window. The batch has whole shots in one window.
  /// `chances` has a row for each, and must last until it has run.
  void start(kernel::State& state, const float* chances);
  /// Whether a shot may have a long leak (decode/leaks.h), and so needs its items.
  bool may_leak(const float* chances);
  /// Its look-ups will fetch these addresses into the cache, a few at a time. They need not be valid.
  void prefetch(uintptr_t begin, uintptr_t end) { upcoming_ = {begin, end}; }

 private:
  /// An edge's end. Its measurement counts from the end of this round's step.
  struct End {
    SoftReadout::Source source;
    uint32_t lane;
  };
  /// By `kernel::name_in_both_parts` / 16.
  using Ends = Buckets<End>;
  struct ShotRound {
    uint32_t layers;
    uint64_t measurements_end;
    const Ends* ends;
  };
  struct Layer {
    const Ends* ends;
    const float* chances_end;
    uint32_t round_start;
  };

  void look_up(const kernel::State& state, std::span<const uint32_t> positions, RowShifts* shifts) override;
  const Ends* find_ends(const kernel::Tables& tables, Round round, Round length);

  SoftReadout readout_;
  const Model model_;
  std::array<std::vector<uint32_t>, 2> items_;  ///< Scratch.
  std::map<std::array<const void*, 4>, Ends>
      ends_;  ///< By the tables and plans of a round and the one before.
  std::vector<ShotRound> rounds_;
  std::pair<uintptr_t, uintptr_t> upcoming_;
  std::vector<Layer> layers_;  ///< Of the batch.
};

}  // namespace seamgrid::device
