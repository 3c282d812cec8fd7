#include "pool/unit/box_run.h"

#include "base/error.h"
#include "decode/segment_steps.h"

namespace seamgrid::pool {

BoxRun::BoxRun(Order order, Send send) : order_(std::move(order)), send_(std::move(send)) {}

void BoxRun::send(BoxIndex to, ByteView message) {
  send_({order_.attempt, static_cast<uint16_t>(box_parcel().box), static_cast<uint16_t>(to)}, message);
}

void BoxRun::receive(const BoxHeader& header, ByteView body) {
  // This unit may have given up another box of the same attempt.
  if (header.attempt != order_.attempt || header.to != box_parcel().box) return;
  ready_ = true;
  if (!part_) {
    early_.emplace_back(header.from, Bytes(body.begin(), body.end()));
  } else if (!part_->finished() && !is_past_limits_) {
    try {
      part_->receive(header.from, body);
    } catch (const Error&) {
      is_past_limits_ = true;
    }
  }
}

std::optional<Answer> BoxRun::advance(MappedModels& cache, Corrector& corrector) {
  const std::optional<Time> started = part_ ? std::nullopt : std::optional(Clock::now());
  if (started && !start(cache, corrector)) return Answer{.attempt = order_.attempt};
  try {
    if (!is_past_limits_) ready_ = part_->advance(*this);
  } catch (const Error&) {
    is_past_limits_ = true;
  }
  if (is_past_limits_) return Answer{.attempt = order_.attempt};
  if (started) round_time_ = (Clock::now() - *started) / std::max(input_rounds_.size(), 1U);
  if (ready_ || !part_->finished()) return std::nullopt;
  if (part_->failed())
    return Answer{.attempt = order_.attempt,
                  .mishap = part_->refutes_transcript() ? Mishap::kRefuted : Mishap::kGaveUp};
  Answer answer{.attempt = order_.attempt, .counts = part_->counts()};
  answer.outcome = finish(corrector);
  if (answer.outcome && box_parcel().leg.has_scout())
    answer.outcome->transcript = Blob(part_->take_transcript());
  answer.round_ns = std::chrono::nanoseconds(round_time_).count();
  return answer;
}

bool BoxRun::start(MappedModels& cache, Corrector& corrector) {
  const BoxParcel& box = box_parcel();
  model_ = cache.model(order_.model);
  segment_ = box.parcel.segment(model_->model().windowing(), 0);
  const Slab& window = segment_.window;
  if (!fits_grid(*model_, window)) return false;
  if (box.protocol != GridProtocol::kChain) layout_ = cache.layout(order_.model, box.shape, box.cuts);
  const GridWindow grid{{box.shape, box.protocol, window, order_.rule, box.speeds, box.leg},
                        model_.get(),
                        layout_.get(),
                        box.effort};
  input_rounds_ = input_rounds(model_->model(), grid, box.box);
  const Slab input{window.shot_length, window.begin + input_rounds_.begin, window.begin + input_rounds_.end};
  const Round shot_start = box.parcel.shot_start(0);
  if (!decode_pieces(box.parcel.input, shot_start + input.begin, shot_start + input.end, defects_) ||
      !fits_model(model_->model(), input, defects_)) {
    return false;
  }
  RoundLists assumed;
  part_ = start_part(grid, box.box, assume_likely_edges(model_->model(), input, defects_, assumed),
                     corrector.kernel().state());
  for (const auto& [from, message] : std::exchange(early_, {})) part_->receive(from, message);
  return true;
}

std::optional<Outcome> BoxRun::finish(Corrector& corrector) {
  const Round start = segment_.window.begin;
  const Round begin = std::max(start + part_->result_rounds().begin, segment_.begin);
  const Round end = std::min(start + part_->result_rounds().end, segment_.end);
  if (begin >= end) return Outcome{};
  std::optional<Outcome> outcome =
      corrector.finish(*model_, box_parcel().parcel, begin,
                       RoundsView(defects_).slice(begin - start - input_rounds_.begin, end - begin), *part_);
  if (outcome && part_->cuts_edges())
    outcome->batches.front().multi_unit_defects = outcome->batches.front().defects;
  return outcome;
}

}  // namespace seamgrid::pool
