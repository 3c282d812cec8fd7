#include "sim/striped_streams.testing.h"

#include "base/pack.h"
#include "job/streams/stream_figures.h"
#include "rounds/codec.h"
#include "stripes/parts.h"

namespace seamgrid::simulator {

void StripedChecker::on_corrections(uint32_t substream, const CorrectionBatch& batch) {
  for (const StripePart& part :
       stripe_parts(model_, layout_.striping, substream, batch, 0, PartSize::kOneSegment)) {
    if (part.is_stub) continue;
    const Extent& extent = part.batch.extent;
    require(!part.batch.failed, "{}: round {} has a failure record", name_, extent.first.round);
    RoundLists edges;
    decode_rounds(part.batch.edges.view(), 0, extent.rounds, edges);
    require(edges == whole_->segment_at(extent.first.round).edges,
            "{}: the segment at round {} isn't the unstriped stream's", name_, extent.first.round);
  }
}

void StripedChecker::on_head_cursor(ByteView state, Round before) {
  const Deliveries counted =
      state.empty() ? Deliveries() : StreamFigures::in(unpack<JobCursor>(state)).checker.deliveries;
  const Round round = counted.position.round;
  require(round >= before, "{}: a joiner resumes at round {}, but a cursor was saved at {}", name_, round,
          before);
  const Tally expected = whole_->tally_before(round);
  require(counted.wrong != 0 || (counted.delivered == round && counted.tally.shots == expected.shots &&
                                 counted.tally.errors == expected.errors),
          "{}: the cursor at round {} has a tally that isn't that of the rounds before it", name_, round);
  joined_ = std::max(joined_, round);
}

void StripedChecker::on_substream_cursor(uint32_t substream, const Position& local) const {
  const Round kept_from =
      layout_.next_round_of(substream, layout_.striping.whole_round(substream, local.round));
  require(kept_from <= layout_.next_round_of(substream, joined_),
          "{}: substream {} is trimmed to round {}, and the head's cursor is saved only at {}", name_,
          substream, kept_from, joined_);
}

void plant(StripeBug bug, StripeMail& mail) {
  constexpr Round kFalseRound = 500;
  if (auto* const word = std::get_if<JoinerWord>(&mail.message); word && bug == StripeBug::kTrimsBeforeSaving)
    word->saved = std::ranges::min_element(word->wanted, {}, &JoinerWord::Wanted::from)->from;
  auto* const news = std::get_if<SubstreamNews>(&mail.message);
  if (news == nullptr) return;
  for (SegmentFindings& segment : news->segments) {
    if (segment.extent.first.round > kFalseRound || segment.end() <= kFalseRound) continue;
    if (bug == StripeBug::kFalseObservable) segment.mistakes.at(0) ^= 1;
    if (bug == StripeBug::kFalseJunction) segment.carried_in ^= 1;
  }
}

}  // namespace seamgrid::simulator
