#include "noise/noise_text.h"

#include <algorithm>

#include "base/error.h"
#include "model/dem/dem.h"
#include "model/dem/scanner.h"
#include "model/limits.h"
#include "noise/circuit_noise.h"

namespace seamgrid {
namespace {

using Block = NoiseText::Block;

class Parser {
 public:
  Parser(std::string_view text, NoiseText& out) : scanner_(text), out_(out) {}

  /// Reads through the end of a block.
  Block read_block(uint32_t depth) {
    Block block;
    while (scanner_.next_instruction() && !scanner_.take('}')) {
      if (scanner_.take_word("error")) {
        read_case(block);
      } else if (scanner_.take_word("shift_detectors")) {
        scanner_.read_arguments(arguments_);
        block.shift = saturating_sum(block.shift, read_number());
      } else if (scanner_.take_word("detector") || scanner_.take_word("logical_observable")) {
        skip_declaration();
      } else if (scanner_.take_word("repeat") && depth < kMaxRepeatDepth) {
        read_loop(block, depth);
      } else {
        throw Error("line {} of its exact noise is malformed", scanner_.line());
      }
    }
    for (NoiseText::Group& group : block.groups) {
      const auto targets = out_.cases.targets.begin();
      const auto first = targets + out_.cases.first_target[group.first_case];
      const auto end = targets + out_.cases.first_target[group.first_case + group.cases];
      group.place = saturating_sum(group.shift, first == end ? 0 : *std::min_element(first, end));
      cover(block, group.place, group.place);
    }
    return block;
  }

 private:
  static void cover(Block& block, uint64_t first_place, uint64_t last_place) {
    block.first_place = std::min(block.first_place, first_place);
    block.last_place = std::max(block.last_place, last_place);
  }

  uint64_t read_number() {
    scanner_.next_target();
    return scanner_.read_integer();
  }

  void skip_declaration() {
    scanner_.read_arguments(arguments_);
    scanner_.next_target();
    if (!scanner_.take('d')) scanner_.take('l');
    scanner_.read_integer();
  }

  void read_loop(Block& block, uint32_t depth) {
    const uint64_t passes = read_number();
    if (passes == 0 || !scanner_.next_target() || !scanner_.take('{'))
      throw Error("line {} of its exact noise starts no loop", scanner_.line());
    Block body = read_block(depth + 1);
    const uint64_t last_pass = saturating_sum(block.shift, saturating_product(body.shift, passes - 1));
    const uint64_t first_pass = std::exchange(block.shift, saturating_sum(last_pass, body.shift));
    if (body.groups.empty() && body.loops.empty()) return;
    cover(block, saturating_sum(first_pass, body.first_place), saturating_sum(last_pass, body.last_place));
    block.loops.push_back({static_cast<uint32_t>(out_.blocks.size()), passes, first_pass});
    out_.blocks.push_back(std::move(body));
  }

  void read_case(Block& block) {
    const bool is_else = scanner_.take('[') && scanner_.take_word("else") && scanner_.take(']');
    scanner_.read_arguments(arguments_);
    const uint32_t index = out_.cases.probabilities.size();
    if (!is_else) block.groups.push_back({.first_case = index, .cases = 0, .shift = block.shift});
    if (arguments_.size() != 1 || block.groups.empty() ||
        block.groups.back().first_case + block.groups.back().cases++ != index) {
      throw Error("line {} of its exact noise is no case of an error", scanner_.line());
    }
    detectors_.clear();
    observables_.clear();
    while (scanner_.next_target()) {
      const bool is_detector = scanner_.take('d');
      if (!is_detector) scanner_.take('l');
      const uint64_t number = scanner_.read_integer();
      if (number >= (is_detector ? UINT32_MAX : kMaxObservables))
        throw Error("line {} of its exact noise has a target past the limits", scanner_.line());
      (is_detector ? detectors_ : observables_).push_back(number);
      if (!is_detector) out_.observable_count = std::max<uint32_t>(out_.observable_count, number + 1);
    }
    cancel_pairs(detectors_);
    add_error(out_.cases, arguments_[0], out_.observable_sets.number(observables_), detectors_);
  }

  Scanner scanner_;
  NoiseText& out_;
  std::vector<double> arguments_;
  std::vector<uint32_t> detectors_;
  std::vector<uint32_t> observables_;
};

}  // namespace

NoiseText::NoiseText(std::string_view text) {
  Block whole = Parser(text, *this).read_block(0);
  blocks.push_back(std::move(whole));
}

}  // namespace seamgrid
