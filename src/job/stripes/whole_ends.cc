#include "job/stripes/whole_ends.h"

#include <deque>

#include "stripes/parts.h"

namespace seamgrid {
namespace {

class WholeProducer final : public Producer {
 public:
  WholeProducer(std::unique_ptr<Producer> local, const Striping& striping, uint32_t substream, Round tail)
      : local_(std::move(local)), striping_(striping), substream_(substream), tail_(tail) {}

  Position next() const override { return striping_.position(whole(local_->next().round)); }
  std::optional<Refusal> offer(const RoundBatch& batch) override {
    const Extent& extent = batch.extent;
    if (extent.rounds == 0) return std::nullopt;  // Its last stripe is sealed already.
    const uint64_t stripe = striping_.stripe_after(substream_, extent.first.round);
    const RoundBatch piece{striping_.local(stripe, extent), batch.defects};
    if (striping_.cuts_shots() && stripe != 0 && local_->next().round_in_shot == 0) {
      // The pad declares the length only if every later batch will, whichever generator cuts it.
      const bool declares = extent.first.round + tail_ > extent.shot_length;
      if (auto refusal = local_->offer(striping_.pad(stripe, declares ? extent.shot_length : kEndless)))
        return refusal;
    }
    return local_->offer(piece);
  }
  Round acknowledged() const override { return whole(local_->acknowledged()); }
  Round refused() const override { return local_->refused(); }
  bool flush(Duration timeout) override { return local_->flush(timeout); }
  void abandon() override { throw Error("a job's substream can't end before its plan does"); }
  std::optional<Position> seal(Duration) override { return abandon(), std::nullopt; }
  std::optional<Position> close(Duration) override { return abandon(), std::nullopt; }

 private:
  Round whole(Round local_rounds) const { return whole_end(striping_, substream_, local_rounds); }

  const std::unique_ptr<Producer> local_;
  const Striping striping_;
  const uint32_t substream_;
  const Round tail_;
};

/// One thread at a time may use it, as a `Reader` does.
class WholeConsumer final : public Consumer {
 public:
  WholeConsumer(std::unique_ptr<Consumer> local, const StripeLayout& layout, uint32_t substream,
                std::function<Round()> needed_from)
      : local_(std::move(local)),
        layout_(layout),
        substream_(substream),
        needed_from_(std::move(needed_from)) {}

  /// Returns where the local consumer is to start. The log ends at `local_end`.
  Position read_from(Round round, const Position& local_end) {
    from_ = round;
    return read_until_ = std::clamp(local_start(round), confirmed_, local_end);
  }

  const Model& model() const override { return local_->model(); }
  Cursor saved() const override {
    Cursor cursor = local_->saved();
    const Round round = layout_.striping.whole_round(substream_, cursor.position.round);
    cursor.position = layout_.striping.position(layout_.next_round_of(substream_, round));
    return cursor;
  }
  std::optional<CorrectionBatch> read(Duration timeout) override {
    while (segments_.empty()) {
      const std::optional<CorrectionBatch> batch = local_->read(timeout);
      if (!batch) return std::nullopt;
      read_until_ = batch->extent.end();
      for (StripePart& part :
           stripe_parts(model(), layout_.striping, substream_, *batch, from_, PartSize::kOneSegment)) {
        part.batch.extent.sealed &= !layout_.striping.cuts_shots();  // That seal is only the stripe's.
        if (!part.is_stub) segments_.push_back(std::move(part.batch));
      }
    }
    CorrectionBatch segment = std::move(segments_.front());
    segments_.pop_front();
    return segment;
  }
  bool finished() const override { return false; }
  void confirm(Cursor cursor) override {
    const Position wanted = local_start(std::min(cursor.position.round, needed_from_()));
    cursor.position = confirmed_ = std::clamp(wanted, confirmed_, read_until_);
    local_->confirm(std::move(cursor));
  }
  bool flush(Duration timeout) override { return local_->flush(timeout); }

 private:
  /// The last local position from which the substream's corrections from that round on can be read.
  Position local_start(Round round) const {
    round = layout_.next_round_of(substream_, round);
    if (round == layout_.end) return {UINT64_MAX};
    const Striping& striping = layout_.striping;
    const uint64_t stripe = layout_.corrector(round);
    return striping.local(stripe, round == striping.begin(stripe) ? striping.shift(stripe) : round);
  }

  const std::unique_ptr<Consumer> local_;
  const StripeLayout layout_;
  const uint32_t substream_;
  const std::function<Round()> needed_from_;
  Round from_ = 0;
  std::deque<CorrectionBatch> segments_;
  // Local. Invariant: the first is at most the second.
  Position confirmed_ = local_->saved().position;
  Position read_until_ = confirmed_;
};

Extent whole_extent(const Striping& striping, uint32_t substream, Extent extent) {
  const uint64_t stripe = striping.stripe_at(substream, extent.first.round);
  extent.first = striping.position(striping.whole_round(substream, extent.first.round));
  if (striping.cuts_shots() && extent.shot_length != kEndless) extent.shot_length += striping.shift(stripe);
  extent.sealed &= extent.first.round + extent.rounds != striping.end(stripe);
  return extent;
}

}  // namespace

Round whole_end(const Striping& striping, uint32_t substream, Round local_rounds) {
  return local_rounds == 0 ? 0 : striping.whole_round(substream, local_rounds - 1) + 1;
}

Client::Ends whole_ends(Client::Ends local, const StripeLayout& layout, uint32_t substream,
                        std::function<Round()> needed_from) {
  const Round tail = std::max(local.consumer->model().folding().tail, 1U);
  auto consumer =
      std::make_unique<WholeConsumer>(std::move(local.consumer), layout, substream, std::move(needed_from));
  Client::Ends whole;
  whole.read_from = [&consumer = *consumer, read_from = std::move(local.read_from),
                     end = local.last ? local.last->end() : Position()](const Position& position) {
    read_from(consumer.read_from(position.round, end));
  };
  whole.consumer = std::move(consumer);
  whole.producer =
      std::make_unique<WholeProducer>(std::move(local.producer), layout.striping, substream, tail);
  if (local.last) whole.last = whole_extent(layout.striping, substream, *local.last);
  return whole;
}

}  // namespace seamgrid
