#include "pool/stream/legs.h"

#include <gtest/gtest.h>

#include <deque>

#include "model/fixtures.testing.h"
#include "pool/own_units.h"
#include "pool/pool_model.h"
#include "pool/test_stream.testing.h"
#include "pool/unit/box_run.h"
#include "rounds/codec.h"
#include "runtime/simulated_loop.testing.h"

namespace seamgrid::pool {
namespace {

using namespace std::chrono_literals;

struct Seen {
  uint32_t early_legs = 0;
  uint32_t first_legs = 0;
  uint32_t on_grids = 0;
  uint32_t refuted = 0;
  uint32_t whole = 0;
  std::vector<Round> last_legs;  ///< Their rounds.
};

/// How the units depart from what the pool expects of them.
struct Surprises {
  std::function<bool(const Leg&)> refutes = [](const Leg&) { return false; };
  uint64_t ns_per_byte = 1000;  ///< So slow that a small device's windows are long ones.
};

/// Does the real work on the test's thread, and answers after a simulated time.
class InlineUnits final : public OwnUnits {
 public:
  InlineUnits(SimulatedLoop& loop, const ModelStore& store, Handlers handlers, Seen& seen,
              const Surprises& surprises)
      : loop_(loop), models_(store), handlers_(std::move(handlers)), seen_(seen), surprises_(surprises) {}

  void start(std::vector<Order> orders, Priority, Time) override {
    const Order& order = orders.at(0);
    const auto model = models_.model(order.model);
    if (const Parcel* const parcel = std::get_if<Parcel>(&order.work)) {
      seen_.whole++;
      answer({order.attempt, correctors_[0].run(*model, order.rule, *parcel)}, parcel->input_bytes());
    } else if (const Junction* const junction = std::get_if<Junction>(&order.work)) {
      answer({order.attempt, correctors_[0].run(*model, *junction)}, 0);
    } else {
      run_boxes(order);
    }
  }

  uint32_t count() const override { return correctors_.size(); }
  uint32_t responsive() const override { return count(); }
  Duration backlog(Priority) const override { return {}; }
  bool accept(const PoolModel&, Time) override { return true; }
  std::vector<Running> running() const override { return {}; }
  void cancel(AttemptId, Time) override {}
  void relay(Relay) override {}
  void poll(Time) override {}
  void note_takers(Time) override {}
  void wake_units(Time) override {}
  void tick(Time) override {}
  bool has_work() const override { return false; }
  std::vector<pid_t> pids() const override { return {}; }
  double cpu_seconds() const override { return 0; }
  uint64_t restarts() const override { return 0; }
  std::string trouble() const override { return {}; }

 private:
  void run_boxes(Order order) {
    auto& box = std::get<BoxParcel>(order.work);
    seen_.whole += box.leg.is_whole();
    seen_.early_legs += box.leg.has_scout();
    seen_.first_legs += box.leg.has_scout() && box.leg.begin == 0;
    seen_.on_grids += box.leg.has_scout() && box.boxes > 1;
    if (!box.leg.is_whole() && !box.leg.has_scout())
      seen_.last_legs.push_back(box.parcel.input_end - box.parcel.input.front().first);
    std::deque<BoxRun> runs;
    const auto send = [&](const BoxHeader& header, ByteView body) { runs[header.to].receive(header, body); };
    for (; box.box < box.boxes; box.box++) runs.emplace_back(order, send);
    std::vector<std::optional<Answer>> answers(box.boxes);
    for (bool has_moved = true; std::exchange(has_moved, false);) {
      for (BoxIndex i = 0; i < box.boxes; i++) {
        if (answers[i] || !runs[i].is_ready()) continue;
        answers[i] = runs[i].advance(models_, correctors_[i]);
        has_moved = true;
      }
    }
    const bool refutes = box.leg.begin != 0 && surprises_.refutes(box.leg);
    for (BoxIndex i = 0; i < box.boxes; i++) {
      Answer its = answers[i].value_or(Answer{order.attempt});
      if (refutes) its = {.attempt = order.attempt, .mishap = Mishap::kRefuted};
      its.box = i;
      seen_.refuted += its.mishap == Mishap::kRefuted;
      answer(std::move(its), box.parcel.input_bytes() / box.boxes);
    }
  }

  void answer(Answer answer, size_t bytes) {
    answer.cpu_ns = surprises_.ns_per_byte * bytes;
    answer.round_ns = 1;
    loop_.post_after(std::chrono::nanoseconds(answer.cpu_ns), [this, answer] {
      handlers_.on_answer(Answer(answer));
      handlers_.on_quiet();
    });
  }

  SimulatedLoop& loop_;
  MappedModels models_;
  const Handlers handlers_;
  Seen& seen_;
  const Surprises& surprises_;
  std::array<Corrector, 4> correctors_;
};

class LegsTest : public testing::Test {
 protected:
  static constexpr uint32_t kCore = 1200;
  static constexpr uint32_t kBuffer = 500;

