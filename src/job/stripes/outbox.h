#pragma once

#include <deque>
#include <mutex>

#include "job/stripes/stripe_layout.h"
#include "job/stripes/stripe_mail.h"
#include "sweep/check/examine.h"

namespace seamgrid {

/// What one spell with a substream owes the joiner. It mails each segment's findings, and keeps them until
/// the head's saved cursor has passed them, since a new joiner may start from there. For any threads.
class Outbox {
 public:
  /// What the substream's generator should do, by all that it has heard.
  enum class Verdict : uint8_t {
    kGoOn,
    kReadAgain,  ///< The joiner lacks rounds from before this spell's first, which the substream still has.
    kFinish,     ///< The head is done.
  };

  Outbox(uint32_t substream, SendStripeMessage send) : substream_(substream), send_(std::move(send)) {}

  /// One from before the substream's cursor is ignored. See `JoinersWords::strands`.
  void on_word(NodeId from, const JoinerWord& word);
  void on_end();

  /// Returns the round from which to read. The substream's cursor lets it correct from round `cursor` on, and
  /// its rounds are saved up to `saved_end`. After a hand-over, the last generator has mailed the findings
  /// before `passed`.
  Round start(const StripeLayout& layout, Round cursor, std::optional<Round> passed, Round saved_end);
  /// Takes the next segment's, and returns the round at which the one after starts. They wait for `flush`.
  Round add(const Findings& findings);
  void flush();
  /// The substream's rounds are saved up to there.
  void on_acknowledged(Round end);
  /// It takes no more findings, and tells the joiner why.
  void fail(std::string failure);

  /// No joiner will want an earlier round, so the substream's cursor may go there.
  Round needed_from() const;
  Verdict verdict() const;

 private:
  struct Heard {
    NodeId node = 0;
    JoinerWord word;
  };

  // These need the lock.
  void follow(Heard heard);
  void send_unsent();

  const uint32_t substream_;
  const SendStripeMessage send_;

  mutable std::mutex mutex_;
  std::optional<StripeLayout> layout_;  ///< Set by `start`.
  std::optional<Heard> heard_;
  /// Invariant: `kept_` has all the substream's segments from the first of these up to the last, and the
  /// second is between them.
  Round kept_from_ = 0;
  Round unsent_from_ = 0;
  Round next_ = 0;
  std::deque<SegmentFindings> kept_;
  Round needed_from_ = 0;  ///< Invariant: one of the substream's own rounds, or the end.
  Round acknowledged_ = 0;
  std::string failure_;
  Verdict verdict_ = Verdict::kGoOn;
};

}  // namespace seamgrid
