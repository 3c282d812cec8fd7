#include "device/circuit_interpreter.h"

#include "base/pack.h"
#include "decode/round_bounds.h"
#include "decode/syndrome_check.h"
#include "device/edge_choice.h"
#include "model/limits.h"

namespace seamgrid::device {
namespace {

struct Shot {
  Words prediction;
  Words final;
  Words observables;
  bool has_choices = false;  ///< For `check_edges_suffice`.
  SG_FIELDS(prediction, final, observables, has_choices)
};
static_assert(3 * (kMaxObservables / 64 * 9) + 64 + DeviceStream::kMaxState <= kMaxCursorState);

class CircuitInterpreter final : public Interpreter {
 public:
  CircuitInterpreter(const Model& model, std::function<bool(Round)> moves_recs, bool has_choices)
      : model_(model),
        moves_recs_(std::move(moves_recs)),
        words_(model.observables(0).size()),
        shot_{.has_choices = has_choices} {}

  void check(const Reading& reading) const override {
    const auto is_sound = [&](const EdgeChange& change) { return change.bits.size() == words_; };
    if (reading.changes.empty() ? reading.parities.size() != words_ || reading.final.size() != words_
                                : !std::ranges::all_of(reading.changes, is_sound))
      throw Error("a note is malformed");
  }

  bool distrusts(const Extent& rounds) const override { return moves_recs_(rounds.shot_length); }

  void start_shot() override {
    for (Words* words : {&shot_.prediction, &shot_.final, &shot_.observables}) words->assign(words_, 0);
  }

  void follow(std::span<const Reading> readings, Update& update) override {
    const Round first = update.extent.first.round_in_shot;
    const Round length = update.extent.shot_length;
    if (!are_below(update.edges,
                   [&](size_t r) -> uint32_t { return model_.kind(first + r, length).edges.size(); }))
      throw Error("a correction from round {} names an edge that the model lacks", update.extent.first.round);
    flip_observables(model_, length, first, update.edges, shot_.prediction);
    const Reading* last = nullptr;
    for (const Reading& reading : readings) {
      const Round round = reading.round - update.extent.first.round;
      if (round >= update.extent.rounds) throw Error("a note is malformed");
      apply_changes(reading.changes, update.edges[round], shot_.prediction);
      if (reading.changes.empty()) last = &reading;
    }
    if (last != nullptr && !update.failed) {
      shot_.final = last->final;
      for (size_t i = 0; i < words_; i++)
        shot_.observables[i] = (last->parities[i] ^ shot_.prediction[i]) & shot_.final[i];
    }
    std::tie(update.prediction, update.final, update.observables) =
        std::tie(shot_.prediction, shot_.final, shot_.observables);
  }

  Bytes state() const override { return pack(shot_); }
  void restore(ByteView state) override {
    const bool has_choices = shot_.has_choices;
    shot_ = unpack<Shot>(state);
    shot_.has_choices |= has_choices;
    for (const Words* words : {&shot_.prediction, &shot_.final, &shot_.observables}) {
      if (words->size() != words_) throw Error("its cursor is malformed");
    }
  }

 private:
  const Model model_;
  const std::function<bool(Round)> moves_recs_;
  const size_t words_;
  Shot shot_;
};

bool tells_of_choices(ByteView cursor_state) try {
  const auto saved = unpack<SavedState>(cursor_state);
  return saved.format == kFormat && unpack<Shot>(saved.interpreter).has_choices;
} catch (const Error&) {
  return false;  // It isn't a circuit's device's.
}

bool makes_choice(const Blob& bytes) try {
  const auto note = unpack<Note>(bytes.view());
  return note.format == kFormat &&
         std::ranges::any_of(note.readings, [](const Reading& each) { return !each.changes.empty(); });
} catch (const Error&) {
  return false;  // It isn't a device's.
}

[[noreturn]] void refuse_plain_reader() {
  throw Error(
      "the stream's flip probabilities choose which observables some edges flip, and only its device knows "
      "them: open it with `open_device`");
}

}  // namespace

std::unique_ptr<Interpreter> make_circuit_interpreter(const Model& model,
                                                      std::function<bool(Round)> moves_recs,
                                                      bool has_choices) {
  return std::make_unique<CircuitInterpreter>(model, std::move(moves_recs), has_choices);
}

void check_edges_suffice(const Model& model, ByteView cursor_state) {
  if (model.steering() != Steering::kWeights) return;
  // A noiseless result's choice doesn't show in the model.
  const auto has_rivals = [](const RoundKind& kind) { return !kind.rivals.empty(); };
  if (std::ranges::any_of(model.kinds(), has_rivals) || tells_of_choices(cursor_state)) refuse_plain_reader();
}

void check_makes_no_choice(std::span<const Blob> notes) {
  if (std::ranges::any_of(notes, makes_choice)) refuse_plain_reader();
}

}  // namespace seamgrid::device
