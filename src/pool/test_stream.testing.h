#pragma once

#include <asio/io_context.hpp>
#include <random>

#include "model/compile.h"
#include "pool/pool.h"

namespace seamgrid {

/// Options that run the program under test as each unit.
PoolOptions test_pool_options(uint32_t units);

/// Runs `io` until `done`. Throws `Error` after two minutes.
void run_until(asio::io_context& io, const std::function<bool()>& done);

/// Its core is four times the distance, so that short shots have several segments and many junctions.
NoisyModel windowed_surface_code(uint32_t distance = 5);

/// A stream's batches, and what the reference decoder makes of each of its segments.
class TestStream {
 public:
  TestStream(NoisyModel noisy, Rule rule, uint64_t seed)
      : noisy_(std::move(noisy)), rule_(rule), random_(seed) {}

  struct Shots {
    Round length = 0;
    uint32_t count = 1;
    std::optional<Round> last_sealed_after;
    bool starts_endless = false;  ///< The first shot declares its length late.
    uint32_t max_batch = 50;      ///< Batches get random sizes up to this.
    /// Changes the sampled defects of all the shots. An index beyond the model makes its round malformed.
    std::function<void(RoundLists&)> tamper;
  };
  void add(const Shots& shots);

  const Model& model() const { return noisy_.model; }
  Rule rule() const { return rule_; }
  std::vector<RoundBatch>& batches() { return batches_; }
  const std::vector<RoundBatch>& batches() const { return batches_; }

  struct Expected {
    Position first;
    Round rounds = 0;
    Round depends_until = 0;
    uint64_t defects = 0;
    std::optional<RoundLists> edges;
    std::vector<EdgeIndex> carried_in;
  };
  const std::vector<Expected>& segments() const { return segments_; }
  Position end() const { return end_; }

 private:
  void expect_shot(const Position& first, Round length, RoundsView defects);

  NoisyModel noisy_;
  Rule rule_;
  std::mt19937_64 random_;
  std::vector<RoundBatch> batches_;
  std::vector<Expected> segments_;
  Position end_;
};

/// Feeds a `TestStream` to a pool as a node would, and compares each delivery with the reference.
class TestReader {
 public:
  /// `options.from` starts one of the stream's segments. At first it feeds only the batches within `rounds`.
  TestReader(Decoders& pool, const TestStream& stream, DecodeOptions options = {}, Round rounds = UINT64_MAX);

  void let_in(Round rounds);
  bool done() const { return next_segment_ == stream_.segments().size(); }
  size_t segments_read() const { return next_segment_; }
  uint64_t failed_rounds = 0;
  uint64_t multi_unit_defects = 0;

 private:
  void feed();
  void check(const CorrectionBatch& batch);

  const TestStream& stream_;
  Round rounds_;
  size_t next_batch_ = 0;
  size_t next_segment_ = 0;
  std::unique_ptr<StreamDecoder> decoder_;
};

}  // namespace seamgrid
