#pragma once

#include <deque>
#include <mutex>

#include "device/line.h"
#include "device/note.h"

namespace seamgrid::device {

class Outbox;

/// Turns measurements into rounds, which it gives to an `Outbox`.
class Converter {
 public:
  virtual ~Converter() = default;

  /// What a position counts,
  virtual std::string_view unit() const = 0;
  /// how many of those it has taken of the shot under way,
  virtual uint64_t taken() const = 0;
  /// and those of them that its `state` covers.
  virtual uint64_t converted() const = 0;
  /// Enough to go on in mid-shot, after the last round that it gave.
  virtual Bytes state() const = 0;
  /// That round ended `last`. Throws `Error` if the state is of another circuit.
  virtual void check_is_own(ByteView state, const Extent& last) const = 0;
  /// Likewise, and if it is malformed.
  virtual void restore(ByteView state, const Extent& last) = 0;
  /// Calling the result, once, takes back all that was appended meanwhile.
  virtual std::function<void()> checkpoint() = 0;
  /// Whether a note that has no fingerprint is of this program, if its state tells.
  virtual std::optional<bool> wrote(const Note& /*note*/) const { return std::nullopt; }
  /// Of the batch with this note. Throws `Error` if that is malformed.
  virtual Unnoted unnoted(const Note& /*note*/) const { return {}; }
  /// Adds that to the note, as a reading of its last round.
  void add_unnoted(Note& note) const;
  /// On opening, it is shown each reading that no update has covered.
  virtual void recall(const Reading& /*reading*/) {}
  /// Gives the rounds that it can of those that it holds, since the shot will get no more.
  virtual void give_held_rounds(Outbox& outbox) = 0;
  /// The stream now ends before that round. The shot under way, and all that was taken beyond, is gone.
  virtual void forget_from(Round end) = 0;
};

/// Gathers rounds into batches. It sends one when that lets a window be decoded, or has long waited.
class Outbox {
 public:
  /// `readings` are those of the stream's rounds that no update has covered.
  Outbox(Line& line, Converter& converter, const Windowing& windowing, uint64_t fingerprint,
         std::deque<Reading> readings);
  /// A draft, which gathers what that one would. It must send nothing.
  explicit Outbox(const Outbox& other);

  /// Where the next round goes.
  const Position& next() const { return next_; }
  /// Adds a reading to the next round.
  void note(Reading reading);
  void note_changes(std::vector<EdgeChange> changes) {
    if (!changes.empty()) note({.changes = std::move(changes)});
  }
  /// An endless shot is given its length with the first of its last rounds, or before.
  void add_round(std::span<const uint32_t> items, Round shot_length);

  // Call these only while the converter's state is that after the last round.

  void cut_if_large();
  void send_if_due();
  /// The batches that `send` would send.
  const std::deque<RoundBatch>& gather();
  void send();
  /// Sends, and ends any shot under way.
  void seal();
  /// After `Line::drop_unsaved`: goes back to the line's last batch, and seals as a device would that had
  /// just opened the stream. So all that was acknowledged gets its rounds.
  void seal_saved();

  DevicePosition sent() const { return ends_.back().position; }
  DevicePosition acknowledged();
  /// Moves out the readings of the rounds before `end`, which were sent. Unlike the rest, it is the reader's.
  void take_readings(Round end, std::vector<Reading>& out);

 private:
  struct BatchEnd {
    Position round;
    DevicePosition position;
    Bytes converter;  ///< As in the batch's `Note`.
  };

  /// Goes on from the line's last batch, which the converter has gone back to.
  void rewind();
  void cut();

  Line& line_;
  Converter& converter_;
  const Windowing windowing_;
  Position next_;
  Extent open_;  ///< Of `rounds_`. Invariant: it ends at `next_`.
  RoundLists rounds_;
  Note note_;
  size_t noted_words_ = 0;  ///< In its readings.
  std::deque<RoundBatch> unsent_;
  bool completes_window_ = false;
  Time last_sent_;
  std::deque<BatchEnd> ends_;  ///< Invariant: the first is acknowledged.

  std::mutex mutex_;
  std::deque<Reading> sent_readings_;  ///< Guarded by it.
};

}  // namespace seamgrid::device
