#include "device/circuit_converter.h"

#include "base/pack.h"

namespace seamgrid::device {
namespace {

struct State {
  uint64_t fingerprint = 0;
  uint64_t converted = 0;
  Bytes recent;
  Bytes sweep_bits;
  Words parities;
  std::vector<uint32_t> recent_chances;
  LeakWatch::State leaks;
  SG_FIELDS(fingerprint, converted, recent, sweep_bits, parities, recent_chances, leaks)
};

/// The last round that a slot describes.
Round last_round_of(uint32_t slot, const Folding& folding, Round length) {
  if (slot < folding.head) return slot;
  return length == kEndless ? UINT64_MAX : length - (folding.slots() - slot);
}

/// By observable: the last round with an edge that flips it, or with one of its measurements.
std::vector<Round> find_last_rounds(const ShotSteps& steps, const Model& model, Round length) {
  std::vector<Round> by_kind(model.kinds().size());
  for (uint32_t slot = 0; slot < model.folding().slots(); slot++)
    by_kind[model.slot_kinds()[slot]] = last_round_of(slot, model.folding(), length);
  std::vector<Round> by_set(model.observable_set_count());
  for (size_t kind = 0; kind < by_kind.size(); kind++) {
    for (const Edge& edge : model.kinds()[kind].edges)
      by_set[edge.observables] = std::max(by_set[edge.observables], by_kind[kind]);
  }
  std::vector<Round> last(model.observable_count());
  for (uint32_t set = 0; set < by_set.size(); set++) {
    const std::span<const uint64_t> words = model.observables(set);
    for (size_t word = 0; word < words.size(); word++) {
      for (uint64_t bits = words[word]; bits != 0; bits &= bits - 1) {
        Round& round = last[64 * word + std::countr_zero(bits)];
        round = std::max(round, by_set[set]);
      }
    }
  }
  for (uint32_t slot = 0; slot < steps.slots().size(); slot++) {
    for (const auto& [k, back] : steps.slots()[slot].inclusions)
      last[k] = std::max(last[k], last_round_of(slot, steps.folding(), length));
  }
  return last;
}

}  // namespace

CircuitConverter::CircuitConverter(ShotSteps steps, const Model& model, Round shot_length,
                                   std::unique_ptr<SoftTape> soft)
    : steps_(std::move(steps)),
      length_(shot_length),
      in_shot_(length_ == kEndless ? 0 : steps_.measurements(length_)),
      all_observables_(model.observables(0).size()),
      tape_(steps_.lookback()),
      soft_(std::move(soft)),
      parities_(all_observables_) {
  std::vector<Round> last = find_last_rounds(steps_, model, length_);
  const Words chosen = soft_ ? soft_->readout().chosen_observables() : Words();
  for (uint32_t k = 0; k < last.size() && !chosen.empty(); k++) {
    if (has(chosen, k)) last[k] = length_ == kEndless ? UINT64_MAX : length_ - 1;
  }
  std::multimap<Round, uint32_t> in_order;
  for (uint32_t k = 0; k < last.size(); k++) in_order.emplace(last[k], k);
  for (const auto& [round, k] : in_order) {
    flip(all_observables_, k);
    if (round + 1 != length_) early_finals_[round] = all_observables_;
  }
}

void CircuitConverter::check_takes_any() const {
  if (!refusal_.empty()) throw Error("{}", refusal_);
  if (!flaw_.empty()) throw Error("{}", flaw_);
}

void CircuitConverter::check_row_width(uint64_t width) const {
  check_takes_any();
  const Folding& folding = steps_.folding();
  if (width == in_shot_ && taken() != 0) {
    throw Error(
        "the rows are whole shots, but the device is at measurement {} of one. Give the rest of that first, "
        "or seal it",
        taken());
  }
  uint64_t in_period = 0;
  for (const Step& step : steps_.slots().subspan(folding.head, folding.period))
    in_period += step.measurements;
  if (width == in_shot_ || width == in_period ||
      std::ranges::count(steps_.slots(), width, &Step::measurements) != 0)
    return;
  throw Error("a row has {} bits, which are neither a round's measurements nor {}. Flatten any other piece",
              width, length_ == kEndless ? "a loop's" : fmt::format("a shot's {}", in_shot_));
}

ByteView CircuitConverter::take(const Measurements& piece, const Outbox& outbox, Round length,
                                uint64_t lookahead) {
  check_takes_any();
  const bool starts_shot = taken() == 0 && !piece.bits.empty();
  if (!piece.sweep_bits.empty()) {
    const uint64_t later =
        in_shot_ == 0 || piece.bits.empty() ? 0 : (taken() + piece.bits.size() - 1) / in_shot_;
    const uint64_t shots = (starts_shot ? 1 : 0) + later;
    if (shots == 0)
      throw Error("the sweep bits are late or early: give them with their shot's first measurement");
    if (piece.sweep_bits.size() != shots * sweep_bits()) {
      throw Error(
          "there are {} sweep bits, but {} shots start in this piece, and the circuit has {} for each",
          piece.sweep_bits.size(), shots, sweep_bits());
    }
    if (std::ranges::max(piece.sweep_bits) > 1) throw Error("sweep bits must be 0 or 1, a byte each");
  }
  if (!soft_ && !piece.flip_probabilities.empty())
    throw Error("only a device that was opened for soft readout takes flip probabilities");
  if (soft_) {
    soft_->put(tape_.held(), piece.bits.size(), piece.flip_probabilities);
    soft_->check(tape_.held() + piece.bits.size(), outbox.next().round_in_shot, length, lookahead);
  }
  tape_.append(piece.bits);
  ByteView rows = piece.sweep_bits;
  if (starts_shot) take_sweep_bits(rows);
  return rows;
}

void CircuitConverter::take_sweep_bits(ByteView& rows) {
  sweep_bits_.assign(rows.begin(), rows.begin() + (rows.empty() ? 0 : sweep_bits()));
  rows = rows.subspan(sweep_bits_.size());
}

void CircuitConverter::append(const Measurements& piece, Outbox& outbox) {
  ByteView sweep_rows = take(piece, outbox, length_, steps_.endless_lookahead());
  while (taken() != 0 && convert(length_, steps_.endless_lookahead(), outbox)) take_sweep_bits(sweep_rows);
}

void CircuitConverter::end_shot(const Measurements& rest, Outbox& outbox) {
  const uint64_t total = taken() + rest.bits.size();
  if (total == 0) return;
  check_takes_any();
  if (length_ != kEndless && total != in_shot_) {
    throw Error("a shot can't end after {} measurements: it needs {}. To end it unfinished, seal it", total,
                in_shot_);
  }
  const Round length = length_ == kEndless ? steps_.length_of(total) : length_;
  take(rest, outbox, length, 0);
  if (length_ == kEndless) convert(kEndless, steps_.endless_lookahead(), outbox);
  SG_CHECK(convert(length, 0, outbox));
}

bool CircuitConverter::convert(Round length, uint64_t lookahead, Outbox& outbox) {
  for (bool is_last = false; !is_last;) {
    const Round round = outbox.next().round_in_shot;
    const Step& step = steps_.at(round, length);
    if (tape_.held() < std::max<uint64_t>(step.measurements, lookahead)) return false;
    const std::span<const uint32_t> defects = runner_.run(step, tape_, sweep_bits_, parities_);
    converted_ += step.measurements;
    is_last = round + 1 == length;
    if (is_last) {
      outbox.note({.parities = parities_, .final = all_observables_});
      forget_shot();
    } else if (const auto early = early_finals_.find(round); early != early_finals_.end()) {
      outbox.note({.parities = parities_, .final = early->second});
    }
    const std::span<const uint32_t> items = soft_ ? soft_->take_round(defects, round, length) : defects;
    if (soft_) outbox.note_changes(soft_->changes(round, length));
    outbox.add_round(items, length);
    // The few rounds that tell an endless shot's length go together, so that no state needs to.
    if (length == length_) outbox.cut_if_large();
  }
  return true;
}

void CircuitConverter::forget_shot() {
  converted_ = 0;
  std::ranges::fill(parities_, 0);
}

void CircuitConverter::give_held_rounds(Outbox& outbox) {
  if (taken() != 0 && refusal_.empty()) convert(length_, 0, outbox);
}

void CircuitConverter::forget_from(Round /*end*/) {
  tape_.advance(tape_.held());
  forget_shot();
}

std::function<void()> CircuitConverter::checkpoint() {
  return [this, before = std::tuple(tape_.trimmed(), converted_, sweep_bits_, parities_),
          restore_chances = soft_ ? soft_->checkpoint(tape_.held()) : nullptr]() mutable {
    std::tie(tape_, converted_, sweep_bits_, parities_) = std::move(before);
    if (restore_chances) restore_chances();
  };
}

Bytes CircuitConverter::state() const {
  return pack(State{steps_.fingerprint(), converted_, tape_.recent(), sweep_bits_, parities_,
                    soft_ ? soft_->recent() : std::vector<uint32_t>(),
                    soft_ ? soft_->leaks() : LeakWatch::State()});
}

void CircuitConverter::check_is_own(ByteView state, const Extent& last) const {
  if (!refusal_.empty()) return;
  if (std::get<0>(unpack<std::tuple<uint64_t>>(state)) != steps_.fingerprint() || last.shot_length != length_)
    throw Error("its shot under way has another circuit or length");
}

void CircuitConverter::restore(ByteView bytes, const Extent& last) {
  check_is_own(bytes, last);
  State state = unpack<State>(bytes);
  converted_ = state.converted;
  if (!refusal_.empty()) return;
  tape_ = Tape(steps_.lookback(), state.recent);
  if (soft_) soft_->restore(state.recent_chances, std::move(state.leaks));
  sweep_bits_ = std::move(state.sweep_bits);
  parities_ = std::move(state.parities);
  if (parities_.size() != all_observables_.size() ||
      converted_ != steps_.measurements_before(last.end().round_in_shot, length_))
    throw Error("its last note is malformed");
}

}  // namespace seamgrid::device
