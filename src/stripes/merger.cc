#include "stripes/merger.h"

#include "base/error.h"

namespace seamgrid {

StripeMerger::StripeMerger(const Model& model, const Striping& striping, const Position& from)
    : model_(model),
      striping_(striping),
      from_(from.round),
      position_(from),
      stripe_(striping.owner(from.round)),
      parts_(striping.substreams) {}

void StripeMerger::add(const CorrectionBatch& batch) {
  for (StripePart& part : stripe_parts(model_, striping_, awaited(), batch, from_))
    parts_[awaited()].push_back(std::move(part));
}

std::optional<CorrectionBatch> StripeMerger::next() {
  while (!has_ended_ && !parts_[awaited()].empty()) {
    std::deque<StripePart>& parts = parts_[awaited()];
    const Extent extent = parts.front().batch.extent;
    if (parts.front().stripe != stripe_)
      throw Error("substream {} has stripe {}, but not all of stripe {}", awaited(), parts.front().stripe,
                  stripe_);
    if (!parts.front().is_stub && !stub_.empty()) {
      // Both carry what the segment before has left, which both have decoded from the same window.
      if (extent.first.round == striping_.begin(stripe_) &&
          parts.front().batch.carried_in != stub_.front().carried_in)
        throw Error("stripes {} and {} disagree on the edges into round {}", stripe_ - 1, stripe_,
                    extent.first.round);
      stub_.clear();
    }
    StripePart part = std::move(parts.front());
    parts.pop_front();
    if (extent.first.round + extent.rounds == striping_.end(stripe_)) ++stripe_;
    if (part.is_stub) {
      stub_.push_back(std::move(part.batch));
      continue;
    }
    has_ended_ = extent.sealed || (striping_.cuts_shots() && extent.end().round_in_shot == 0);
    return deliver(std::move(part.batch));
  }
  if (!has_ended_ || stub_.empty()) return std::nullopt;
  CorrectionBatch batch = std::move(stub_.front());
  stub_.pop_front();
  return deliver(std::move(batch));
}

CorrectionBatch StripeMerger::deliver(CorrectionBatch batch) {
  if (batch.extent.first != position_)
    throw Error("a stripe goes on at round {}, but round {} is next", batch.extent.first.round,
                position_.round);
  position_ = batch.extent.end();
  return batch;
}

}  // namespace seamgrid
