#include <gtest/gtest.h>

#include "pool/test_stream.testing.h"
#include "rounds/codec.h"
#include "sweep/check/checker.h"
#include "sweep/run/fake_cluster.testing.h"

namespace seamgrid {
namespace {

constexpr Round kRounds = 2800;

/// Draws, decodes and checks at least `kRounds`, around that round. Each correction takes 3 ms.
std::pair<Deliveries, Delays> run_around(Round middle, Round shot_length) {
  const StreamPlan plan = small_plan(shot_length, 1e6);
  const Windowing& windowing = plan.device->model.windowing();
  const Extent all{.shot_length = shot_length};
  const Round step = shot_length == kEndless ? windowing.core : shot_length;
  const Position from = all.at((middle - kRounds / 2) / step * step);
  const Extent sent{all.at(first_needed_round(windowing, from)), kRounds + 140, shot_length};

  Sample sample;
  NoiseSampler().generate(*plan.device, plan.key, sent, sample);
  Bytes code;
  encode_rounds(sample.defects, code);
  Checker checker(plan, {});
  checker.expect({sent, Time::max(), Digest(*plan.device, sent, sample)});

  asio::io_context io;
  Pool pool(io, test_pool_options(1));
  const auto decoder =
      pool.open(pool.prepare(plan.device->model), {.from = from}, [&](const CorrectionBatch& batch) {
        const Time arrived = plan.clock(Time())->due(batch.depends_until - 1) + std::chrono::milliseconds(3);
        const Findings findings = checker.examine(batch, arrived);
        if (batch.extent.first == from)
          checker.resume({{.position = from, .delivered = from.round}, {}, findings.carried_in},
                         {from, 0, shot_length}, arrived);
        checker.accept(findings);
      });
  decoder->feed({sent, Blob(code)});
  run_until(io, [&] { return checker.deliveries().position.round >= from.round + kRounds; });
  return {checker.deliveries(), checker.delays()};
}

TEST(FarRounds, AreDrawnDecodedCheckedAndTimedLikeTheFirst) {
  for (const Round shot_length : {kEndless, Round{70}}) {
    for (const Round middle : {Round{1} << 31, Round{1} << 32, Round{70} << 32, Round{10'000'000'000'000}}) {
      SCOPED_TRACE(fmt::format("shots of {} rounds, around round {}", shot_length, middle));
      const auto [seen, delays] = run_around(middle, shot_length);
      EXPECT_EQ(seen.wrong, 0);
      EXPECT_GT(seen.delivered, middle);
      EXPECT_GT(seen.defects, kRounds);
      EXPECT_NEAR(to_seconds(delays.lag.quantile(0.001)), 3e-3, 1e-4);
      EXPECT_LT(delays.lag.max(), std::chrono::milliseconds(7));
    }
  }
}

}  // namespace
}  // namespace seamgrid
