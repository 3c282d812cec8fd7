#pragma once

#include <memory>

#include "base/small_queue.h"
#include "base/spin_first_mutex.h"
#include "noise/sampler.h"
#include "sweep/check/fingerprint.h"
#include "sweep/run/stream_plan.h"

namespace seamgrid {

/// What checking needs to know of some rounds, in a few bytes for each segment.
struct Digest {
  /// Rounds that corrections don't cut: it ends where a core or a shot does, or the batch.
  struct Part {
    uint32_t end;   ///< Counted from the first round of the digest.
    uint32_t shot;  ///< Counted from that round's.
    Fingerprint fingerprint;
    uint64_t defects;
  };

  Digest() = default;
  Digest(const SimulatedDevice& device, const Extent& extent, const Sample& sample);

  std::vector<Part> parts;
  std::vector<uint64_t> observables;  ///< `observable_words` for each part.
};

struct SentBatch {
  Extent extent;
  Time made;
  Digest digest;
};

/// What the ledger knows of consecutive rounds.
struct LedgerPage {
  Position first;
  Fingerprint fingerprint = 0;
  uint64_t defects = 0;
  uint64_t shots = 0;                 ///< That they touch.
  std::vector<uint64_t> observables;  ///< `observable_words` for each of those, over these rounds.
  /// The end of each batch, counted from `first`, and when it was made. They go on past these rounds, since a
  /// correction depends on later ones.
  std::vector<std::pair<Round, Time>> made;
  const RoundClock* clock = nullptr;  ///< The ledger's, if the stream has one.
  /// As the producer has it so far: an endless shot's is declared late.
  Round shot_length = kEndless;

  Round timed_rounds() const { return made.back().first; }
  /// Of one of those, counted from `first`.
  Time due(Round offset) const;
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
  std::optional<Round> last_shot_length() const;
  void forget_before(Round round);
  /// For rounds that were offered and never saved.
  void forget_from(Round round);

 private:
  /// Adds `count` rounds of a batch, from `offset`.
  void add_to_page(const SentBatch& batch, uint32_t offset, uint32_t count, LedgerPage& page) const;

  const StreamPlan& plan_;
  const std::optional<RoundClock> clock_;
  const Round kept_rounds_;
  mutable SpinFirstMutex mutex_;
  SmallQueue<std::shared_ptr<const SentBatch>, 4> batches_;
};

}  // namespace seamgrid
