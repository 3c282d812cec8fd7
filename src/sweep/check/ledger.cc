#include "sweep/check/ledger.h"

#include <algorithm>

namespace seamgrid {
namespace {

Round end_of(const std::shared_ptr<const SentBatch>& batch) {
  return batch->extent.first.round + batch->extent.rounds;
}

void append(const Digest& from, size_t first, size_t count, size_t words, Digest& to) {
  const auto syndromes = std::span(from.syndromes).subspan(first, count);
  const auto observables = std::span(from.observables).subspan(first * words, count * words);
  to.syndromes.insert(to.syndromes.end(), syndromes.begin(), syndromes.end());
  to.observables.insert(to.observables.end(), observables.begin(), observables.end());
}

}  // namespace

Digest::Digest(const Sample& sample) : syndromes(sample.defects.rounds()), observables(sample.observables) {
  for (size_t round = 0; round < syndromes.size(); ++round) {
    uint64_t sum = 0;
    for (const DetectorIndex defect : sample.defects[round]) sum ^= fingerprint(defect);
    syndromes[round] = {sum, sample.defects[round].size()};
  }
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
  page.due.reserve(count + beyond);
  const size_t words = observable_words(plan_.device->model);
  for (const auto& batch : touched) {
    const Extent& extent = batch->extent;
    const Round begin = std::max(first, extent.first.round);
    for (Round round = begin; round < std::min(end_of(batch), first + count + beyond); ++round) {
      page.due.push_back(clock_ ? std::min(clock_->due(round), batch->made) : batch->made);
    }
    if (begin >= first + count) continue;
    const uint32_t rounds = std::min(end_of(batch), first + count) - begin;
    const Round offset = begin - extent.first.round;
    if (batch->digest.syndromes.empty()) {
      thread_local Generator generator;
      thread_local Sample sample;
      generator.generate(*plan_.device, plan_.key, {extent.at(offset), rounds, extent.shot_length}, sample);
      append(Digest(sample), 0, rounds, words, page.digest);
    } else {
      append(batch->digest, offset, rounds, words, page.digest);
    }
  }
  return page;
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
