#include "sweep/ranges/range_decoder.h"

#include <algorithm>

#include "base/error.h"
#include "decode/reference.h"
#include "decode/schedule.h"
#include "sweep/check/fingerprint.h"

namespace seamgrid {

double work_of_shot(const Model& model, Round shot_length) {
  return static_cast<double>(shot_length) * (1 + expected_defects(model.kind(shot_length / 2, shot_length)));
}

RangeDecoder::RangeDecoder(const ShotSource& source, const KernelModel& tables)
    : source_(source),
      decoder_(tables, source.rule),
      words_(observable_words(source.device->model)),
      together_(decoder_.shots_together(source.shot_length)),
      predicted_(together_ * words_) {
  if (source.gap_graph)
    gap_decoder_.emplace(
        source.gap_graph->of(tables.model(), source.rule, source.shot_length, source.gap_room));
  for (const Rule rival : source.rivals) rivals_.emplace_back(tables, rival);
  const auto first_of = [&](Round round) { return tables.model().first_detector(round, source.shot_length); };
  for (Round round = 0; const uint64_t detector : source.postselection.detectors) {
    while (round < source.shot_length && first_of(round + 1) <= detector) ++round;
    if (round == source.shot_length || detector < first_of(round))
      throw Error("its postselection is malformed");
    is_postselected_.resize(round + 1);
    is_postselected_[round].resize(first_of(round + 1) - first_of(round));
    is_postselected_[round][detector - first_of(round)] = 1;
  }
}

bool RangeDecoder::fires_postselected(RoundsView defects) const {
  for (size_t round = 0; round < is_postselected_.size(); ++round) {
    const Bytes& flags = is_postselected_[round];
    if (!flags.empty() && std::ranges::any_of(defects[round], [&](DetectorIndex i) { return flags[i] != 0; }))
      return true;
  }
  return false;
}

bool RangeDecoder::has_postselected(std::span<const uint64_t> mistakes) const {
  return std::ranges::any_of(source_.postselection.observables, [&](uint64_t i) {
    return i / 64 < words_ && (mistakes[i / 64] >> i % 64 & 1) != 0;
  });
}

void RangeDecoder::draw(ShotRange range) {
  const Round length = source_.shot_length;
  const Extent extent{source_.start_of(range.first), static_cast<uint32_t>(range.shots * length), length};
  sampler_.generate(*source_.device, source_.key, extent, sample_);
}

bool RangeDecoder::find_mistakes(uint64_t shot_in_sample, std::span<uint64_t> predicted) const {
  const Round length = source_.shot_length;
  const uint64_t* const flipped = sample_.observables.data() + shot_in_sample * length * words_;
  uint64_t any = 0;
  for (size_t word = 0; word < words_; ++word) {
    uint64_t sum = predicted[word];
    for (Round round = 0; round < length; ++round) sum ^= flipped[round * words_ + word];
    any |= predicted[word] = sum;
  }
  return any != 0;
}

RangeOutcome RangeDecoder::decode(ShotRange range) {
  const Round length = source_.shot_length;
  RangeOutcome outcome{range};
  for (uint64_t first = range.first, end = first + range.shots; first < end; first += together_) {
    const uint64_t shots = std::min<uint64_t>(together_, end - first);
    draw({first, shots});
    outcome.defects += sample_.defects.items.size();
    const std::span all = std::span(predicted_).first(shots * words_);
    const size_t gap_count = gap_decoder_ ? source_.device->model.observable_count() : 0;
    gaps_.resize(shots * gap_count);
    const bool all_predicted = gap_decoder_
                                   ? gap_decoder_->predict(sample_.defects, all, gaps_)
                                   : shots > 1 && decoder_.predict_together(length, sample_.defects, all);
    for (uint64_t shot = 0; shot < shots; ++shot) {
      const std::span predicted = all.subspan(shot * words_, words_);
      const RoundsView defects = RoundsView(sample_.defects).slice(shot * length, length);
      const bool is_explained = all_predicted || decoder_.predict(length, defects, predicted);
      if (gap_decoder_) {
        const std::span gaps = std::span(gaps_).subspan(shot * gap_count, gap_count);
        if (!all_predicted) gap_decoder_->find(defects, predicted, gaps);
        outcome.least_gaps.push_back(std::ranges::min(gaps));
      }
      const bool is_dropped = fires_postselected(defects);
      const bool is_wrong = find_mistakes(shot, predicted);
      if (is_dropped || !is_explained || (is_wrong && has_postselected(predicted))) {
        outcome.discarded.push_back(first + shot);
        outcome.unexplained += !is_dropped && !is_explained;
      } else if (is_wrong) {
        outcome.failed.push_back(first + shot);
        outcome.mistakes.insert(outcome.mistakes.end(), predicted.begin(), predicted.end());
      }
    }
    decode_by_rivals({first, shots}, outcome);
  }
  return outcome;
}

void RangeDecoder::decode_by_rivals(ShotRange drawn, RangeOutcome& outcome) {
  const Round length = source_.shot_length;
  const std::span all = std::span(predicted_).first(drawn.shots * words_);
  outcome.rivals_failed.resize(rivals_.size());
  outcome.rivals_mistakes.resize(rivals_.size());
  for (size_t i = 0; i < rivals_.size(); ++i) {
    const bool all_predicted = drawn.shots > 1 && rivals_[i].predict_together(length, sample_.defects, all);
    for (uint64_t shot = 0; shot < drawn.shots; ++shot) {
      const std::span predicted = all.subspan(shot * words_, words_);
      const RoundsView defects = RoundsView(sample_.defects).slice(shot * length, length);
      const bool is_explained = all_predicted || rivals_[i].predict(length, defects, predicted);
      if ((is_explained && !find_mistakes(shot, predicted)) ||
          std::ranges::binary_search(outcome.discarded, drawn.first + shot))
        continue;
      outcome.rivals_failed[i].push_back(drawn.first + shot);
      std::ranges::copy(predicted, std::back_inserter(outcome.rivals_mistakes[i]));
      outcome.unexplained += !is_explained;
    }
  }
}

Comparison RangeDecoder::compare_with_reference(const RangeOutcome& outcome, uint64_t random,
                                                const std::function<bool()>& gives_up) {
  const SimulatedDevice& device = *source_.device;
  const Model& model = device.model;
  const Round length = source_.shot_length;
  const Scaled picked(random, outcome.range.shots);
  const uint64_t shot = outcome.range.first + picked.choice;
  if (std::ranges::binary_search(outcome.discarded, shot)) return {};
  const Round round = Scaled(picked.fraction, length).choice;
  Segment segment;
  while (segment.end <= round) segment = segment_at(model.windowing(), length, segment.end);
  const Round rounds = segment.end - segment.begin;

  draw({shot, 1});
  RoundLists edges;
  if (!decoder_.decode(length, sample_.defects, edges)) return {rounds, false};
  const std::span<const uint64_t> constant = model.observables(model.constant_observables());
  std::vector<uint64_t> predicted(constant.begin(), constant.end());
  const bool cancels = fingerprint_edges(device, {}, length, edges, predicted) ==
                       fingerprint_defects(device, 0, sample_.defects);
  const bool same_verdict = find_mistakes(0, predicted) == std::ranges::binary_search(outcome.failed, shot);

  RoundLists of_segment;
  of_segment.add_rounds(RoundsView(edges).slice(segment.begin, rounds));
  if (!cancels || !same_verdict) return {rounds, false};
  struct GivenUp {};
  const auto check_in = [&] {
    if (gives_up()) throw GivenUp();
  };
  try {
    return {rounds, reference_segment(model, source_.rule, length, segment.begin, 0, sample_.defects,
                                      check_in) == of_segment};
  } catch (const GivenUp&) {
    return {};
  }
}

}  // namespace seamgrid
