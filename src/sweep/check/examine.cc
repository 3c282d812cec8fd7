#include "sweep/check/examine.h"

#include <algorithm>

#include "base/error.h"
#include "rounds/codec.h"

namespace seamgrid {
namespace {

/// The oldest round counts by itself. The others are cut into even runs, and a round from a random place in
/// each stands for it. That biases no quantile. A stream's first rounds are too few for chance to even out,
/// and all count.
void sample_ages(const LedgerPage& page, Findings& findings) {
  constexpr Round kLeastRuns = 8;
  constexpr Round kFirstRounds = 256;
  const Round rounds = findings.extent.rounds;
  const Round longest = page.first.round < kFirstRounds ? 1 : std::max<Round>(rounds / kLeastRuns, 1);
  const uint64_t random = RoundRandom::mix(page.first.round, RoundRandom::kGolden);
  findings.ages.reserve(2 * kLeastRuns);
  findings.ages.emplace_back(findings.arrived - page.due(0), 1);
  for (Round offset = 1; offset < rounds; offset += longest) {
    const Round run = std::min(longest, rounds - offset);
    findings.ages.emplace_back(findings.arrived - page.due(offset + Scaled(random, run).choice), run);
  }
}

/// A batch's own `depends_until` is that of its last segment, which would flatter the others.
void time_segments(const Model& model, const CorrectionBatch& batch, const LedgerPage& page,
                   Findings& findings) {
  const Extent& extent = batch.extent;
  const Round known =
      std::clamp<Round>(batch.depends_until - extent.first.round, extent.rounds, page.timed_rounds());
  const uint32_t core = model.windowing().core;
  if (extent.first.round_in_shot != 0 && (core == 0 || extent.first.round_in_shot % core != 0)) {
    throw Error("it starts within a segment");
  }
  findings.segments.reserve(page.shots + (core != 0 ? extent.rounds / core : 0));
  for (Round offset = 0, begin = extent.first.round_in_shot; offset < extent.rounds;) {
    const Segment segment =
        cut_short(segment_at(model.windowing(), extent.shot_length, begin), begin + known - offset);
    if (offset + segment.end - begin > extent.rounds) throw Error("it ends within a segment");
    findings.segments.push_back(
        {segment, offset, findings.arrived - page.due(offset + segment.window.end - begin - 1)});
    offset += segment.end - begin;
    begin = segment.end == extent.shot_length ? 0 : segment.end;
  }
}

void check_rounds(const SimulatedDevice& device, const CorrectionBatch& batch, LedgerPage& sent,
                  const RoundLists& edges, Findings& findings) {
  const Model& model = device.model;
  const Extent& extent = batch.extent;
  const Round length = extent.shot_length;
  const Position last = extent.at(extent.rounds - 1);
  if (last.shot - extent.first.shot + 1 != sent.shots) throw Error("it spans other shots than were sent");
  if (const auto [round, shot, in_shot] = extent.first; in_shot > 0)
    findings.carried_in =
        fingerprint_carried(device, {round - 1, shot, in_shot - 1}, length, batch.carried_in);

  const size_t words = observable_words(model);
  findings.mistakes = std::move(sent.observables);
  const std::span<const uint64_t> constant = model.observables(model.constant_observables());
  for (size_t shot = extent.first.round_in_shot == 0 ? 0 : 1; shot < sent.shots; ++shot) {
    for (size_t word = 0; word < words; ++word) findings.mistakes[shot * words + word] ^= constant[word];
  }
  const Fingerprint flipped = fingerprint_edges(device, extent.first, length, edges, findings.mistakes);
  findings.carried_out = fingerprint_carried(device, last, length, edges[extent.rounds - 1]);
  if ((flipped ^ findings.carried_in ^ findings.carried_out) != sent.fingerprint)
    throw Error("it doesn't cancel its syndrome");
}

}  // namespace

Findings examine(const StreamPlan& plan, const Ledger& ledger, const CorrectionBatch& batch, Time arrived,
                 RoundLists& edges) {
  const Model& model = plan.device->model;
  const Extent& extent = batch.extent;
  Findings findings{.extent = extent, .arrived = arrived};
  edges.clear();
  if (extent.rounds == 0) return findings;
  try {
    std::optional<LedgerPage> page = ledger.page(extent.first.round, extent.rounds, model.windowing().buffer);
    if (!page) throw Error("no such rounds await corrections");
    sample_ages(*page, findings);
    findings.defects = page->defects;
    findings.multi_unit_defects = std::min(batch.multi_unit_defects, findings.defects);
    if (extent.first != page->first) throw Error("it names another shot than was sent");
    if (extent.shot_length != page->shot_length && extent.shot_length != plan.shot_length) {
      throw Error("it names a shot length of {}, which was not sent", extent.shot_length);
    }
    time_segments(model, batch, *page, findings);
    if (batch.failed) throw Error("the cluster found no correction, though the errors drawn are one");
    decode_rounds(batch.edges.view(), 0, extent.rounds, edges);
    check_rounds(*plan.device, batch, *page, edges, findings);
  } catch (const Error& error) {
    findings.fault = error.what();
  }
  return findings;
}

void date_segment(const Segment& segment, const RoundClock& clock, Findings& findings) {
  const LedgerPage page{
      .first = findings.extent.first, .made = {{UINT64_MAX, findings.arrived}}, .clock = &clock};
  sample_ages(page, findings);
  if (segment.window.end > segment.begin)
    findings.segments.push_back(
        {segment, 0, findings.arrived - page.due(segment.window.end - segment.begin - 1)});
}

}  // namespace seamgrid
