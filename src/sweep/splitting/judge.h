#pragma once

#include <functional>
#include <optional>

#include "base/lanes/instruction_set.h"
#include "decode/shot_decoder.h"
#include "sweep/splitting/fault_space.h"

namespace seamgrid::splitting {

/// Thrown out of whatever was under way, once its caller no longer wants it.
struct GivenUp {};

/// The one observable whose wrong prediction counts as a failure. With none, that of any does.
using Watched = std::optional<uint32_t>;

/// Tells which shots a rule gets wrong. For one thread.
class Judge {
 public:
  /// `space` and `tables` must outlive it. `gives_up` is asked every few thousand defects.
  Judge(const FaultSpace& space, const KernelModel& tables, Rule rule, std::function<bool()> gives_up);

  /// By shot: 1 if it fails. It lasts until the next call. Throws `GivenUp`, or
  /// `Error` if no correction cancels some shot's syndrome.
  std::span<const uint8_t> failures(std::span<const Faults> shots, Watched watched = {});
  /// The edges that correct this shot, numbered through its rounds, and sorted. It leaves the result of
  /// `failures` alone.
  std::vector<size_t> correction(const Faults& faults);
  /// May throw `GivenUp`.
  void check_in() const {
    if (gives_up_()) throw GivenUp();
  }

  uint32_t detectors() const { return space_.first_detector.back(); }
  uint64_t decoded() const { return decoded_; }

 private:
  struct RoundFlips {
    const Flips* by_mechanism;
    uint32_t first_detector;
  };

  void judge_together(std::span<const Faults> shots, Watched watched);
  /// Appends the shot's rounds to `defects_`.
  void add_shot(const Faults& faults, std::span<uint64_t> observables);
  void flip(uint32_t round, const Mechanisms::Mechanism& mechanism, std::span<uint64_t> observables);
  void list_defects();

  const FaultSpace& space_;
  ShotDecoder decoder_;
  const std::function<bool()> gives_up_;
  const size_t words_;
  const size_t together_;
  const InstructionSet instructions_ = default_instruction_set();
  std::vector<RoundFlips> flips_;
  uint64_t decoded_ = 0;

  std::vector<uint64_t> bitmap_;  ///< By the shot's detector. Invariant: all 0 between shots.
  std::vector<uint32_t> listed_;
  std::vector<std::array<uint32_t, 4>> grouped_;  ///< Round, group, rank and mechanism.
  RoundLists defects_;
  std::vector<uint64_t> flipped_;
  std::vector<uint64_t> predicted_;
  std::vector<uint8_t> failures_;
};

}  // namespace seamgrid::splitting
