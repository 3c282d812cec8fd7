#pragma once

#include "job/stripes/stripe_mail.h"
#include "sim/checker.testing.h"

namespace seamgrid::simulator {

/// Planted in a striped job. See `Bug`.
enum class StripeBug : uint8_t {
  kNone,
  // In what a substream's generator reads.
  kLosesACorrection,
  kRepeatsACorrection,
  // In its mail.
  kFalseObservable,
  kFalseJunction,
  kFalseEdges,
};

/// Judges a job's striped stream by the same stream unstriped. Each method throws `Violation` for a broken
/// promise.
class StripedChecker {
 public:
  StripedChecker(std::string name, std::shared_ptr<DrawnNoise> whole)
      : name_(std::move(name)), whole_(std::move(whole)) {}

  /// Each segment that is told of has the unstriped stream's edges.
  void on_news(const SubstreamNews& news);
  /// The head's cursor has the tally of exactly the rounds before its own, and never goes back from one that
  /// was saved `before` its consumer began to open.
  void on_head_cursor(ByteView state, Round before);

  /// The furthest that the head's cursor is known to be saved.
  Round joined() const { return joined_; }

 private:
  const std::string name_;
  const std::shared_ptr<DrawnNoise> whole_;
  Round joined_ = 0;
};

/// Changes the mail as a generator with that bug would have.
void plant(StripeBug bug, StripeMail& mail);

}  // namespace seamgrid::simulator
