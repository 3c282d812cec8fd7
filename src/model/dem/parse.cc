#include <algorithm>
#include <cmath>

#include "base/error.h"
#include "model/dem/dem.h"
#include "model/dem/scanner.h"
#include "model/limits.h"

namespace seamgrid {
namespace {

class Parser {
 public:
  explicit Parser(std::string_view text) : scanner_(text) {}

  Dem parse() && {
    try {
      while (scanner_.next_instruction()) read_instruction();
    } catch (const Error& error) {
      throw Error("line {}: {}", scanner_.line(), error.what());
    }
    if (open_.size() > 1) throw Error("line {}: repeat block is never closed; add a }}", block().line);
    dem_.blocks.push_back(std::move(block()));
    const std::vector<uint32_t> renumbered = dem_.observable_sets.sort();
    for (Mechanism& error : dem_.mechanisms.all) error.observables = renumbered[error.observables];
    for (Piece& piece : dem_.mechanisms.pieces) piece.observables = renumbered[piece.observables];
    return std::move(dem_);
  }

 private:
  struct OpenBlock {
    DemBlock block;
    uint64_t count = 1;
    bool is_empty = true;  ///< It has done nothing but shift.
  };

  DemBlock& block() { return open_.back().block; }

  void read_instruction() {
    if (take_instruction("error")) return read_error();
    if (take_instruction("detector")) return read_detector();
    if (take_instruction("shift_detectors")) return read_shift();
    if (take_instruction("logical_observable")) return read_logical_observable();
    if (take_instruction("repeat")) return open_repeat();
    if (scanner_.take('}')) return close_repeat();
    throw Error(
        "unknown instruction {}; expected error, detector, logical_observable, shift_detectors or repeat. If "
        "this is a circuit, make its detector error model with `stim analyze_errors --decompose_errors "
        "--fold_loops --approximate_disjoint_errors`",
        scanner_.upcoming());
  }

  bool take_instruction(std::string_view name) {
    if (!scanner_.take_word(name)) return false;
    scanner_.skip_tag();
    scanner_.read_arguments(arguments_);
    return true;
  }

  void add(const Instruction& instruction, uint64_t size) {
    open_.back().is_empty = false;
    block().instructions.push_back(instruction);
    add_size(size, size);
  }

  void add_size(uint64_t size, uint64_t merged_size) {
    block().size = saturating_sum(block().size, size);
    block().merged_size = saturating_sum(block().merged_size, merged_size);
  }

  void shift(const Shift& step, uint64_t times) {
    std::vector<Instruction>& instructions = block().instructions;
    if (instructions.empty() || !std::holds_alternative<Shift>(instructions.back())) {
      instructions.emplace_back(Shift{});
    }
    add_shift(std::get<Shift>(instructions.back()), step, times);
    add_shift(block().shift, step, times);
  }

  uint32_t read_detector_number() {
    const uint64_t number = scanner_.read_integer();
    if (number >= kMaxUnrolledDetectors) {
      throw Error("D{} is past the limit of {} detectors outside a loop", number, kMaxUnrolledDetectors);
    }
    return number;
  }

  uint32_t read_observable_number() {
    const uint64_t number = scanner_.read_integer();
    if (number >= kMaxObservables)
      throw Error("L{} is past the limit of {} observables", number, kMaxObservables);
    dem_.observable_count = std::max<uint32_t>(dem_.observable_count, number + 1);
    return number;
  }

  Coordinates coordinates_or(double missing) const {
    Coordinates coordinates;
    coordinates.fill(missing);
    std::copy_n(arguments_.begin(), std::min(arguments_.size(), kMaxAxes), coordinates.begin());
    return coordinates;
  }

  void read_detector() {
    const Coordinates coordinates = coordinates_or(NAN);
    do {
      if (!scanner_.next_target() || !scanner_.take('d')) {
        throw Error("expected a detector such as D0, but found {}", scanner_.upcoming());
      }
      add(Declaration{read_detector_number(), coordinates}, 1);
    } while (scanner_.next_target());
  }

  void read_logical_observable() {
    do {
      if (!scanner_.next_target() || !scanner_.take('l')) {
        throw Error("expected an observable such as L0, but found {}", scanner_.upcoming());
      }
      read_observable_number();
    } while (scanner_.next_target());
  }

  void read_shift() {
    scanner_.next_target();
    shift({scanner_.read_integer(), coordinates_or(0)}, 1);
    if (scanner_.next_target())
      throw Error("shift_detectors takes one number, but {} follows", scanner_.upcoming());
  }

  void open_repeat() {
    if (!arguments_.empty()) throw Error("repeat takes no parentheses; write `repeat 10 {{`");
    if (open_.size() > kMaxRepeatDepth)
      throw Error("repeat blocks nest deeper than {}, the limit", kMaxRepeatDepth);
    scanner_.next_target();
    const uint64_t count = scanner_.read_integer();
    if (!scanner_.next_target() || !scanner_.take('{')) {
      throw Error("expected {{ after the repeat count, but found {}", scanner_.upcoming());
    }
    open_.push_back({{.line = scanner_.line()}, count});
  }

