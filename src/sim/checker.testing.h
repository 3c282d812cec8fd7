#pragma once

#include "catalog/catalog.h"
#include "client/core/producer_core.h"
#include "decode/syndrome_check.h"
#include "log/messages.h"
#include "sim/drawn_noise.testing.h"
#include "sim/process.testing.h"
#include "sim/shots.testing.h"

namespace seamgrid::simulator {

/// What a consumer saves with its cursor. It depends on each correction before that, and on their order.
struct Chain {
  uint64_t rounds = 0;
  uint64_t hash = 0;
  uint64_t shots = 0;  ///< That are whole.
  // Only of a job's stream.
  uint64_t errors = 0;
  uint64_t mistakes = 0;  ///< In the observables of the shot under way.
  SG_FIELDS(rounds, hash, shots, errors, mistakes)
  bool operator==(const Chain&) const = default;

  void add(std::span<const uint32_t> edges_of_round);
};

/// Makes one stream's rounds, and judges all that any of its clients is ever told. Each method throws
/// `Violation` for a broken promise.
class StreamChecker {
 public:
  StreamChecker(std::string name, size_t model, Rule rule)
      : name_(std::move(name)), shots_(Shots::of_model(model)), rule_(rule) {}

  /// For opening it.
  StreamRecord wanted() const;
  const Shots& shots() const { return shots_; }
  /// The rounds depend on their places alone, so any producer can go on from anywhere.
  RoundBatch batch(const Position& first, uint32_t rounds) const;

  /// Set for a job's stream, whose generator draws the rounds.
  std::shared_ptr<DrawnNoise> drawn;

  /// Opening a name gives the same stream each time.
  void on_record(const StreamRecord& record);
  /// A producer finds all that was acknowledged `before` it began to open.
  void on_producer_open(const Position& at, const Position& before) const;
  void on_acknowledged(const Position& until);
  /// A refusal names a bound and a time to wait.
  void on_refusal(const roundlog::Refused& refused) const;
  /// A consumer finds a cursor that is no older than the one saved `before` it began to open, with the chain
  /// of exactly the rounds before it.
  void on_consumer_open(const Position& at, const Chain& chain, const Position& before) const;
  /// The batch starts at `next`, cancels its syndrome, and equals the reference's and all earlier deliveries.
  /// It is a failure record if, and only if, no correction exists. It is added to `chain`.
  void on_corrections(const Position& next, const CorrectionBatch& batch, Chain& chain);
  void on_cursor_saved(const Position& at) { confirmed_ = std::max(confirmed_, at); }
  /// A consumer has read the closed stream to its end, which lacks no acknowledged round.
  void on_end(const Position& at) const;

  /// Empty unless a segment that was delivered ends at that round.
  Chain chain_at(Round round) const { return chains_.contains(round) ? chains_.at(round) : Chain(); }
  const std::string& name() const { return name_; }
  const std::optional<StreamRecord>& record() const { return record_; }
  const Position& acknowledged() const { return acknowledged_; }
  const Position& delivered() const { return delivered_; }
  const Position& confirmed() const { return confirmed_; }

 private:
  size_t drawn_shot(uint64_t shot) const;
  /// Every shot starts at one round, whoever tells of it. So a seal can't cut off acknowledged rounds.
  void note_place(const Position& at);
  void check_segment(const Position& at, const Segment& segment, RoundsView edges,
                     std::vector<EdgeIndex>& carried, Chain& chain);

  const std::string name_;
  Shots& shots_;
  const Rule rule_;
  SyndromeCheck syndrome_check_;
  std::optional<StreamRecord> record_;
  // The furthest of each.
  Position acknowledged_;
  Position delivered_;
  Position confirmed_;
  std::map<uint64_t, Round> shot_starts_;
  std::map<Round, Chain> chains_{{0, {}}};  ///< At the end of each segment that has been delivered.
};

}  // namespace seamgrid::simulator
