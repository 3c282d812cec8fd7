#include "device/program.h"

#include <gtest/gtest.h>

#include <random>

#include "client/live_cluster.testing.h"
#include "decode/reference.h"
#include "device/repetition_code.testing.h"
#include "pool/unit/corrector.h"
#include "rounds/codec.h"
#include "rounds/steering.h"

namespace seamgrid {
namespace {

/// A repetition code, whose block "loud" has ten times the errors in space.
class ProgramTest : public testing::Test {
 protected:
  static constexpr RepetitionCode kCode{9};

  /// In Stim's place. Each round's text starts with the chance of those errors.
  static std::string error_model_of(const std::string& circuit) {
    std::string dem;
    for (size_t at = circuit.find("#p="); at != circuit.npos;) {
      const std::string chance = circuit.substr(at + 3, 4);
      at = circuit.find("#p=", at + 1);
      dem += fmt::format("error({0}) D0\nerror({0}) D{1}\n", chance, kCode.checks() - 1);
      for (uint32_t c = 0; c < kCode.checks(); c++) {
        if (c != 0) dem += fmt::format("error({}) D{} D{}\n", chance, c - 1, c);
        if (at != circuit.npos) dem += fmt::format("error(0.01) D{} D{}\n", c, c + kCode.checks());
      }
      dem += fmt::format("shift_detectors {}\n", kCode.checks());
    }
    return dem;
  }

  /// Runs a shot of random blocks, and keeps its defects, slots and edges.
  void run_shot(Rule rule) {
    ProgramRun run(program_, {.rule = rule});
    run_shot(run);
  }
  void run_shot(ProgramRun& run) {
    Bytes data(kCode.qubits);
    Bytes checks(kCode.checks());
    defects_.clear();
    const auto add_round = [&](Bytes& bits, uint32_t wrong_in_100) {
      if (random_() % 3 == 0) data[random_() % data.size()] ^= 1;
      for (uint32_t c = 0; c < checks.size(); c++) {
        bits.push_back(data[c] ^ data[c + 1] ^ (random_() % 100 < wrong_in_100 ? 1 : 0));
        if (std::exchange(checks[c], bits.back()) != bits.back()) defects_.items.push_back(c);
      }
      defects_.end_round();
    };
    for (int use = 0; use < 100; use++) {
      const bool is_loud = use != 0 && random_() % 4 == 0;
      Bytes bits;
      for (int round = 0; round < (is_loud ? 4 : 1); round++) add_round(bits, 2);
      ASSERT_FALSE(run.append(use == 0 ? "start" : is_loud ? "loud" : "quiet", {bits}));
    }
    Bytes unused;
    add_round(unused, 0);
    ASSERT_FALSE(run.append("end", {data}));
    slots_.clear();
    edges_.clear();
    std::optional<bool> answer;
    while (!answer) {
      const std::optional<Update> update = run.read(kAges);
      ASSERT_TRUE(update && !update->failed);
      slots_.insert(slots_.end(), update->slots.begin(), update->slots.end());
      edges_.add_rounds(update->edges);
      answer = update->observable(0);
    }
    EXPECT_EQ(answer, false);
  }

