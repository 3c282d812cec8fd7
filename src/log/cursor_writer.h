#pragma once

#include <map>

#include "log/proposer.h"

namespace seamgrid::roundlog {

/// The one writer of a stream's cursor. It fences earlier ones, and saves cursors on a quorum. Look at its
/// state, and at `superseded`, after each call.
class CursorWriter final : public Proposer {
 public:
  CursorWriter(ProposerOptions options, Time now);

  /// Whether `saved` is known yet.
  bool open() const { return open_; }
  /// The latest cursor known to be on a quorum.
  const SavedCursor& saved() const { return saved_; }
  bool all_saved() const { return open_ && !saving_ && !waiting_; }

  /// Only when `open`. One cursor is in flight at a time, and only the latest waits behind it. Throws `Error`
  /// if the cursor goes back or its state is too large.
  void save(SavedCursor cursor, Time now);

  /// The consumer has been given what follows from this committed prefix. If the replicas lose that, it
  /// stops, as its cursors would hide the rounds that take the place of the lost ones. An earlier
  /// release's node names none, and no mark then covers all that was read.
  void note_read(const Mark& mark);
  /// The consumer starts further on than the cursor that it found, and may release that before it has read.
  void skip_ahead() { opening_read_ = {}; }
  /// Until it has read anything, its state follows from the rounds before the cursor that it found.
  const Mark& read() const { return open_ && read_.index == 0 ? opening_read_ : read_; }

 private:
  decltype(Request::body) bid() const override { return ClaimCursor{epoch(), is_opening(), asked_for_}; }
  void on_reply(NodeId from, const Reply& reply, Time now) override;
  void on_rejoined(NodeId node, Time now) override;
  void on_deadline(Time now) override;

  void recover(Time now);
  void start_saving(SavedCursor cursor, Time now);
  void finish_saving(Time now);

  std::map<NodeId, CursorClaimed> claims_;
  bool open_ = false;
  SavedCursor saved_;
  std::optional<SavedCursor> saving_;
  std::optional<SavedCursor> waiting_;
  uint64_t sequence_ = 0;        ///< Of `saving_`.
  std::vector<NodeId> holders_;  ///< Of `saving_`.
  Duration resend_interval_{};
  Time next_check_;
  Mark read_;
  Mark opening_read_;  ///< Covers the cursor that it found. Cleared once that has moved.
  /// `read`, as of the last save or check. Only denials of one and the same mark prove a loss.
  Mark asked_for_;
};

}  // namespace seamgrid::roundlog
