#pragma once

#include "circuit/detectors.h"
#include "device/tape.h"

namespace seamgrid::device {

/// Bits by observable, as in `Model::observables`.
using Words = std::vector<uint64_t>;
inline bool has(const Words& words, uint32_t bit) { return (words[bit / 64] >> bit % 64 & 1) != 0; }
inline void flip(Words& words, uint32_t bit, bool by = true) { words[bit / 64] ^= uint64_t{by} << bit % 64; }

/// How the next measurements give one round's detection events.
///
/// Successive detectors mostly read successive measurements. So a word of detectors is the sum of a few words
/// of the tape, each under a mask: two for a surface code, and at worst one for each `rec`.
struct Step {
  struct Term {
    uint64_t mask;
    uint32_t back;  ///< For `Tape::word`, from the step's end.
    bool operator==(const Term&) const = default;
  };
  struct Word {
    uint64_t negated;
    uint32_t terms;
    bool operator==(const Word&) const = default;
  };

  uint32_t measurements = 0;
  uint32_t detectors = 0;
  uint32_t lookback = 0;  ///< The earlier steps' measurements that it may read.
  std::vector<Word> words;
  std::vector<Term> terms;                                ///< Each word's in turn.
  std::vector<std::pair<uint32_t, uint32_t>> sweeps;      ///< A detector, and a sweep bit that flips it.
  std::vector<std::pair<uint32_t, uint32_t>> inclusions;  ///< An observable, and its measurement's `back`.
  bool operator==(const Step&) const = default;

  uint64_t fingerprint(uint64_t seed) const;
  /// Each detector with each of its measurements, counted back from the step's end. Sorted.
  std::vector<std::pair<uint32_t, uint32_t>> readings() const;
};

/// Cuts measurements `begin` up to `end` of a shot into a step for each of `sizes`, which count the
/// `detectors`. Each ends where its last detector is declared, but the last at `end`.
std::vector<Step> make_steps(std::span<const circuit::Detector> detectors, std::span<const uint32_t> sizes,
                             std::span<const circuit::Inclusion> inclusions, uint32_t begin, uint32_t end);

class StepRunner {
 public:
  /// Takes the step's measurements, which the tape holds, and adds them to the observables' `parities`. The
  /// defects last until the next call. Sweep bits past those given are 0.
  std::span<const uint32_t> run(const Step& step, Tape& tape, ByteView sweep_bits, Words& parities);

 private:
  Bytes events_;
  std::vector<uint32_t> defects_;
};

}  // namespace seamgrid::device
