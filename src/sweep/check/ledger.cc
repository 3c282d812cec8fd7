#include "sweep/check/ledger.h"

#include <algorithm>

namespace seamgrid {
namespace {

Round end_of(const std::shared_ptr<const SentBatch>& batch) {
  return batch->extent.first.round + batch->extent.rounds;
}

/// Adds parts `first` up to `end` of a digest whose first round is in `shot`.
void add_parts(const Digest& digest, size_t first, size_t end, uint64_t shot, size_t words,
               LedgerPage& page) {
  page.shots = shot + digest.parts[end - 1].shot - page.first.shot + 1;
  page.observables.resize(page.shots * words);
  for (size_t i = first; i < end; ++i) {
    const Digest::Part& part = digest.parts[i];
    page.fingerprint ^= part.fingerprint;
    page.defects += part.defects;
    uint64_t* const of_shot = page.observables.data() + (shot + part.shot - page.first.shot) * words;
    for (size_t word = 0; word < words; ++word) of_shot[word] ^= digest.observables[i * words + word];
  }
}

}  // namespace

Digest::Digest(const SimulatedDevice& device, const Extent& extent, const Sample& sample) {
  const Round core = device.model.windowing().core;
  const size_t words = observable_words(device.model);
  const size_t most_parts = 2 + (core != 0 ? extent.rounds / core : 0) +
                            (extent.shot_length != kEndless ? extent.rounds / extent.shot_length : 0);
  parts.reserve(most_parts);
  observables.reserve(most_parts * words);
  Round in_shot = extent.first.round_in_shot;
  for (uint32_t begin = 0, shot = 0; begin < extent.rounds; begin = parts.back().end) {
    Round rounds = extent.rounds - begin;
    if (core != 0) rounds = std::min(rounds, core - in_shot % core);
    if (extent.shot_length != kEndless) rounds = std::min(rounds, extent.shot_length - in_shot);
    const RoundsView defects = RoundsView(sample.defects).slice(begin, rounds);
    parts.push_back({static_cast<uint32_t>(begin + rounds), shot,
                     fingerprint_defects(device, extent.first.round + begin, defects),
                     defects.all_items().size()});
    for (size_t word = 0; word < words; ++word) {
      uint64_t flipped = 0;
      for (Round round = begin; round < begin + rounds; ++round)
        flipped ^= sample.observables[round * words + word];
      observables.push_back(flipped);
    }
    in_shot += rounds;
    if (in_shot == extent.shot_length) in_shot = 0, ++shot;
  }
}

Time LedgerPage::due(Round offset) const {
  const Time made_at = std::ranges::upper_bound(made, offset, {}, &std::pair<Round, Time>::first)->second;
  return clock != nullptr ? std::min(clock->due(first.round + offset), made_at) : made_at;
}

Ledger::Ledger(const StreamPlan& plan, Time run_start, Round kept_rounds)
    : plan_(plan), clock_(plan.clock(run_start)), kept_rounds_(kept_rounds) {}

void Ledger::add(SentBatch batch) {
  const std::lock_guard lock(mutex_);
  const Round held = batches_.empty() ? 0 : batch.extent.first.round - batches_.front()->extent.first.round;
  if (held >= kept_rounds_) batch.digest = {};
  batches_.push_back(std::make_shared<const SentBatch>(std::move(batch)));
}

std::optional<LedgerPage> Ledger::page(Round first, Round count, Round beyond) const {
  LedgerPage page;
  std::vector<std::shared_ptr<const SentBatch>> touched;
  {
    const std::lock_guard lock(mutex_);
    auto batch = std::ranges::upper_bound(batches_, first, {}, end_of);
    if (batch == batches_.end() || (*batch)->extent.first.round > first) return std::nullopt;
    if (count > end_of(batches_.back()) - first) return std::nullopt;
    for (; batch != batches_.end() && (*batch)->extent.first.round < first + count + beyond; ++batch) {
      touched.push_back(*batch);
    }
    page.shot_length = batches_.back()->extent.shot_length;
  }
  page.first = touched[0]->extent.at(first - touched[0]->extent.first.round);
  page.clock = clock_ ? &*clock_ : nullptr;
  page.made.reserve(touched.size());
  for (const auto& batch : touched) {
    const Extent& extent = batch->extent;
    const Round begin = std::max(first, extent.first.round);
    page.made.emplace_back(std::min(end_of(batch) - first, count + beyond), batch->made);
    if (begin < first + count)
      add_to_page(*batch, begin - extent.first.round, std::min(end_of(batch), first + count) - begin, page);
  }
  return page;
}

void Ledger::add_to_page(const SentBatch& batch, uint32_t offset, uint32_t count, LedgerPage& page) const {
  const SimulatedDevice& device = *plan_.device;
  const size_t words = observable_words(device.model);
  const std::vector<Digest::Part>& parts = batch.digest.parts;
  const auto first = std::ranges::upper_bound(parts, offset, {}, &Digest::Part::end);
  const auto last = std::ranges::lower_bound(parts, offset + count, {}, &Digest::Part::end);
  if (last != parts.end() && last->end == offset + count &&
      offset == (first == parts.begin() ? 0 : first[-1].end))
    return add_parts(batch.digest, first - parts.begin(), last - parts.begin() + 1, batch.extent.first.shot,
                     words, page);

  // There was no room for the digest, or a seal has cut one of its parts.
  thread_local NoiseSampler sampler;
  thread_local Sample sample;
  const Extent extent{batch.extent.at(offset), count, batch.extent.shot_length};
  sampler.generate(device, plan_.key, extent, sample);
  const Digest digest(device, extent, sample);
  add_parts(digest, 0, digest.parts.size(), extent.first.shot, words, page);
}

std::optional<Round> Ledger::last_shot_length() const {
  const std::lock_guard lock(mutex_);
  return batches_.empty() ? std::nullopt : std::optional(batches_.back()->extent.shot_length);
}

void Ledger::forget_from(Round round) {
  const std::lock_guard lock(mutex_);
  while (!batches_.empty() && batches_.back()->extent.first.round >= round) batches_.pop_back();
  if (batches_.empty() || end_of(batches_.back()) <= round) return;
  SentBatch saved = *batches_.back();
  saved.extent.rounds = round - saved.extent.first.round;
  batches_.back() = std::make_shared<const SentBatch>(std::move(saved));
}

void Ledger::forget_before(Round round) {
  const std::lock_guard lock(mutex_);
  while (!batches_.empty() && end_of(batches_.front()) <= round) batches_.pop_front();
}

}  // namespace seamgrid
