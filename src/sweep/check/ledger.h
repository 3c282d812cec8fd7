#pragma once

#include <deque>
#include <memory>
#include <mutex>

#include "noise/generator.h"
#include "sweep/check/fingerprint.h"
#include "sweep/run/stream_plan.h"

namespace seamgrid {

/// What checking needs to know of some rounds, in a few bytes for each.
struct Digest {
  struct Syndrome {
    uint64_t fingerprint = 0;
    uint64_t defects = 0;
  };

  Digest() = default;
  explicit Digest(const Sample& sample);

  std::vector<Syndrome> syndromes;    ///< By round.
  std::vector<uint64_t> observables;  ///< As in `Sample`.
};

struct SentBatch {
  Extent extent;
  Time made;
  Digest digest;
};

/// What the ledger knows of consecutive rounds.
struct LedgerPage {
  Position first;
  Digest digest;
  /// By round, and on past the digest's rounds, since a correction depends on later ones.
  std::vector<Time> due;
  /// As the producer has it so far: an endless shot's is declared late.
  Round shot_length = kEndless;
};

/// The rounds that were offered and whose corrections have not been checked yet. Safe for any threads.
class Ledger {
 public:
  /// It keeps the digests of about `kept_rounds` rounds, and draws the noise of others again when asked.
  Ledger(const StreamPlan& plan, Time run_start, Round kept_rounds);

  /// Batches come in order.
  void add(SentBatch batch);
  /// Nothing unless it has all of the `count` rounds from `first`. Due times go on for up to `beyond` more.
  std::optional<LedgerPage> page(Round first, Round count, Round beyond) const;
  void forget_before(Round round);
  /// For rounds that were offered and never saved.
  void forget_from(Round round);

 private:
  const StreamPlan& plan_;
  const std::optional<RoundClock> clock_;
  const Round kept_rounds_;
  mutable std::mutex mutex_;
  std::deque<std::shared_ptr<const SentBatch>> batches_;
};

}  // namespace seamgrid