  const std::vector<std::string> next_{"quiet", "loud", "end"};
  const Program program_ =
      Program(
          std::vector<Block>{{"start", "#p=0.01\n" + kCode.round(true), next_},
                             {"quiet", "#p=0.01\n" + kCode.round(false), next_},
                             {"loud", fmt::format("{0}{0}{0}{0}", "#p=0.10\n" + kCode.round(false)), next_},
                             {"end", "#p=0.01\n" + kCode.readout()}},
          error_model_of)
          .with_windowing({7, 3});
  std::mt19937_64 random_{1};
  RoundLists defects_;
  std::vector<uint32_t> slots_;
  RoundLists edges_;
};

TEST_F(ProgramTest, HasTheReferencesEdges) {
  for (const Rule rule : {Rule::kPlain, Rule::kCorrelated, Rule::kAccurate}) {
    run_shot(rule);
    RoundLists rounds;
    for (size_t r = 0; r < slots_.size(); r++, rounds.end_round()) {
      rounds.items.insert(rounds.items.end(), defects_[r].begin(), defects_[r].end());
      rounds.items.push_back(SteeringCode(program_.model()).slot_item(slots_[r]));
    }
    EXPECT_EQ(reference_shot(program_.model(), rule, slots_.size(), rounds), edges_);
  }
  EXPECT_THROW(ProgramRun(program_, {.rule = Rule::kEnsemble}), Error);
}

TEST_F(ProgramTest, NewNoiseReachesTheNodes) {
  const Program renewed =
      program_.with_noise(std::array{Block{"quiet", "#p=0.30\n" + kCode.round(false)}}, error_model_of);
  const auto edges_of = [&](ProgramRun&& run) {
    random_.seed(1);
    run_shot(run);
    return edges_;
  };
  const LiveCluster cluster;
  Client client(cluster.file());
  const RoundLists expected = edges_of(ProgramRun(renewed));
  EXPECT_EQ(edges_of(ProgramRun(renewed, {&client, {.name = "run"}})), expected);
  EXPECT_NE(edges_of(ProgramRun(program_)), expected);
}

TEST_F(ProgramTest, ACursorThatLostItsStateFailsOnlyItsShot) {
  const LiveCluster cluster;
  Client client(cluster.file());
  const DeviceOptions options{&client, {.name = "run"}};
  {
    ProgramRun run(program_, options);
    const Bytes checks(kCode.checks());
    for (int use = 0; use < 100; use++) ASSERT_FALSE(run.append(use == 0 ? "start" : "quiet", {checks}));
    ASSERT_FALSE(run.append("end", {Bytes(kCode.qubits)}));
  }
  {
    const auto consumer = client.open_consumer(options.stream);
    const Round core = program_.model().windowing().core;
    ASSERT_TRUE(consumer->read(kAges));
    consumer->confirm({.position = {core, 0, core}});
  }
  ProgramRun run(program_, options);
  for (bool has_ended = false; !has_ended;) {
    const Update update = run.read(kAges).value();
    EXPECT_TRUE(update.failed && update.outcomes.empty() && update.detector_pairs().empty());
    has_ended = update.ends_shot();
  }
  EXPECT_THROW(run.outcome(0), Error);
  run_shot(run);
  EXPECT_EQ(run.outcome(0), false);
}

TEST_F(ProgramTest, SlotsThatDontFitFailOnlyTheirWindows) {
  run_shot(kDefaultRule);
  const KernelModel model(program_.model());
  const SteeringCode code(program_.model());
  pool::Corrector corrector;
  int failures = 0;
  for (int trial = 0; trial < 300; trial++) {
    const uint32_t length = trial % 3 == 0 ? 1 + random_() % 20 : slots_.size();
    const size_t damaged = random_() % length;
    RoundLists rounds;
    for (size_t r = 0; r < length; r++, rounds.end_round()) {
      rounds.items.insert(rounds.items.end(), defects_[r].begin(), defects_[r].end());
      const uint32_t any = random_() % (program_.model().folding().slots() + 9);
      if (r != damaged || trial % 10 != 1)
        rounds.items.push_back(code.slot_item(r == damaged ? any : slots_[r]));
    }
    Bytes bytes;
    encode_rounds(rounds, bytes);
    const pool::Parcel parcel{{.rounds = length, .shot_length = length},
                              {{0, length, 0, Blob(bytes)}},
                              length,
                              std::vector<EdgeIndex>()};
    Round failed = 0;
    for (const CorrectionBatch& batch : corrector.run(model, kDefaultRule, parcel).batches)
      failed += batch.failed ? batch.extent.rounds : 0;
    EXPECT_LE(failed, 20);
    failures += failed != 0 ? 1 : 0;
  }
  EXPECT_GT(failures, 250);
}

}  // namespace
}  // namespace seamgrid
