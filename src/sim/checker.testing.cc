#include "sim/checker.testing.h"

#include <algorithm>

#include "base/hash.h"
#include "decode/segment_steps.h"
#include "rounds/codec.h"

namespace seamgrid::simulator {

void Chain::add(std::span<const uint32_t> edges_of_round) {
  hash = checksum({reinterpret_cast<const uint8_t*>(edges_of_round.data()), edges_of_round.size_bytes()},
                  hash + ++rounds);
}

StreamRecord StreamChecker::wanted() const {
  return {.name = name_,
          .model_id = shots_.model_id(),
          .rule = static_cast<uint8_t>(rule_),
          .rule_version = shots_.model().version()};
}

size_t StreamChecker::drawn_shot(uint64_t shot) const {
  return checksum(bytes_of(name_), shot) % Shots::kCount;
}

RoundBatch StreamChecker::batch(const Position& first, uint32_t rounds) const {
  const Extent extent{first, rounds, shots_.length()};
  Bytes code;
  for (Round offset = 0; offset < rounds; offset++) {
    const Position at = extent.at(offset);
    const ByteView round = shots_.code(drawn_shot(at.shot), at.round_in_shot);
    code.insert(code.end(), round.begin(), round.end());
  }
  return {extent, Blob(std::move(code))};
}

void StreamChecker::on_record(const StreamRecord& record) {
  require(record.name == name_ && record.model_id == shots_.model_id(), "opening {} gave {}", name_,
          record.name);
  if (!record_) record_ = record;
  require(record.id == record_->id && record.token == record_->token,
          "{} was stream {}, and is now stream {}", name_, record_->id, record.id);
}

void StreamChecker::note_place(const Position& at) {
  const Round start = at.round - at.round_in_shot;
  require(shot_starts_.try_emplace(at.shot, start).first->second == start, "{}: shot {} starts at two rounds",
          name_, at.shot);
}

void StreamChecker::on_producer_open(const Position& at, const Position& before) const {
  require(at >= before, "{}: a producer resumes at round {}, but {} were acknowledged", name_, at.round,
          before.round);
}

void StreamChecker::on_acknowledged(const Position& until) {
  note_place(until);
  acknowledged_ = std::max(acknowledged_, until);
}

void StreamChecker::on_refusal(const roundlog::Refused& refused) const {
  require(!refused.bound.empty() && refused.retry_after_ms != 0, "{}: a refusal lacks its bound or its wait",
          name_);
}

void StreamChecker::on_consumer_open(const Position& at, const Chain& chain, const Position& before) const {
  require(at >= before, "{}: a consumer resumes at round {}, but a cursor was saved at {}", name_, at.round,
          before.round);
  require(chains_.contains(at.round) && chains_.at(at.round) == chain,
          "{}: the cursor at round {} has a tally that isn't that of the rounds before it", name_, at.round);
}

void StreamChecker::on_corrections(const Position& next, const CorrectionBatch& batch, Chain& chain) {
  const Extent& extent = batch.extent;
  require(extent.first == next, "{}: corrections from round {} follow those up to {}", name_,
          extent.first.round, next.round);
  RoundLists edges;
  try {
    decode_rounds(batch.edges.view(), 0, extent.rounds, edges);
  } catch (const Error& error) {
    throw Violation(fmt::format("{}: {}", name_, error.what()));
  }
  std::vector<EdgeIndex> carried = batch.carried_in;
  for (Round offset = 0; offset < extent.rounds;) {
    const Position at = extent.at(offset);
    note_place(at);
    const Round seen = std::min(batch.depends_until - (at.round - at.round_in_shot), shots_.length());
    const Segment segment =
        cut_short(segment_at(shots_.model().windowing(), shots_.length(), at.round_in_shot), seen);
    const Round rounds = segment.end - segment.begin;
    require(offset + rounds <= extent.rounds, "{}: corrections end inside the segment at round {}", name_,
            at.round);
    require(batch.failed == (!drawn && shots_.must_fail(drawn_shot(at.shot), segment)),
            "{}: round {} {} a failure record", name_, at.round, batch.failed ? "has" : "lacks");
    if (!batch.failed) check_segment(at, segment, RoundsView(edges).slice(offset, rounds), carried, chain);
    for (const Round end = offset + rounds; offset < end; offset++) chain.add(edges[offset]);
    if (segment.end == shots_.length()) {
      chain.shots++;
      chain.errors += std::exchange(chain.mistakes, 0) != 0 ? 1 : 0;
    }
    require(chains_.try_emplace(at.round + rounds, chain).first->second == chain,
            "{}: two consumers have different tallies at round {}", name_, at.round + rounds);
  }
  note_place(extent.end());
  delivered_ = std::max(delivered_, extent.end());
  acknowledged_ = std::max(acknowledged_, delivered_);  // Only what is on a majority may be decoded.
}

void StreamChecker::check_segment(const Position& at, const Segment& segment, RoundsView edges,
                                  std::vector<EdgeIndex>& carried, Chain& chain) {
  const size_t shot = drawn_shot(at.shot);
  const Model& model = shots_.model();
  if (segment.begin == 0) carried.clear();
  const Sample sample = drawn ? drawn->draw(at.round, edges.rounds()) : Sample();
  const RoundsView defects =
      drawn ? sample.defects : shots_.defects(shot).slice(segment.begin, edges.rounds());
  require(syndrome_check_.cancels(model, shots_.length(), segment.begin, carried, defects, edges),
          "{}: the corrections at round {} don't cancel its defects", name_, at.round);
  if (drawn) {
    for (const uint64_t flipped : sample.observables) chain.mistakes ^= flipped;
    flip_observables(model, shots_.length(), segment.begin, edges, {&chain.mistakes, 1});
  }
  const RoundLists& reference = drawn ? drawn->edges_at(at.round) : shots_.reference(shot, rule_, segment);
  require(edges.rounds() == reference.rounds(), "{}: the segment at round {} was cut", name_, at.round);
  for (Round round = 0; round < edges.rounds(); round++) {
    require(std::ranges::equal(edges[round], reference[round]), "{}: round {} differs from the reference",
            name_, at.round + round);
  }
  carried = carried_edges(model.kind(segment.end - 1, shots_.length()), edges[edges.rounds() - 1]);
}

void StreamChecker::on_end(const Position& at) const {
  require(at.round >= acknowledged_.round, "{} ends at round {}, but {} were acknowledged", name_, at.round,
          acknowledged_.round);
}

}  // namespace seamgrid::simulator
