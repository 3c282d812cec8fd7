#include "job/stripes/outbox.h"

#include "base/error.h"

namespace seamgrid {
namespace {

constexpr size_t kMostSegmentsInAMail = 1024;

}  // namespace

Round Outbox::start(const StripeLayout& layout, Round cursor, std::optional<Round> passed, Round saved_end) {
  const std::lock_guard lock(mutex_);
  layout_ = layout;
  acknowledged_ = saved_end;
  needed_from_ = cursor;
  std::optional<Heard> heard = std::exchange(heard_, std::nullopt);
  const Round wanted = passed ? *passed : heard ? heard->word.wanted[substream_].from : cursor;
  // One that has started over lacks rounds whose findings the joiner has long had.
  const Round decodable = saved_end - std::min(saved_end, layout.striping.stub_rounds);
  const bool holds_them = saved_end == layout.end || wanted <= layout.next_round_of(substream_, decodable);
  kept_from_ = unsent_from_ = next_ = std::max(cursor, holds_them ? wanted : 0);
  if (heard && layout.next_round_of(substream_, heard->word.saved) >= cursor) follow(*std::move(heard));
  return next_;
}

void Outbox::on_word(NodeId from, const JoinerWord& word) {
  const std::lock_guard lock(mutex_);
  if (!layout_) {
    heard_ = {from, word};
  } else if (layout_->next_round_of(substream_, word.saved) >= needed_from_) {
    follow({from, word});
  }
}

void Outbox::follow(Heard heard) {
  needed_from_ = layout_->next_round_of(substream_, heard.word.saved);
  while (!kept_.empty() && kept_.front().end() <= needed_from_) kept_.pop_front();
  kept_from_ = std::clamp(needed_from_, kept_from_, next_);
  unsent_from_ = std::max(unsent_from_, kept_from_);

  const auto [wanted, ask] = heard.word.wanted[substream_];
  const bool is_new = !heard_ || heard_->word.joiner != heard.word.joiner;
  if (!is_new && ask < heard_->word.wanted[substream_].ask) return;  // A later word has overtaken it.
  const bool asks = !is_new && ask > heard_->word.wanted[substream_].ask;
  // Unless it asks, the findings that it lacks may be on their way from the substream's last generator.
  if (asks && wanted < kept_from_) {
    if (verdict_ == Verdict::kGoOn) verdict_ = Verdict::kReadAgain;
    return;  // An answer would only be asked for again.
  }
  if (is_new || asks) unsent_from_ = std::clamp(wanted, kept_from_, next_);
  heard_ = std::move(heard);
  send_unsent();
}

void Outbox::on_end() {
  const std::lock_guard lock(mutex_);
  verdict_ = Verdict::kFinish;
}

Round Outbox::add(const Findings& findings) {
  const std::lock_guard lock(mutex_);
  const Extent& extent = findings.extent;
  if (failure_.empty() && extent.first.round != next_)
    failure_ = fmt::format("a correction of round {} came when round {} was next", extent.first.round, next_);
  if (!failure_.empty()) return next_;
  const auto timed = findings.segments.empty() ? Findings::SegmentLag{} : findings.segments.front();
  kept_.push_back({extent, timed.segment, findings.fault, findings.carried_in, findings.carried_out,
                   findings.mistakes, findings.defects, findings.multi_unit_defects, timed.lag.count()});
  return next_ = layout_->next_round_of(substream_, kept_.back().end());
}

void Outbox::flush() {
  const std::lock_guard lock(mutex_);
  if (heard_ && unsent_from_ != next_) send_unsent();
}

void Outbox::send_unsent() {
  const Striping& striping = layout_->striping;
  const Round first_unsaved =
      std::max(acknowledged_, striping.own_begin(striping.stripe_after(substream_, acknowledged_)));
  auto unsent = std::ranges::upper_bound(kept_, unsent_from_, {}, &SegmentFindings::end);
  do {
    const auto first =
        std::exchange(unsent, unsent + std::min<ptrdiff_t>(kept_.end() - unsent, kMostSegmentsInAMail));
    send_(heard_->node, SubstreamNews{substream_,
                                      heard_->word.joiner,
                                      heard_->word.wanted[substream_].ask,
                                      unsent_from_,
                                      {first, unsent},
                                      first_unsaved,
                                      failure_});
    unsent_from_ = unsent != kept_.end() ? unsent->extent.first.round : next_;
  } while (unsent != kept_.end());
}

void Outbox::on_acknowledged(Round end) {
  const std::lock_guard lock(mutex_);
  acknowledged_ = end;
}

void Outbox::fail(std::string failure) {
  const std::lock_guard lock(mutex_);
  if (failure_.empty()) failure_ = std::move(failure);
}

Round Outbox::needed_from() const {
  const std::lock_guard lock(mutex_);
  return needed_from_;
}

Outbox::Verdict Outbox::verdict() const {
  const std::lock_guard lock(mutex_);
  return verdict_;
}

}  // namespace seamgrid
