#include "pool/test_stream.testing.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/error.h"
#include "decode/reference.h"
#include "decode/segment_steps.h"
#include "model/fixtures.testing.h"
#include "rounds/codec.h"
#include "rounds/sample.testing.h"

namespace seamgrid {

PoolOptions test_pool_options(uint32_t units) {
  const char* program = std::getenv("SEAMGRID_PROGRAM");
  return {.units = units, .program = program != nullptr ? program : "build/seamgrid"};
}

void run_until(asio::io_context& io, const std::function<bool()>& done) {
  const Time deadline = Clock::now() + std::chrono::minutes(2);
  while (!done() && !testing::Test::HasFailure()) {
    if (Clock::now() > deadline) throw Error("the pool didn't finish in time");
    io.run_one_for(std::chrono::milliseconds(1));
  }
}

NoisyModel windowed_surface_code(uint32_t distance) {
  NoisyModel noisy = compile_noisy_model(surface_code_dem({.distance = distance}), "surface");
  noisy.model = noisy.model.with_windowing({.core = 4 * distance, .buffer = (distance + 1) / 2});
  return noisy;
}

void TestStream::add(const Shots& shots) {
  const Round total = shots.length * (shots.count - 1) + shots.last_sealed_after.value_or(shots.length);
  RoundLists defects;
  while (defects.rounds() < total) {
    const RoundLists shot = sample_shot(noisy_, shots.length, random_).defects;
    for (Round r = 0; r < shots.length && defects.rounds() < total; r++) defects.add_round(shot[r]);
  }
  if (shots.tamper) shots.tamper(defects);
  const RoundsView all = defects;
  for (Round first = 0; first < total; first += shots.length) {
    expect_shot({end_.round + first, end_.shot + first / shots.length, 0}, shots.length,
                all.slice(first, std::min(shots.length, total - first)));
  }

  const bool seal_apart = random_() % 2 == 0;
  for (Round sent = 0; sent < total;) {
    const auto rounds = static_cast<uint32_t>(std::min(1 + random_() % shots.max_batch, total - sent));
    Bytes code;
    encode_rounds(all.slice(sent, rounds), code);
    sent += rounds;
    const bool declared = !shots.starts_endless || sent + std::max(model().folding().tail, 1U) > shots.length;
    Extent extent{end_, rounds, declared ? shots.length : kEndless};
    const bool seals = sent == total && shots.last_sealed_after;
    extent.sealed = seals && !seal_apart;
    batches_.push_back({extent, Blob(std::move(code))});
    if (seals && seal_apart) batches_.push_back({{extent.end(), 0, extent.shot_length, true}});
    end_ = batches_.back().extent.end();
  }
}

void TestStream::expect_shot(const Position& first, Round length, RoundsView defects) {
  // The reference takes only valid rounds, so malformed ones are emptied, and fail the windows that hold
  // them.
  RoundLists valid;
  std::vector<Round> malformed;
  for (Round r = 0; r < defects.rounds(); r++) {
    const bool fits = fits_model(model(), {length, r, r + 1}, defects.slice(r, 1));
    valid.add_round(fits ? defects[r] : std::span<const uint32_t>());
    if (!fits) malformed.push_back(r);
  }
  const auto is_malformed = [&](const Slab& window) {
    return std::ranges::any_of(malformed, [&](Round r) { return r >= window.begin && r < window.end; });
  };
  for (Round begin = 0; begin < defects.rounds();) {
    const Segment segment = cut_short(segment_at(model().windowing(), length, begin), defects.rounds());
    Expected expected{.first = {first.round + begin, first.shot, begin},
                      .rounds = segment.end - begin,
                      .depends_until = first.round + segment.window.end};
    if (begin != 0 && segments_.back().edges) {
      const RoundLists& before = *segments_.back().edges;
      expected.carried_in = carried_edges(model().kind(begin - 1, length), before[before.rounds() - 1]);
    }
    if (!is_malformed(segment.window))
      expected.edges = reference_segment(model(), rule_, length, begin, 0, valid);
    if (expected.edges) expected.defects = defects.slice(begin, expected.rounds).all_items().size();
    segments_.push_back(std::move(expected));
    begin = segment.end;
  }
}

TestReader::TestReader(Decoders& pool, const TestStream& stream, DecodeOptions options, Round rounds)
    : stream_(stream), rounds_(rounds) {
  options.rule = stream.rule();
  options.on_room = [this] { feed(); };
  while (stream.segments().at(next_segment_).first != options.from) next_segment_++;
  const Round needed = first_needed_round(stream.model().windowing(), options.from);
  while (stream.batches().at(next_batch_).extent.end().round <= needed) next_batch_++;
  decoder_ = pool.open(pool.prepare(stream.model()), options, [this](const CorrectionBatch& batch) {
    check(batch);
    feed();
  });
  feed();
}

void TestReader::let_in(Round rounds) {
  rounds_ = rounds;
  feed();
}

void TestReader::feed() {
  while (next_batch_ < stream_.batches().size() &&
         stream_.batches()[next_batch_].extent.end().round <= rounds_ && decoder_->wants_more()) {
    decoder_->feed(stream_.batches()[next_batch_++]);
  }
}

void TestReader::check(const CorrectionBatch& batch) {
  ASSERT_FALSE(done());
  const std::vector<TestStream::Expected>& segments = stream_.segments();
  ASSERT_EQ(batch.extent.first, segments[next_segment_].first);
  EXPECT_EQ(batch.carried_in, segments[next_segment_].carried_in);
  uint64_t defects = 0;
  for (Round offset = 0; offset != batch.extent.rounds; offset += segments[next_segment_++].rounds) {
    const TestStream::Expected& expected = segments.at(next_segment_);
    SCOPED_TRACE(fmt::format("the segment at round {}", expected.first.round));
    ASSERT_LE(offset + expected.rounds, batch.extent.rounds);
    ASSERT_EQ(batch.failed, !expected.edges);
    RoundLists edges;
    decode_rounds(batch.edges.view(), offset, expected.rounds, edges);
    // After a malformed window, the reference's junction assumes edges that were never delivered.
    const size_t skip = expected.first.round_in_shot != 0 && !segments[next_segment_ - 1].edges ? 1 : 0;
    for (size_t r = skip; expected.edges && r < expected.rounds; r++) {
      ASSERT_TRUE(std::ranges::equal(edges[r], (*expected.edges)[r])) << "round " << r;
    }
    EXPECT_TRUE(expected.edges || edges.items.empty());
    defects += expected.defects;
  }
  EXPECT_EQ(batch.defects, defects);
  EXPECT_EQ(batch.depends_until, segments[next_segment_ - 1].depends_until);
  EXPECT_EQ(batch.extent.end(), done() ? stream_.end() : segments[next_segment_].first);
  failed_rounds += batch.failed ? batch.extent.rounds : 0;
  multi_unit_defects += batch.multi_unit_defects;
}

}  // namespace seamgrid
