#pragma once

#include <cstdint>

namespace seamgrid {

// The limits of docs/models.md. Input past one of them is refused.

constexpr uint64_t kMaxDemBytes = uint64_t{1} << 30;
constexpr uint32_t kMaxRepeatDepth = 32;
constexpr uint32_t kMaxErrorPieces = 64;
constexpr uint32_t kMaxObservables = 4096;
constexpr uint32_t kMaxObservableSets = 1 << 18;
constexpr uint32_t kMaxRoundDetectors = 1 << 22;
constexpr uint64_t kMaxShotLength = uint64_t{1} << 40;
constexpr uint32_t kMaxWindowRounds = 1 << 15;  ///< Of a core and its two buffers.

// These count a model as the compiler sees it: with its longest loop cut short, and the others unrolled.
constexpr uint32_t kMaxUnrolledDetectors = 1 << 24;
constexpr uint32_t kMaxUnrolledTargets = 1 << 26;  ///< Pieces of errors, and other instructions.
constexpr uint32_t kMaxUnrolledRounds = 1 << 20;
constexpr uint32_t kMaxPiecePairs = 1 << 27;  ///< Ordered pairs of pieces of one error.

}  // namespace seamgrid
