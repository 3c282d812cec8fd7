#include "client/recutting_producer.h"

#include <algorithm>
#include <map>
#include <mutex>
#include <numeric>
#include <ranges>

#include "rounds/codec.h"

namespace seamgrid {
namespace {

uint64_t start_of(const Model& model, Round round) {
  return model.first_detector(round, model.source_length());
}

/// The round of `to` that starts with this round of `from`.
Round same_round(const Model& from, Round round, const Model& to) {
  const auto rounds = std::views::iota(Round{0}, to.source_length());
  const uint64_t start = start_of(from, round);
  const Round found =
      *std::ranges::partition_point(rounds, [&](Round each) { return start_of(to, each) < start; });
  if (found == to.source_length() || start_of(to, found) != start) {
    throw Error(
        "an earlier release cut this stream's shots into other rounds, and none starts with detector {}. "
        "Send whole "
        "shots, or open the stream with its consumer's model and send that model's rounds",
        start);
  }
  return found;
}

/// By the stream's count of rounds at the end of each batch that may be unacknowledged: the caller's count.
class Counts {
 public:
  void add(Round stored, Round given) {
    const std::lock_guard lock(mutex_);
    given_[stored] = given;
  }
  void keep(Round first, Round last) {
    const std::lock_guard lock(mutex_);
    given_.erase(given_.upper_bound(last), given_.end());
    given_.erase(given_.begin(), std::prev(given_.upper_bound(first)));
  }
  /// A count that is no longer kept gives the least that is, which is acknowledged too.
  Round given(Round stored) const {
    const std::lock_guard lock(mutex_);
    const auto after = given_.upper_bound(stored);
    return after == given_.begin() ? after->second : std::prev(after)->second;
  }

 private:
  mutable std::mutex mutex_;
  std::map<Round, Round> given_;
};

class RecuttingProducer final : public Producer {
 public:
  RecuttingProducer(std::unique_ptr<Producer> producer, Model stored, Model given,
                    std::shared_ptr<Counts> counts)
      : producer_(std::move(producer)),
        stored_(std::move(stored)),
        given_(std::move(given)),
        counts_(std::move(counts)) {
    const Position at = producer_->next();
    counts_->add(at.round, at.shot * given_.source_length() + same_round(stored_, at.round_in_shot, given_));
  }

  Position next() const override { return as_given(producer_->next()); }

  std::optional<Refusal> offer(const RoundBatch& batch) override {
    const std::lock_guard lock(offering_);
    const Position at = producer_->next();
    const Position first = as_given(at);
    check_follows(given_, Extent{.first = first, .shot_length = given_.source_length()}, batch.extent);
    const RoundBatch recut = cut_as_stored(batch, at);
    counts_->keep(producer_->acknowledged(), at.round);
    counts_->add(recut.extent.end().round, batch.extent.end().round);
    std::optional<Refusal> refusal = producer_->offer(recut);
    if (refusal) refusal->first_round = counts_->given(refusal->first_round);
    return refusal;
  }

  Round acknowledged() const override { return counts_->given(producer_->acknowledged()); }
  /// In proportion, since it isn't known which they were.
  Round refused() const override {
    return producer_->refused() * given_.source_length() / stored_.source_length();
  }
  bool flush(Duration timeout) override { return producer_->flush(timeout); }
  void abandon() override { producer_->abandon(); }
  std::optional<Position> seal(Duration timeout) override { return as_given(producer_->seal(timeout)); }
  std::optional<Position> close(Duration timeout) override { return as_given(producer_->close(timeout)); }

 private:
  Position as_given(const Position& at) const {
    return {counts_->given(at.round), at.shot, same_round(stored_, at.round_in_shot, given_)};
  }
  std::optional<Position> as_given(const std::optional<Position>& at) const {
    return at ? std::optional(as_given(*at)) : std::nullopt;
  }

  RoundBatch cut_as_stored(const RoundBatch& batch, const Position& first) const {
    const Extent& extent = batch.extent;
    const Round length = stored_.source_length();
    if (extent.shot_length != given_.source_length()) {
      throw Error(
          "this stream counts {} rounds where the model has {}, so its shots can have no other length",
          length, given_.source_length());
    }
    const Position end = extent.at(extent.rounds);
    const Round rounds = (end.shot - first.shot) * length + same_round(given_, end.round_in_shot, stored_) -
                         first.round_in_shot;
    if (rounds > kMaxBatchRounds)
      throw Error("a batch has {} of the stream's rounds, but may have {}", rounds, kMaxBatchRounds);

    // Detectors are counted from the start of the batch's first shot.
    const auto start = [](const Model& model, Round round) {
      const Round in_shot = model.source_length();
      return round / in_shot * start_of(model, in_shot) + start_of(model, round % in_shot);
    };
    RoundLists given;
    decode_rounds(batch.defects.view(), 0, extent.rounds, given);
    RoundLists stored;
    for (size_t offset = 0; offset < given.rounds(); offset++) {
      const Round round = extent.first.round_in_shot + offset;
      for (const DetectorIndex index : given[offset]) {
        const uint64_t detector = start(given_, round) + index;
        if (detector >= start(given_, round + 1))
          throw Error("round {} has no detector {}", extent.first.round + offset, index);
        while (start(stored_, first.round_in_shot + stored.rounds() + 1) <= detector) stored.end_round();
        stored.items.push_back(detector - start(stored_, first.round_in_shot + stored.rounds()));
      }
    }
    while (stored.rounds() < rounds) stored.end_round();
    Bytes code;
    encode_rounds(stored, code);
    return {{first, static_cast<uint32_t>(rounds), length, extent.sealed, extent.resumable},
            Blob(std::move(code))};
  }

  const std::unique_ptr<Producer> producer_;
  const Model stored_;
  const Model given_;
  const std::shared_ptr<Counts> counts_;
  std::mutex offering_;
};

}  // namespace

bool has_same_rounds(const Model& one, const Model& other) {
  const Round length = one.source_length();
  if (other.source_length() != length) return false;
  // Between these, both only repeat.
  const Round first_rounds = std::max(one.folding().head, other.folding().head) +
                             std::lcm<Round>(one.folding().period, other.folding().period);
  const Round last_rounds = std::max(one.folding().tail, other.folding().tail);
  for (Round round = 0; round <= length; round++) {
    if (round > first_rounds) round = std::max(round, length - last_rounds);
    if (start_of(one, round) != start_of(other, round)) return false;
  }
  return true;
}

std::unique_ptr<Producer> recut_producer(std::unique_ptr<Producer> producer, const Model& stored,
                                         const Model& given,
                                         const std::function<void(std::function<void(Round)>)>& watch,
                                         const std::function<void(Round)>& on_acknowledged) {
  const auto counts = std::make_shared<Counts>();
  auto recutting = std::make_unique<RecuttingProducer>(std::move(producer), stored, given, counts);
  if (on_acknowledged)
    watch([counts, on_acknowledged](Round rounds) { on_acknowledged(counts->given(rounds)); });
  return recutting;
}

}  // namespace seamgrid
