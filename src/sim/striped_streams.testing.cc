#include "sim/striped_streams.testing.h"

#include "base/pack.h"
#include "job/streams/stream_figures.h"

namespace seamgrid::simulator {

void StripedChecker::on_news(const SubstreamNews& news) {
  for (const SegmentFindings& segment : news.segments) {
    const Round first = segment.extent.first.round;
    require(segment.fault.empty(), "{}: round {} is wrong: {}", name_, first, segment.fault);
    require(segment.edges == checksum_of(whole_->segment_at(first).edges),
            "{}: the segment at round {} isn't the unstriped stream's", name_, first);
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

void plant(StripeBug bug, StripeMail& mail) {
  constexpr Round kFalseRound = 500;
  auto* const news = std::get_if<SubstreamNews>(&mail.message);
  if (news == nullptr) return;
  for (SegmentFindings& segment : news->segments) {
    if (segment.extent.first.round > kFalseRound || segment.end() <= kFalseRound) continue;
    if (bug == StripeBug::kFalseObservable) segment.mistakes.at(0) ^= 1;
    if (bug == StripeBug::kFalseJunction) segment.carried_in ^= 1;
    if (bug == StripeBug::kFalseEdges) segment.edges ^= 1;
  }
}

}  // namespace seamgrid::simulator
