#pragma once

// Which observables an edge flips depends on the blocks that come later. So an edge has an *effect* instead:
// that of some error which has its detectors, on the *bits* of the block in which that error lies. They are
// the block's own observables, and then its *frame*: a basis of all that later blocks' observables can depend
// on at its end.

#include "circuit/back_tracer.h"
#include "device/program/cover.h"

namespace seamgrid::device {

constexpr uint32_t kMaxProgramObservables = 256;

/// A set of one block's bits.
using BlockBits = std::array<uint64_t, 2>;
constexpr size_t kMaxBlockBits = 128;

inline bool has_bit(const BlockBits& bits, size_t bit) { return (bits[bit / 64] >> bit % 64 & 1) != 0; }
inline void flip_bit(BlockBits& bits, size_t bit) { bits[bit / 64] ^= uint64_t{1} << bit % 64; }
inline void add_bits(BlockBits& bits, const BlockBits& more) {
  bits = {bits[0] ^ more[0], bits[1] ^ more[1]};
}

class Frames {
 public:
  /// Throws `Error` if a block has too many bits.
  explicit Frames(const Cover& cover);

  /// The observables that a block includes, in the order of its first bits.
  std::span<const uint32_t> own_observables(BlockId block) const { return blocks_[block].own; }
  bool has_pauli_targets() const { return has_pauli_targets_; }
  /// The bits of `next` that are flipped, if these bits of the block before it are.
  BlockBits carry(BlockId block, BlockId next, const BlockBits& flipped) const;

  /// Takes the tracer back through a block. Its bit j is the parity `first_bit` + j until the block's start.
  /// `visit` sees each instruction just before it is undone.
  void trace(const ParsedBlock& parsed, BlockId block, uint32_t first_bit, circuit::BackTracer& tracer,
             const std::function<void(const circuit::Instruction&)>& visit) const;

 private:
  /// A product at the end of a block, as a sorted set: 2q and 2q + 1 are X and Z on qubit q, and from
  /// 2 * `qubits_` on come the results, latest first.
  using Product = circuit::Parities;
  struct BlockFrame {
    std::vector<uint32_t> own;
    std::vector<Product> basis;  ///< No two end in the same number.
    /// By the block before, and by bit: those of that block's bits whose sum it is at the join.
    std::vector<std::vector<BlockBits>> sources;
  };

  /// By bit: what it has come to at the block's start.
  std::vector<Product> trace_to_start(const ParsedBlock& parsed, BlockId block) const;
  /// Extends the frame's basis if need be.
  static BlockBits express(Product product, BlockFrame& frame);

  uint32_t qubits_;
  bool has_pauli_targets_ = false;
  std::vector<BlockFrame> blocks_;
};

}  // namespace seamgrid::device