  void close_repeat() {
    if (open_.size() == 1) throw Error("}} closes no repeat block");
    OpenBlock inner = std::move(open_.back());
    open_.pop_back();
    if (inner.count == 0) return;
    if (inner.is_empty) return shift(inner.block.shift, inner.count);

    const bool is_still = inner.block.shift.detectors == 0;
    dem_.has_still_loop |= is_still && inner.count > 1;
    add_size(saturating_product(inner.block.size, inner.count),
             saturating_product(inner.block.merged_size, is_still ? 1 : inner.count));
    add_shift(block().shift, inner.block.shift, inner.count);
    std::vector<Instruction>& body = inner.block.instructions;
    if (inner.count == 1) {
      add(body.front(), 0);
      block().instructions.insert(block().instructions.end(), body.begin() + 1, body.end());
    } else if (const auto* only = std::get_if<Repeat>(&body.front()); only != nullptr && body.size() == 1) {
      add(Repeat{saturating_product(only->count, inner.count), only->block}, 0);
    } else {
      add(Repeat{inner.count, static_cast<uint32_t>(dem_.blocks.size())}, 0);
      dem_.blocks.push_back(std::move(inner.block));
    }
  }

  void read_error() {
    if (arguments_.size() != 1) throw Error("error takes one probability, but has {}", arguments_.size());
    const double probability = arguments_[0];
    if (probability < 0 || probability > 1) throw Error("probability {} is outside 0 to 1", probability);

    std::vector<Piece>& pieces = dem_.mechanisms.pieces;
    Mechanism error{probability, static_cast<uint32_t>(pieces.size()), 0, 0};
    uint32_t loose_observables = 0;
    uint32_t last_detector = kNoDetector;
    for (uint32_t count = 1; scanner_.next_target(); count++) {
      if (count > kMaxErrorPieces) throw Error("error has more than {} pieces, the limit", kMaxErrorPieces);
      read_piece_targets();
      for (const uint32_t detector : detectors_) {
        if (last_detector == kNoDetector || detector > last_detector) last_detector = detector;
      }
      if (probability != 0) add_piece(error, loose_observables);
    }
    error.piece_count = pieces.size() - error.first_piece;
    if (error.piece_count != 0 && loose_observables != 0) {
      uint32_t& observables = pieces[error.first_piece].observables;
      observables = dem_.observable_sets.sum(observables, loose_observables);
    }
    if (error.piece_count != 0 || error.observables != 0) add_error(error);
    // A detector exists once it is named, even if it cancelled or its error can't happen.
    const auto has_last = [&](const Piece& piece) {
      return piece.low == last_detector || piece.high == last_detector;
    };
    if (last_detector != kNoDetector && std::ranges::none_of(dem_.mechanisms.pieces_of(error), has_last)) {
      arguments_.clear();
      add(Declaration{last_detector, coordinates_or(NAN)}, 1);
    }
  }

  /// Reads up to the end of the line, or through the next `^`.
  void read_piece_targets() {
    detectors_.clear();
    observables_.clear();
    while (scanner_.next_target()) {
      if (scanner_.take('d')) {
        detectors_.push_back(read_detector_number());
      } else if (scanner_.take('l')) {
        observables_.push_back(read_observable_number());
      } else if (scanner_.take('^')) {
        if ((detectors_.empty() && observables_.empty()) || !scanner_.next_target()) {
          throw Error("^ must have targets on both sides");
        }
        return;
      } else {
        throw Error("expected a target such as D0, L0 or ^, but found {}", scanner_.upcoming());
      }
    }
  }

  /// Observables that are left without detectors go to `loose_observables`.
  void add_piece(Mechanism& error, uint32_t& loose_observables) {
    ObservableSets& sets = dem_.observable_sets;
    std::vector<Piece>& pieces = dem_.mechanisms.pieces;
    cancel_pairs(detectors_);
    if (detectors_.size() > 2) {
      throw Error(
          "error flips {} detectors and is not decomposed. Make the model with --decompose_errors, and "
          "without "
          "--ignore_decomposition_failures. If Stim then fails, the code isn't graph-like, and needs a "
          "decoder for hypergraphs",
          detectors_.size());
    }
    const uint32_t observables = sets.number(observables_);
    error.observables = sets.sum(error.observables, observables);
    if (detectors_.empty()) {
      loose_observables = sets.sum(loose_observables, observables);
      return;
    }
    const Piece piece{detectors_[0], detectors_.size() == 2 ? detectors_[1] : kNoDetector, observables};
    const auto twin = std::find_if(pieces.begin() + error.first_piece, pieces.end(), [&](const Piece& other) {
      return other.low == piece.low && other.high == piece.high;
    });
    if (twin == pieces.end()) return pieces.push_back(piece);
    loose_observables = sets.sum(loose_observables, sets.sum(observables, twin->observables));
    pieces.erase(twin);
  }

  void add_error(const Mechanism& error) {
    const uint32_t index = dem_.mechanisms.all.size();
    dem_.mechanisms.all.push_back(error);
    const uint64_t size = std::max(error.piece_count, 1U);
    auto* run = block().instructions.empty() ? nullptr : std::get_if<ErrorRun>(&block().instructions.back());
    if (run == nullptr || run->end != index) return add(ErrorRun{index, index + 1}, size);
    run->end++;
    add_size(size, size);
  }

  Scanner scanner_;
  Dem dem_;
  std::vector<OpenBlock> open_{1};  ///< The whole model, then each repeat block that is being read.
  std::vector<double> arguments_;
  std::vector<uint32_t> detectors_;
  std::vector<uint32_t> observables_;
};

}  // namespace

Dem parse_dem(std::string_view text) {
  if (text.size() > kMaxDemBytes) {
    throw Error("the model has {} bytes, past the limit of {}; make it with --fold_loops", text.size(),
                kMaxDemBytes);
  }
  return Parser(text).parse();
}

}  // namespace seamgrid
