#pragma once

#include "grid/window_part.h"

namespace seamgrid::chain {

/// A leg's last box and its scout, which take turns on one thread. Only that box and the scout write to each
/// other.
class ScoutedPart final : public WindowPart, private Outbox {
 public:
  /// The scout is box `box + 1` to them, and works in `scout_state`.
  ScoutedPart(BoxIndex box, std::unique_ptr<WindowPart> own, std::unique_ptr<WindowPart> scout,
              std::shared_ptr<kernel::State> scout_state)
      : box_(box), scout_state_(std::move(scout_state)), own_(std::move(own)), scout_(std::move(scout)) {}

  void receive(BoxIndex from, ByteView message) override { own_->receive(from, message); }
  bool advance(Outbox& outbox) override {
    outbox_ = &outbox;
    has_mail_ = false;
    const bool has_more = own_->advance(*this);
    return !finished() && (scout_->advance(*this) || has_more || has_mail_);
  }

  bool finished() const override { return own_->finished(); }
  bool failed() const override { return own_->failed(); }
  bool refutes_transcript() const override { return own_->refutes_transcript(); }
  Bytes take_transcript() override { return own_->take_transcript(); }
  RoundRange result_rounds() const override { return own_->result_rounds(); }
  bool cuts_edges() const override { return own_->cuts_edges(); }
  void append(Round begin, Round end, RoundLists& edges) override { own_->append(begin, end, edges); }
  GridCounts counts() const override {
    GridCounts both = own_->counts();
    both.add(scout_->counts());
    return both;
  }

 private:
  void send(BoxIndex to, ByteView message) override {
    if (to < box_) return outbox_->send(to, message);
    to == box_ ? own_->receive(box_ + 1, message) : scout_->receive(box_, message);
    has_mail_ = true;
  }

  const BoxIndex box_;
  const std::shared_ptr<kernel::State> scout_state_;
  const std::unique_ptr<WindowPart> own_;
  const std::unique_ptr<WindowPart> scout_;
  Outbox* outbox_ = nullptr;
  bool has_mail_ = false;
};

}  // namespace seamgrid::chain
