#pragma once

// A user's code on the two ends of a stream. Each reports all that it is told to the stream's checker.

#include "client/core/consumer_core.h"
#include "sim/bugs.testing.h"
#include "sim/checker.testing.h"

namespace seamgrid::simulator {

class StripedChecker;

/// Planted in the way that a job's stream moves. See `Bug`.
enum class MoveBug : uint8_t { kNone, kReadsAgainWhatABatonCounts, kHidesItsDelays };

struct StreamOptions {
  size_t model = 0;  ///< Below `Shots::kModels`.
  Rule rule = Rule::kPlain;
  /// A job's stream has this rate, but the batches that its generator chooses.
  uint32_t batch_rounds = 10;
  Duration batch_period = 10ms;
  Duration confirm_period = 500ms;
  std::string user;  ///< Empty for the default one.
  bool background = false;
  MoveBug bug = MoveBug::kNone;
};

/// A stream as its user sees it, through any number of clients. The user opens it, feeds it on a clock and
/// reads it. Once `closing` is set, they close it, read it to the end, and delete it.
struct Stream {
  enum class Stage : uint8_t { kOpening, kRunning, kDeleting, kDeleted };

  Stream(std::string name, const StreamOptions& options)
      : options(options), checker(std::move(name), options.model, options.rule) {}

  /// When the rounds before this one have all been measured.
  Time due(Round end) const { return opened_at + options.batch_period * int64_t(end) / options.batch_rounds; }
  Time next_batch_after(Time now) const {
    return now + options.batch_period - (now - opened_at) % options.batch_period;
  }
  /// Of a batch that has just come, and starts at `first`.
  void note_lag(const Position& first, const CorrectionBatch& batch, Time now);

  const StreamOptions options;
  StreamChecker checker;
  bool closing = false;
  bool is_read = true;  ///< While it isn't, the stream has no consumer.

  Stage stage = Stage::kOpening;
  Time asked_at;
  Time opened_at;  ///< Round 0 was due then.
  /// From the last round that a correction depends on being due to its delivery, for the first of each new
  /// batch. Anyone may clear it.
  std::vector<Duration> lags;
  uint64_t refused_rounds = 0;
  // That were ever made. One may be fenced only if there was another.
  uint32_t producers = 0;
  uint32_t consumers = 0;
  std::optional<NodeId> generator;  ///< Of a job's stream: the last that opened it.
  /// Set for a job's striped stream's head and substreams. It judges their corrections and cursors.
  std::shared_ptr<StripedChecker> striped;
  std::optional<uint32_t> substream;
};

/// By a newer end, or by the deletion of a job's stream. Any other failure throws `Violation`.
bool is_fenced(World& world, const StreamEnd& end, const Stream& stream, uint32_t rivals);

class Producer {
 public:
  Producer(World& world, ClientCore& core, Stream& stream, const StreamRecord& record);

  bool is_open() const { return end_.has_value(); }
  bool is_fenced() const;
  /// Appends the rounds that are due, or closes the stream.
  void feed(bool may_close);

 private:
  void on_change();

  World& world_;
  Stream& stream_;
  Position acknowledged_;  ///< Until it is open, to any producer before this one was made.
  ProducerCore core_;
  std::optional<Position> end_;  ///< Of all that it has appended.
  uint64_t seals_ = 0;
  Round refused_ = 0;
  bool is_sealing_ = false;
};

class Consumer {
 public:
  Consumer(World& world, ClientCore& core, Stream& stream, const StreamRecord& record);

  bool is_open() const { return next_.has_value(); }
  bool is_fenced() const;
  /// It has read a closed stream to its end.
  bool is_done() const { return is_done_; }
  /// Saves its cursor, if that is due.
  void confirm();

 private:
  void on_change();
  void on_corrections(const CorrectionBatch& batch);

  World& world_;
  Stream& stream_;
  Position confirmed_;  ///< Until it is open, by any consumer before this one was made.
  ConsumerCore core_;
  std::optional<Position> next_;
  Chain chain_;
  Time next_confirmation_;
  int64_t unreported_cost_ = 0;
  bool is_done_ = false;
};

}  // namespace seamgrid::simulator
