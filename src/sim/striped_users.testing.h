#pragma once

// Programs that write and read one striped stream, and the judge of all that they are told.

#include "client/core/striped_consumer.h"
#include "client/core/striped_producer.h"
#include "sim/checker.testing.h"
#include "sim/cluster.testing.h"

namespace seamgrid::simulator {

/// Each producer draws noise of its own, so a round from the wrong one gets the wrong edges. Each method
/// throws `Violation` for a broken promise.
class StripedChecker {
 public:
  struct Shot {
    Round length = 0;
    RoundLists defects;
  };
  /// All that one producer has sent.
  struct Writing {
    Position start;
    Round acknowledged = 0;
    std::map<uint64_t, Shot> shots;
  };

  explicit StripedChecker(const Windowing& windowing);

  /// A producer finds all that was acknowledged `before` it began to open.
  Writing& on_producer_open(const Position& at, Round before);
  /// No other producer has gone on from among these rounds.
  void on_acknowledged(Writing& writing, Round until);
  void on_consumer_open(const Position& at, const Chain& chain, const Position& before) const;
  /// It starts at `next`, and is the reference's for the same rounds unstriped. It is added to `chain`.
  void on_corrections(const Position& next, const CorrectionBatch& batch, Chain& chain);

  NoisyModel noisy;
  Round acknowledged = 0;
  Position delivered;
  Position confirmed;
  std::optional<Position> end;  ///< Once a producer has found the stream closed.

 private:
  bool is_of(const Writing& writing, const Position& at, Round length, const Segment& segment,
             RoundsView edges) const;

  std::deque<Writing> writings_;
  std::map<Round, Chain> chains_{{0, {}}};
  std::map<uint64_t, Round> sealed_after_;  ///< By shot, as its corrections show.
};

/// One run of a program, on a machine of its own. Destroying it is a crash.
class StripedUser {
 public:
  StripedUser(Cluster& cluster, HostId host, StripedChecker& checker, uint32_t substreams);
  StripedUser(const StripedUser&) = delete;
  StripedUser& operator=(const StripedUser&) = delete;
  virtual ~StripedUser() { process->end(); }

  /// Empty unless its end of the stream has failed.
  virtual std::string failure() const = 0;

  const std::shared_ptr<Process> process;

 protected:
  /// Called every few milliseconds, once the head exists.
  virtual void act(const StreamRecord& head) = 0;

  World& world_;
  StripedChecker& checker_;
  const std::shared_ptr<const Model> model_;
  const std::unique_ptr<Network> network_;
  ClientCore core_;

 private:
  std::optional<StreamRecord> head_;
  Pending creation_;
  const std::unique_ptr<Timer> timer_;
};

/// It sends endless and finite shots, and sometimes seals one or gives up what is unacknowledged.
class StripedWriter final : public StripedUser {
 public:
  using StripedUser::StripedUser;
  std::string failure() const override { return producer_ ? producer_->failure() : ""; }

  bool closes = false;  ///< Once all is acknowledged.
  bool seals = true;

 private:
  void act(const StreamRecord& head) override;
  void on_change();
  void append();

  const Round acknowledged_before_ = checker_.acknowledged;
  std::optional<StripedProducer> producer_;
  StripedChecker::Writing* writing_ = nullptr;
  Position next_;
  Round shot_length_ = kEndless;  ///< As its batches give it.
  uint64_t taken_cost_ = 0;
  uint64_t seals_ = 0;
  bool is_sealing_ = true;  ///< Or opening.
};

class StripedReader final : public StripedUser {
 public:
  using StripedUser::StripedUser;
  std::string failure() const override { return consumer_ ? consumer_->failure() : ""; }
  bool has_ended() const { return consumer_ && consumer_->status().ended; }

 private:
  void act(const StreamRecord& head) override;
  void on_change();

  const Position confirmed_before_ = checker_.confirmed;
  const Duration confirm_period_ = world_.between(0s, 500ms);
  std::optional<StripedConsumer> consumer_;
  std::optional<Position> next_;
  Position confirmed_;
  Chain chain_;
  Time next_confirmation_;
  int64_t unreported_cost_ = 0;
};

}  // namespace seamgrid::simulator
