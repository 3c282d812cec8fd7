#pragma once

#include <cstdint>
#include <string_view>

namespace seamgrid {

/// Stim's formats for files of shots.
enum class SampleFormat : uint8_t { k01, kB8, kR8, kPtb64, kHits, kDets };

/// Ignores letter case. Throws `Error` for an unknown name.
SampleFormat parse_sample_format(std::string_view name);

/// The bits of one shot: its detectors, then its observables.
struct SampleShape {
  uint64_t detectors = 0;
  uint32_t observables = 0;

  uint64_t bits() const { return detectors + observables; }
  uint64_t bytes() const { return (bits() + 7) / 8; }
};

/// In ptb64, this many shots are interleaved.
constexpr uint32_t kPtb64Shots = 64;

}  // namespace seamgrid
