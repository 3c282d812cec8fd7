#include "pool/unit/box_run.h"

#include "decode/segment_steps.h"
#include "decode/slice_kernel.h"
#include "grid/message.h"

namespace seamgrid::pool {

BoxRun::BoxRun(Order order, Send send) : order_(std::move(order)), send_(std::move(send)) {}

void BoxRun::send(BoxIndex to, ByteView message) {
  send_({order_.attempt, static_cast<uint16_t>(box_job().box), static_cast<uint16_t>(to)}, message);
}

void BoxRun::receive(const BoxHeader& header, ByteView body) {
  ready_ = true;
  if (header.kind == BoxHeader::Kind::kEdges) {
    MessageReader(body).append_rest(edges_);
    missing_--;
  } else if (!part_) {
    early_.emplace_back(header.from, Bytes(body.begin(), body.end()));
  } else if (!part_->finished()) {
    part_->receive(header.from, body);
  }
}

std::optional<Answer> BoxRun::advance(MappedModels& cache, Corrector& corrector) {
  Answer answer{.attempt = order_.attempt};
  if (!part_ && !start(cache)) return answer;
  ready_ = !part_->finished() && part_->advance(corrector.kernel(), *this);
  if (!part_->finished()) return std::nullopt;
  ready_ = false;
  if (part_->failed()) return answer;
  if (!finishers_) share_edges();
  if (missing_ != 0) return std::nullopt;
  answer.outcome = finish(corrector);
  answer.counts = part_->counts();
  return answer;
}

bool BoxRun::start(MappedModels& cache) {
  const BoxJob& box = box_job();
  model_ = cache.model(order_.model);
  segment_ = box.job.segment(model_->model().windowing(), 0);
  const Slab& window = segment_.window;
  if (!may_be_split(*model_, window)) return false;
  if (box.protocol != GridProtocol::kChain) layout_ = cache.layout(order_.model, box.shape, box.cuts);
  input_rounds_ = input_rounds(box.shape, box.protocol, box.box, window);
  const Slab input{window.shot_length, window.begin + input_rounds_.begin, window.begin + input_rounds_.end};
  const Round shot_start = box.job.shot_start(0);
  if (!decode_pieces(box.job.input, shot_start + input.begin, shot_start + input.end, defects_) ||
      !fits_model(model_->model(), input, defects_)) {
    return false;
  }
  RoundLists assumed;
  part_ = start_part({model_.get(), box.shape, layout_.get(), window, order_.rule, box.protocol, box.effort},
                     box.box, assume_likely_edges(model_->model(), input, defects_, assumed));
  for (const auto& [from, message] : std::exchange(early_, {})) part_->receive(from, message);
  return true;
}

void BoxRun::share_edges() {
  const BoxJob& box = box_job();
  const Finishers& finishers = finishers_.emplace(box.shape, segment_);
  const std::span<const SlabEdge> own = part_->edges();
  std::vector<SlabEdge> wanted(own.size());
  for (BoxIndex other = 0; other < box.shape.units(); other++) {
    if (other != box.box && finishers.feeds(other, box.box)) missing_++;
    if (!finishers.feeds(box.box, other)) continue;
    const RoundRange needs = finishers.needs(other);
    size_t count = 0;
    for (const SlabEdge& edge : own) {
      wanted[count] = edge;
      count += needs.contains(edge.round) ? 1 : 0;
    }
    if (other == box.box) {
      edges_.insert(edges_.end(), wanted.data(), wanted.data() + count);
    } else {
      send_({order_.attempt, static_cast<uint16_t>(box.box), static_cast<uint16_t>(other),
             BoxHeader::Kind::kEdges},
            {reinterpret_cast<const uint8_t*>(wanted.data()), count * sizeof(SlabEdge)});
    }
  }
}

std::optional<Outcome> BoxRun::finish(Corrector& corrector) {
  const RoundRange rounds = finishers_->rounds(box_job().box);
  if (rounds.size() == 0) return Outcome{};
  return corrector.finish(*model_, box_job().job, segment_.window.begin + rounds.begin,
                          RoundsView(defects_).slice(rounds.begin - input_rounds_.begin, rounds.size()),
                          edges_);
}

}  // namespace seamgrid::pool
