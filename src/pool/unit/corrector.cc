#include "pool/unit/corrector.h"

#include "base/error.h"
#include "base/log.h"
#include "rounds/codec.h"

namespace seamgrid::pool {

void Corrector::start(const Parcel& parcel) {
  corrections_.rounds.clear();
  corrections_.open.reset();
  corrections_.carried = parcel.carried_in;
}

Outcome Corrector::run(const KernelModel& model, Rule rule, const Parcel& parcel) {
  kernel().clock().turn_to(Step::kUnpack);
  // If some of the code is malformed, each window is read apart, so that only those with the damage fail.
  const Round input_begin = parcel.input.front().first;
  const bool is_whole = decode_pieces(parcel.input, input_begin, parcel.input_end, input_);
  kernel().clock().turn_to(Step::kOther);
  Outcome outcome;
  start(parcel);
  carried_in_ = parcel.carried_in.value_or(std::vector<EdgeIndex>());
  segments_.clear();
  for (Round offset = 0; offset < parcel.extent.rounds;) {
    const Segment segment = parcel.segment(model.model().windowing(), offset);
    const Round first = parcel.shot_start(offset) + segment.window.begin;
    const size_t rounds = segment.window.rounds();
    if (is_whole) {
      segments_.push_back({segment, RoundsView(input_).slice(first - input_begin, rounds)});
    } else if (decode_pieces(parcel.input, first, first + rounds, input_)) {
      segments_.assign(1, {segment, input_});
      add_segments(model, rule, parcel, offset, outcome);
    } else {
      record(parcel, offset, segment, std::nullopt, outcome);
    }
    offset += segment.end - segment.begin;
  }
  if (is_whole) add_segments(model, rule, parcel, 0, outcome);

  outcome.batches.back().extent.sealed = parcel.extent.sealed;
  outcome.batches.back().edges = take_code();
  for (CorrectionBatch& batch : outcome.batches) {
    if (batch.failed) batch.edges = failed_batch(batch.extent, batch.depends_until).edges;
  }
  outcome.open = std::exchange(corrections_.open, std::nullopt);
  outcome.carried_out = std::move(*corrections_.carried);
  return outcome;
}

void Corrector::add_segments(const KernelModel& model, Rule rule, const Parcel& parcel, Round offset,
                             Outcome& outcome) {
  for (std::span<const SegmentInput> left = segments_; !left.empty();) {
    const auto done = [&](size_t /*segment*/, bool is_corrected) {
      const SegmentInput& input = left.front();
      const size_t defects = input.own_defects().all_items().size();
      record(parcel, offset, input.segment, is_corrected ? std::optional(defects) : std::nullopt, outcome);
      offset += input.segment.end - input.segment.begin;
      left = left.subspan(1);
    };
    try {
      steps_.decode(model, rule, left, corrections_, std::ref(done));
    } catch (const Error& error) {
      // The window is past the kernel's limits, and would be on every unit.
      log_warning("a window fails: {}", error.what());
      done(0, false);
      outcome.batches.back().is_too_large = true;
    }
  }
}

void Corrector::record(const Parcel& parcel, Round offset, const Segment& segment,
                       std::optional<size_t> defects, Outcome& outcome) {
  std::vector<CorrectionBatch>& batches = outcome.batches;
  if (!defects) corrections_.carried.emplace();
  if (batches.empty() || batches.back().failed != !defects) {
    if (!batches.empty() && !defects) batches.back().edges = take_code();
    batches.push_back(
        {.extent = {.first = parcel.extent.at(offset), .shot_length = parcel.extent.shot_length},
         .failed = !defects});
    if (segment.has_junction()) batches.back().carried_in = carried_in_;
  }
  batches.back().extent.rounds += segment.end - segment.begin;
  batches.back().depends_until = parcel.shot_start(offset) + segment.window.end;
  batches.back().defects += defects.value_or(0);
  carried_in_ = *corrections_.carried;
}

Outcome Corrector::run(const KernelModel& model, const Junction& junction) {
  corrections_.rounds.clear();
  std::optional<KernelModel> routed;
  if (model.model().steering() == Steering::kWeightsAndSlot)
    routed = model.along(junction.segment.begin, {&junction.slot, 1});
  const bool closed = steps_.close(routed ? *routed : model, junction, corrections_.rounds);
  return {.batches = {{.failed = !closed, .edges = take_code()}}};
}

std::optional<Outcome> Corrector::finish(const KernelModel& model, const Parcel& parcel, Round first,
                                         RoundsView defects, WindowEdges& edges) {
  const Segment segment = parcel.segment(model.model().windowing(), 0);
  start(parcel);
  if (!steps_.finish(model, segment, first, defects, edges, corrections_)) return std::nullopt;
  Outcome outcome{.open = std::exchange(corrections_.open, std::nullopt),
                  .carried_out = std::move(*corrections_.carried)};
  outcome.batches.push_back({.extent = {.first = parcel.extent.at(first - segment.begin),
                                        .rounds = static_cast<uint32_t>(defects.rounds())},
                             .edges = take_code(),
                             .defects = defects.all_items().size()});
  return outcome;
}

Blob Corrector::take_code() {
  kernel().clock().turn_to(Step::kPack);
  Bytes code;
  encode_rounds(corrections_.rounds, code);
  corrections_.rounds.clear();
  kernel().clock().turn_to(Step::kOther);
  return Blob(std::move(code));
}

}  // namespace seamgrid::pool
