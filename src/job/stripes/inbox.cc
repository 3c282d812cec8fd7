#include "job/stripes/inbox.h"

#include "base/error.h"

namespace seamgrid {

Inbox::Inbox(const StripeLayout& layout, Round from, uint64_t joiner)
    : layout_(layout), joiner_(joiner), next_(from), sources_(layout.striping.substreams) {
  for (uint32_t i = 0; i < sources_.size(); ++i) sources_[i].wanted.from = layout.next_round_of(i, from);
}

bool Inbox::add(SubstreamNews news, Time now) {
  if (news.substream >= sources_.size()) throw Error("there is no substream {}", news.substream);
  Source& source = sources_[news.substream];
  source.first_unsaved = std::max(source.first_unsaved, news.first_unsaved);
  if (failure_.empty() && !news.failure.empty())
    failure_ = fmt::format("substream {}: {}", news.substream, news.failure);
  Round& wanted = source.wanted.from;
  bool has_gap = news.from > wanted;
  for (SegmentFindings& segment : news.segments) {
    has_gap |= segment.extent.first.round > wanted;
    if (segment.extent.first.round != wanted || wanted == layout_.end) continue;
    wanted = layout_.next_round_of(news.substream, segment.end());
    segment.arrived = now;
    source.segments.push_back(std::move(segment));
  }
  // News that was sent before the last ask was heard has the same gap.
  if (!has_gap || news.joiner != joiner_ || news.ask != source.wanted.ask) return false;
  ++source.wanted.ask;
  return true;
}

std::optional<SegmentFindings> Inbox::take_next() {
  if (next_ >= layout_.end) return std::nullopt;
  std::deque<SegmentFindings>& segments = sources_[layout_.substream_of(next_)].segments;
  if (segments.empty()) return std::nullopt;
  SegmentFindings segment = std::move(segments.front());
  segments.pop_front();
  next_ = segment.end();
  return segment;
}

JoinerWord Inbox::word(Round saved, Duration age) const {
  JoinerWord word{joiner_, saved, {}, age.count()};
  for (const Source& source : sources_) word.wanted.push_back(source.wanted);
  return word;
}

Round Inbox::joint_end() const {
  const Round saved = std::ranges::min_element(sources_, {}, &Source::first_unsaved)->first_unsaved;
  return std::min(std::max(saved, next_), layout_.end);
}

}  // namespace seamgrid
