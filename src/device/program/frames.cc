#include "device/program/frames.h"

#include <algorithm>
#include <bit>
#include <set>

namespace seamgrid::device {

using Sort = circuit::Gate::Sort;

namespace {

void check_bits(size_t count) {
  if (count > kMaxBlockBits)
    throw Error("a block has over {} observables and logical operators that pass through it, the limit",
                kMaxBlockBits);
}

}  // namespace

Frames::Frames(const Cover& cover) : qubits_(cover.qubits) {
  for (const auto& block : cover.blocks) {
    std::set<uint32_t> own;
    for (const circuit::Instruction* instruction : block->unrolled.instructions()) {
      if (instruction->gate->sort != Sort::kObservable) continue;
      own.insert(instruction->arguments[0]);
      has_pauli_targets_ |= !std::ranges::all_of(instruction->targets, &circuit::Target::is_classical);
    }
    check_bits(own.size());
    blocks_.push_back({.own = {own.begin(), own.end()}});
    blocks_.back().sources.resize(cover.blocks.size());
  }
  // Each turn but the last adds to some basis.
  std::vector<size_t> traced(blocks_.size());
  for (bool has_traced = true; std::exchange(has_traced, false);) {
    for (BlockId block = blocks_.size(); block-- != 0;) {
      BlockFrame& frame = blocks_[block];
      if (traced[block] == frame.own.size() + frame.basis.size()) continue;
      has_traced = true;
      const std::vector<Product> products = trace_to_start(*cover.blocks[block], block);
      for (; traced[block] < products.size(); traced[block]++) {
        for (size_t before = 0; before < blocks_.size(); before++) {
          if (cover.order.next[before].find(block) != BlockPath::npos)
            frame.sources[before].push_back(express(products[traced[block]], blocks_[before]));
        }
      }
    }
  }
}

BlockBits Frames::express(Product product, BlockFrame& frame) {
  BlockBits bits{};
  while (!product.empty()) {
    const size_t place =
        std::ranges::find(frame.basis, product.back(), [](const Product& each) { return each.back(); }) -
        frame.basis.begin();
    if (place == frame.basis.size()) frame.basis.push_back(product);
    check_bits(frame.own.size() + frame.basis.size());
    flip_bit(bits, frame.own.size() + place);
    Product rest;
    std::ranges::set_symmetric_difference(product, frame.basis[place], std::back_inserter(rest));
    product = std::move(rest);
  }
  return bits;
}

void Frames::trace(const ParsedBlock& parsed, BlockId block, uint32_t first_bit, circuit::BackTracer& tracer,
                   const std::function<void(const circuit::Instruction&)>& visit) const {
  const BlockFrame& frame = blocks_[block];
  tracer.forget_from(first_bit);
  uint32_t parity = first_bit + frame.own.size();
  for (const Product& product : frame.basis) {
    for (const uint32_t factor : product) {
      factor < 2 * qubits_ ? tracer.multiply(parity, factor / 2, factor % 2 == 0 ? circuit::kX : circuit::kZ)
                           : tracer.include(parity, tracer.measurements() - 1 - (factor - 2 * qubits_));
    }
    parity++;
  }
  for (auto next = parsed.unrolled.instructions().rbegin(); next != parsed.unrolled.instructions().rend();
       ++next) {
    const circuit::Instruction& instruction = **next;
    if (instruction.gate->sort == Sort::kObservable)
      tracer.include(first_bit + (std::ranges::find(frame.own, instruction.arguments[0]) - frame.own.begin()),
                     instruction);
    visit(instruction);
    tracer.undo(instruction);
  }
}

std::vector<Frames::Product> Frames::trace_to_start(const ParsedBlock& parsed, BlockId block) const {
  std::vector<Product> products(blocks_[block].own.size() + blocks_[block].basis.size());
  circuit::BackTracer tracer(qubits_, products.size(), parsed.circuit.counts.measurements);
  trace(parsed, block, 0, tracer, [](const circuit::Instruction&) {});
  for (uint32_t qubit = 0; qubit < qubits_; qubit++) {
    for (const auto [bit, pauli] : tracer.factors(qubit)) {
      if ((pauli & circuit::kX) != 0) products[bit].push_back(2 * qubit);
      if ((pauli & circuit::kZ) != 0) products[bit].push_back(2 * qubit + 1);
    }
  }
  for (const auto& [measurement, bits] : tracer.results()) {
    for (const uint32_t bit : bits) circuit::toggle(products[bit], 2 * qubits_ - 1 - measurement);
  }
  return products;
}

BlockBits Frames::carry(BlockId block, BlockId next, const BlockBits& flipped) const {
  BlockBits carried{};
  const std::vector<BlockBits>& sources = blocks_[next].sources[block];
  for (size_t bit = 0; bit < sources.size(); bit++) {
    if (std::popcount((sources[bit][0] & flipped[0]) ^ (sources[bit][1] & flipped[1])) % 2 != 0)
      flip_bit(carried, bit);
  }
  return carried;
}

}  // namespace seamgrid::device