  static TestStream new_stream(Rule rule, double p_seam, uint32_t core = kCore) {
    NoisyModel noisy =
        compile_noisy_model(surface_code_dem({.distance = 13, .p_bulk = 0.008, .p_seam = p_seam}), "surface");
    noisy.model = noisy.model.with_windowing({.core = core, .buffer = kBuffer});
    TestStream stream(std::move(noisy), rule, 1);
    stream.add({.length = 50});  // It shows what a round costs.
    return stream;
  }

  /// Feeds it ten rounds in each `step`, and returns the rounds that failed.
  uint64_t read(const TestStream& stream, Duration step, const DecodeOptions& options = {}) {
    TestReader reader(pool_, stream, options, 0);
    for (Round round = 0; round < stream.end().round; loop_->run_for(step)) reader.let_in(round += 10);
    loop_->run_for(10s);
    EXPECT_TRUE(reader.done());
    return reader.failed_rounds;
  }

  const std::shared_ptr<SimulatedLoop> loop_ = std::make_shared<SimulatedLoop>();
  const std::shared_ptr<ModelStore> store_ = std::make_shared<ModelStore>();
  Seen seen_;
  Surprises surprises_;
  Pool pool_{
      {.loop = loop_,
       .prepare = [this](const Model& model) { return std::make_shared<const PoolModel>(store_, model); },
       .start_units =
           [this](Units::Handlers handlers) {
             return std::make_unique<InlineUnits>(*loop_, *store_, std::move(handlers), seen_, surprises_);
           }},
      LateWindows::kWait};
};

TEST_F(LegsTest, LeaveLittleOfASlowStreamsWindowsForTheirLastRounds) {
  TestStream stream = new_stream(Rule::kCorrelated, 0.05);
  stream.add({.length = 2 * kCore + kBuffer + 100, .max_batch = 20});
  read(stream, 10ms);
  EXPECT_EQ(seen_.whole, 1);
  EXPECT_GT(seen_.on_grids, 0);
  ASSERT_GE(seen_.last_legs.size(), 3);
  EXPECT_LT(seen_.last_legs[0], kCore / 8);
}

TEST_F(LegsTest, AreShortUnlessTheirScoutsAreLong) {
  const Model model = new_stream(Rule::kCorrelated, 0.05).model();
  const auto first_leg = [&](Duration round_cost) {
    LegPacer pacer(model, WindowSize(model));
    pacer.on_rounds(1000, 1000 * round_cost, Time());
    pacer.on_rounds(1000, 1000 * round_cost, Time() + 1s);
    const LegEnds ends = pacer.next({}, 2000, 100'000, 4, Time() + 1s).value();
    return std::pair(ends.own, ends.scout - ends.own);
  };
  EXPECT_NEAR(first_leg(10us).first, 400, 1);
  const auto [own, scout] = first_leg(60us);
  EXPECT_NEAR(own, 4 * scout, 4);
}

TEST_F(LegsTest, GiveTheReferencesEdgesThoughClustersOutlastTheScouts) {
  TestStream stream = new_stream(Rule::kPlain, 0.3);
  stream.add({.length = 2 * kCore, .max_batch = 20});
  read(stream, 10ms);
  EXPECT_GT(seen_.refuted, 0);
  read(stream, 10ms, {.from = stream.segments()[2].first});
}

TEST_F(LegsTest, OutliveASealAndALengthThatStretchesTheSegment) {
  TestStream stream = new_stream(Rule::kCorrelated, 0.05);
  stream.add({.length = kCore + kBuffer - 1, .starts_endless = true});
  stream.add({.length = 2 * kCore, .last_sealed_after = kCore + kBuffer - 1});
  read(stream, 10ms);
  EXPECT_GE(seen_.last_legs.size(), 2);
}

TEST_F(LegsTest, LeaveAMalformedWindowToOneUnit) {
  TestStream stream = new_stream(Rule::kCorrelated, 0.05);
  const auto spoil = [](RoundLists& defects) { defects.items[defects.starts[700] - 1] = 1 << 20; };
  stream.add({.length = kCore, .count = 2, .tamper = spoil});
  EXPECT_EQ(read(stream, 10ms), kCore);
  EXPECT_FALSE(seen_.last_legs.empty());
}

TEST_F(LegsTest, KeepWindowsThatComeAtOnceFromHoldingEveryUnit) {
  TestStream stream = new_stream(Rule::kCorrelated, 0.05, 2 * kCore);
  stream.add({.length = 4 * kCore, .max_batch = 1000});
  TestReader reader(pool_, stream, {}, stream.segments()[0].rounds);
  loop_->run_for(1s);
  reader.let_in(stream.end().round);
  loop_->run_for(10s);
  EXPECT_TRUE(reader.done());
  EXPECT_EQ(seen_.whole, 1);
  EXPECT_GT(seen_.early_legs, 2);
}

/// Shots that are too long for the reference. They repeat a few sampled rounds.
class LegsOfLongShots : public LegsTest {
 protected:
  static constexpr Round kLength =
      31'000;  ///< It goes in legs before any result has shown what a round costs.

  LegsOfLongShots() { sample_.add({.length = 200}); }

  /// The edges of each window, for a shot that is all there at once.
  std::vector<std::vector<uint32_t>> decode(const Windowing& windowing, Round length,
                                            bool background = false) {
    std::vector<std::vector<uint32_t>> edges;
    const auto decoder =
        pool_.open(pool_.prepare(sample_.model().with_windowing(windowing)),
                   {.rule = Rule::kCorrelated, .background = background}, [&](const CorrectionBatch& batch) {
                     EXPECT_FALSE(batch.failed);
                     RoundLists lists;
                     decode_rounds(batch.edges.view(), 0, batch.extent.rounds, lists);
                     edges.emplace_back(lists.items.begin(), lists.items.end());
                   });
    Round round = 0;
    const auto feed = [&](const RoundBatch& batch) {
      decoder->feed_under({{{round, 0, round}, batch.extent.rounds, length}, batch.defects}, nullptr);
      round += batch.extent.rounds;
    };
    const RoundBatch &first = sample_.batches().front(), &bulk = sample_.batches()[2],
                     &last = sample_.batches().back();
    length -= (length - first.extent.rounds - last.extent.rounds) % bulk.extent.rounds;
    for (feed(first); round + last.extent.rounds < length;) feed(bulk);
    feed(last);
    loop_->run_for(20s);
    return edges;
  }

  /// Its own shots bound the scouts.
  TestStream sample_{
      compile_noisy_model(surface_code_dem({.distance = 13, .rounds = 2000, .p_bulk = 0.008, .p_seam = 0.05}),
                          "surface"),
      Rule::kCorrelated, 1};
};

TEST_F(LegsOfLongShots, LeaveNoWindowUncut) {
  EXPECT_EQ(decode({kLength, kBuffer}, 3 * kLength).size(), 3);
  EXPECT_GT(seen_.early_legs, 0);
}

TEST_F(LegsOfLongShots, EndThoughNoScoutIsLongEnoughForTheLast) {
  surprises_.refutes = [](const Leg& leg) { return !leg.has_scout(); };
  const auto whole = decode({}, kLength, /*background=*/true);
  ASSERT_EQ(whole.size(), 1);
  EXPECT_TRUE(decode({}, kLength) == whole);
  EXPECT_GT(seen_.refuted, 0);
}

TEST_F(LegsOfLongShots, EndWhateverTheCostsAndWhicheverTranscriptsAreRefuted) {
  const auto whole = decode({}, kLength, /*background=*/true);
  ASSERT_EQ(whole.size(), 1);
  for (uint64_t seed = 0; seed < 4; seed++) {
    std::mt19937_64 random(seed);
    surprises_.refutes = [&](const Leg&) {
      surprises_.ns_per_byte = uint64_t{50} << random() % 8;
      return random() % 4 <= seed % 4;
    };
    EXPECT_TRUE(decode({}, kLength) == whole) << seed;
  }
  EXPECT_GE(seen_.refuted, 4);
}

TEST_F(LegsTest, StartAgainWhenTheModelChangesInMidWindow) {
  TestStream stream = new_stream(Rule::kCorrelated, 0.05);
  stream.add({.length = kCore});
  RoundLists edges;
  const auto decoder = pool_.open(pool_.prepare(new_stream(Rule::kCorrelated, 0.045).model()),
                                  {.rule = Rule::kCorrelated}, [&](const CorrectionBatch& batch) {
                                    edges.clear();
                                    decode_rounds(batch.edges.view(), 0, batch.extent.rounds, edges);
                                  });
  const auto later = pool_.prepare(stream.model());
  for (const RoundBatch& batch : stream.batches()) {
    decoder->feed_under(batch, seen_.early_legs == 0 ? nullptr : later);
    loop_->run_for(100ms);
  }
  EXPECT_EQ(seen_.first_legs + seen_.whole, 3) << "the short shot, and two starts on the long one";
  EXPECT_EQ(seen_.refuted, 0) << "only luck would show the change at a cut";
  EXPECT_TRUE(edges.items == stream.segments()[1].edges->items);
}

TEST_F(LegsTest, AreNotForRoundsThatComeFasterThanTheyAreDecodedOrHaveNoClock) {
  TestStream stream = new_stream(Rule::kCorrelated, 0.05);
  stream.add({.length = kCore});
  read(stream, 10ms, {.background = true});
  EXPECT_EQ(seen_.early_legs, 0);
  read(stream, 1us);
  EXPECT_TRUE(seen_.last_legs.empty());
}

}  // namespace
}  // namespace seamgrid::pool
