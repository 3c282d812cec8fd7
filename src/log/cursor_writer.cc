#include "log/cursor_writer.h"

#include "base/backoff.h"
#include "base/error.h"

namespace seamgrid::roundlog {
namespace {

constexpr Backoff kResend{std::chrono::milliseconds(100), std::chrono::seconds(1)};
constexpr Duration kIdleCheckInterval = std::chrono::seconds(1);
/// A save tells all that a check does, and a consumer that saves each second is often a little late.
constexpr Duration kCheckAfterSave = std::chrono::milliseconds(1500);

}  // namespace

CursorWriter::CursorWriter(ProposerOptions options, Time now) : Proposer(std::move(options)) {
  campaign(now);
}

void CursorWriter::save(SavedCursor cursor, Time now) {
  SG_CHECK(open_);
  if (cursor.state.size() > kMaxCursorBytes) {
    throw Error("a cursor's state has {} bytes, but may have at most {}", cursor.state.size(),
                kMaxCursorBytes);
  }
  const Progress& last = (waiting_ ? *waiting_ : saving_ ? *saving_ : saved_).progress;
  if (cursor.progress.position < last.position || cursor.progress.first_needed < last.first_needed) {
    throw Error("a cursor at round {} comes after one at round {}; cursors may only go forward",
                cursor.progress.position.round, last.position.round);
  }
  if (superseded()) return;
  if (cursor.progress.position > last.position) opening_read_ = {};
  if (saving_ || campaigning()) {
    waiting_ = std::move(cursor);
  } else {
    start_saving(std::move(cursor), now);
  }
}

void CursorWriter::note_read(const Mark& mark) {
  if (mark.index > read_.index || mark.index == 0) read_ = mark;
}

void CursorWriter::on_reply(NodeId from, const Reply& reply, Time now) {
  if (const auto* claimed = std::get_if<CursorClaimed>(&reply.body)) {
    if (!campaigning()) {
      if (open_ && claimed->cursor.progress < saved_.progress) count_dissent(from, now);
      return;
    }
    claims_[from] = *claimed;
    if (count_promise(from)) recover(now);
  } else if (const auto* saved = std::get_if<CursorSaved>(&reply.body)) {
    if (campaigning() || !saving_ || saved->version.sequence != sequence_) return;
    if (!contains(holders_, from)) holders_.push_back(from);
    if (placement().has_quorum([&](NodeId node) { return contains(holders_, node); })) finish_saving(now);
  }
}

/// A cursor that it finds may be on a minority only, so it is saved again before anyone relies on it.
void CursorWriter::recover(Time now) {
  const CursorClaimed* latest = &claims_.at(voters().front());
  for (const NodeId node : voters()) {
    if (claims_.at(node).version > latest->version) latest = &claims_.at(node);
  }
  if (open_ && latest->cursor.progress < saved_.progress) return stop_for_loss();
  if (!open_) opening_read_ = latest->read;
  // Once it is open, nobody has saved a cursor later than its own: a recovery coordinator only copies.
  start_saving(open_ ? saving_.value_or(saved_) : latest->cursor, now);
  claims_.clear();
}

void CursorWriter::start_saving(SavedCursor cursor, Time now) {
  saving_ = std::move(cursor);
  asked_for_ = read();
  sequence_++;
  holders_.clear();
  resend_interval_ = {};
  on_deadline(now);
}

void CursorWriter::finish_saving(Time now) {
  saved_ = *std::exchange(saving_, std::nullopt);
  open_ = true;
  next_check_ = now + kCheckAfterSave;
  settle_ownership();
  broadcast(Release{saved_.progress});
  if (waiting_) start_saving(*std::exchange(waiting_, std::nullopt), now);
}

void CursorWriter::on_rejoined(NodeId node, Time /*now*/) { std::erase(holders_, node); }

void CursorWriter::on_deadline(Time now) {
  if (!saving_) {
    if (now >= next_check_) {
      asked_for_ = read();
      broadcast(bid());  // Only to be told if it has been fenced, or its rounds are lost.
      next_check_ = now + kIdleCheckInterval;
    }
    return wake_at(next_check_);
  }
  for (const NodeId node : placement().members()) {
    if (!contains(holders_, node)) send(node, SaveCursor{{epoch(), sequence_}, *saving_, asked_for_});
  }
  // In a move, the nodes soon act for a cursor writer that they don't hear.
  resend_interval_ = placement().moving_to.empty() ? kResend.after(resend_interval_) : kResend.first;
  wake_at(now + resend_interval_);
}

}  // namespace seamgrid::roundlog
