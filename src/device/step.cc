#include "device/step.h"

#include <algorithm>
#include <bit>

#include "base/hash.h"
#include "base/scratch.h"
#include "rounds/samples/bits.h"

namespace seamgrid::device {
namespace {

void add_word(std::span<const circuit::Detector> detectors, uint32_t end, Step& step) {
  std::map<uint32_t, uint64_t> masks;
  uint64_t negated = 0;
  for (uint32_t lane = 0; lane < detectors.size(); lane++) {
    const circuit::Detector& detector = detectors[lane];
    negated |= uint64_t{detector.is_negated} << lane;
    for (const uint32_t measurement : detector.measurements)
      masks[end - measurement + lane] |= uint64_t{1} << lane;
    for (const uint32_t bit : detector.sweep_bits)
      step.sweeps.emplace_back(step.words.size() * Tape::kWordBits + lane, bit);
  }
  for (const auto& [back, mask] : masks) step.terms.push_back({mask, back});
  step.words.push_back({negated, static_cast<uint32_t>(masks.size())});
}

}  // namespace

uint64_t Step::fingerprint(uint64_t seed) const {
  Words numbers{measurements, detectors};
  for (const auto& [a, b] : words) numbers.insert(numbers.end(), {a, b});
  for (const auto& [a, b] : terms) numbers.insert(numbers.end(), {a, b});
  for (const auto& [a, b] : sweeps) numbers.insert(numbers.end(), {a, b});
  for (const auto& [a, b] : inclusions) numbers.insert(numbers.end(), {a, b});
  return checksum(bits_of(numbers), seed);
}

std::vector<std::pair<uint32_t, uint32_t>> Step::readings() const {
  std::vector<std::pair<uint32_t, uint32_t>> found;
  const Term* term = terms.data();
  for (uint32_t word = 0; word < words.size(); word++) {
    for (const Term* const end = term + words[word].terms; term != end; term++) {
      for (uint64_t lanes = term->mask; lanes != 0; lanes &= lanes - 1)
        found.emplace_back(word * Tape::kWordBits + std::countr_zero(lanes),
                           term->back - std::countr_zero(lanes));
    }
  }
  std::ranges::sort(found);
  return found;
}

std::vector<Step> make_steps(std::span<const circuit::Detector> detectors, std::span<const uint32_t> sizes,
                             std::span<const circuit::Inclusion> inclusions, uint32_t begin, uint32_t end) {
  std::vector<Step> steps;
  for (const uint32_t size : sizes) {
    const auto own = detectors.first(size);
    detectors = detectors.subspan(size);
    uint32_t earliest = begin;
    uint32_t until = steps.size() + 1 == sizes.size() ? end : begin;
    for (const circuit::Detector& detector : own) {
      if (!detector.measurements.empty()) earliest = std::min(earliest, detector.measurements.front());
      until = std::max(until, detector.declared);
    }
    Step& step = steps.emplace_back(Step{.measurements = until - begin, .detectors = size});
    for (uint32_t first = 0; first < size; first += Tape::kWordBits)
      add_word(own.subspan(first, std::min(Tape::kWordBits, size - first)), until, step);
    for (; !inclusions.empty() && inclusions[0].declared <= until; inclusions = inclusions.subspan(1)) {
      step.inclusions.emplace_back(inclusions[0].observable, until - inclusions[0].measurement);
      earliest = std::min(earliest, inclusions[0].measurement);
    }
    step.lookback = begin - earliest;
    begin = until;
  }
  return steps;
}

std::span<const uint32_t> StepRunner::run(const Step& step, Tape& tape, ByteView sweep_bits,
                                          Words& parities) {
  tape.advance(step.measurements);
  const size_t bytes = step.words.size() * (Tape::kWordBits / 8) + 2 * sizeof(uint64_t);
  const std::span events(room_in(events_, bytes), bytes);
  uint8_t* to = events.data();
  const Step::Term* term = step.terms.data();
  for (auto [bits, terms] : step.words) {
    for (; terms != 0; terms--, term++) bits ^= tape.word(term->back) & term->mask;
    std::memcpy(to, &bits, sizeof bits);
    to += Tape::kWordBits / 8;
  }
  for (const auto& [detector, bit] : step.sweeps) {
    if (bit < sweep_bits.size() && sweep_bits[bit] != 0) flip_bit(events, detector);
  }
  for (const auto& [observable, back] : step.inclusions)
    flip(parities, observable, (tape.word(back) & 1) != 0);
  uint32_t* const defects = room_in(defects_, step.detectors + kListSlack);
  return {defects, list_set_bits(events, 0, step.detectors, defects)};
}

}  // namespace seamgrid::device
