// Splits a stream, lets its substreams lose their tails, decodes them as a node does, and merges them. The
// result must be the reference's for the same stream unstriped.

#include "stripes/merger.h"

#include <gmock/gmock.h>

#include <random>

#include "base/error.h"
#include "decode/reference.h"
#include "decode/segment_steps.h"
#include "model/fixtures.testing.h"
#include "rounds/codec.h"
#include "rounds/sample.testing.h"
#include "stripes/splitter.h"

namespace seamgrid {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

enum class Bug { kNone, kNoLeadIn, kShortLeadIn, kNoStub, kVoidStripe, kTrimsStub };

struct Setting {
  NoisyModel noisy;
  Rule rule = kDefaultRule;
  Round shot_length = kEndless;
};

NoisyModel surface_code(Windowing windowing) {
  NoisyModel noisy = compile_noisy_model(surface_code_dem({.distance = 4, .p_bulk = 0.01}), "surface");
  noisy.model = noisy.model.with_windowing(windowing);
  return noisy;
}

/// A repetition code whose noise and edges differ in each of three rounds.
NoisyModel code_of_period_3() {
  const auto round = [](double p, double p_last) {
    std::string text = fmt::format("error({}) D0 L0\nerror({}) D5\n", p, p_last);
    for (int x = 0; x < 6; ++x) text += fmt::format("detector({}, 0) D{}\n", x, x);
    for (int x = 0; x < 5; ++x) text += fmt::format("error({}) D{} D{}\n", p, x, x + 1);
    return text;
  };
  std::string text = "repeat 30 {\n";
  for (int phase = 0; phase < 3; ++phase) {
    const double p = 0.02 + 0.05 * phase;
    text += round(p, phase == 1 ? 0.9 : p);
    for (int x = 0; x < 6; ++x) {
      if ((x + phase) % 3 != 0) text += fmt::format("error({}) D{} D{}\n", 0.15 - p, x, x + 6);
    }
    text += "shift_detectors(0, 1) 6\n";
  }
  NoisyModel noisy = compile_noisy_model(text + "}\n" + round(0.01, 0.01), "period 3");
  noisy.model = noisy.model.with_windowing({7, 2});
  return noisy;
}

Blob code_of(RoundsView rounds) {
  Bytes code;
  encode_rounds(rounds, code);
  return Blob(std::move(code));
}

/// What a node makes of a log that has been closed: a batch for each segment.
std::vector<CorrectionBatch> decode_log(const KernelModel& kernel, Rule rule,
                                        const std::vector<RoundBatch>& log) {
  const Model& model = kernel.model();
  RoundLists defects;
  std::map<uint64_t, Extent> shots;
  std::optional<Extent> previous;
  for (const auto& [extent, code] : log) {
    check_follows(model, std::exchange(previous, extent), extent);
    decode_rounds(code.view(), 0, extent.rounds, defects);
    for (Round i = 0; i < extent.rounds; ++i) {
      Extent& shot = shots.try_emplace(extent.at(i).shot, Extent{extent.at(i)}).first->second;
      ++shot.rounds;
      shot.shot_length = extent.shot_length;
    }
  }
  std::vector<CorrectionBatch> batches;
  SegmentSteps steps;
  for (const auto& [number, shot] : shots) {
    Corrections out{.carried = std::vector<EdgeIndex>()};
    for (Round begin = 0; begin < shot.rounds; begin += batches.back().extent.rounds) {
      const Segment segment = cut_short(segment_at(model.windowing(), shot.shot_length, begin), shot.rounds);
      const SegmentInput input{segment, RoundsView(defects).slice(shot.first.round + segment.window.begin,
                                                                  segment.window.rounds())};
      CorrectionBatch& batch = batches.emplace_back(CorrectionBatch{
          .extent = {shot.at(begin), static_cast<uint32_t>(segment.end - begin), shot.shot_length,
                     segment.end == shot.rounds && segment.end != shot.shot_length},
          .carried_in = *out.carried,
          .depends_until = shot.first.round + segment.window.end});
      out.rounds.clear();
      steps.decode(kernel, rule, {&input, 1}, out, [&](size_t, bool is_done) { batch.failed = !is_done; });
      batch.edges = code_of(out.rounds);
    }
  }
  return batches;
}

class Story {
 public:
  Story(const Setting& setting, const KernelModel& kernel, uint64_t seed, Bug bug)
      : setting_(setting), kernel_(kernel), random_(seed), bug_(bug) {}

  /// Throws `Error` if the merged stream isn't the reference's.
  void run() {
    produce();
    std::vector<Round> ends;
    for (std::vector<RoundBatch>& log : logs_) {
      if (loses_tails_ && below(2) == 0) lose_tail(log);
      ends.push_back(log.empty() ? 0 : log.back().extent.end().round);
      decoded_.push_back(decode_log(kernel_, setting_.rule, log));
    }
    end_ = striping_.joint_end(ends) - start_.round;
    EXPECT_TRUE(loses_tails_ || end_ == lengths_.size());
    read_from(start_);
    if (!delivered_.empty() && below(2) == 0) {
      delivered_.resize(delivered_.size() - 1 - below(std::min<size_t>(delivered_.size(), 4)));
      read_from(delivered_.empty() ? start_ : delivered_.back().extent.end());
    }
    compare();
  }

 private:
  uint64_t below(uint64_t bound) { return random_() % bound; }

  /// It may end within a batch, as if that had been sent in two.
  void lose_tail(std::vector<RoundBatch>& log) {
    log.resize(log.size() - below(log.size() + 1) / (1 + below(2)));
    if (log.empty() || log.back().extent.rounds == 1) return;
    Extent& last = log.back().extent;
    last.rounds -= below(std::min<Round>(last.rounds, striping_.stub_rounds + 1));
    last.sealed = false;
  }

  void produce() {
    const Round finite = setting_.shot_length;
    const Round step = finite != kEndless ? finite : model_.windowing().core;
    striping_ = Striping::of(model_, finite, 2 + below(3), start_, step * (1 + below(4)));
    if (bug_ == Bug::kNoLeadIn) striping_.repeat_rounds = 0;
    if (bug_ == Bug::kShortLeadIn) --striping_.repeat_rounds;
    // Most stories end near a stripe's end.
    Round total = striping_.end(1 + below(8)) - start_.round + below(below(2) == 0 ? 5 : 3 * step) - 2;
    const bool declares = finite == kEndless && below(2) == 0;
    while (declares && !model_.allows_length(total)) ++total;
    const Round declared_at = total - (declares ? std::max(model_.folding().tail, 1U) + below(step) : 0);
    Round drawn = finite != kEndless ? finite : declares ? total : total + model_.folding().slots();
    while (!model_.allows_length(drawn)) ++drawn;
    while (defects_.rounds() < total)
      defects_.add_rounds(sample_shot(setting_.noisy, drawn, random_).defects);

    StripeSplitter splitter(striping_);
    logs_.resize(striping_.substreams);
    for (Round first = 0; first < total; first = lengths_.size()) {
      const Round end = std::min(total, first + 1 + below(below(3) != 0 ? 3 * step : 4));
      lengths_.resize(end, end > declared_at ? total : finite);
      const Extent extent{striping_.position(start_.round + first), static_cast<uint32_t>(end - first),
                          lengths_.back()};
      for (auto& piece : splitter.split({extent, code_of(RoundsView(defects_).slice(first, end - first))}))
        logs_[piece.substream].push_back(std::move(piece.batch));
    }
  }

  /// The substream's next few segments as one batch, as a node may group them.
  CorrectionBatch take(std::span<const CorrectionBatch>& left) {
    CorrectionBatch batch = left.front();
    for (left = left.subspan(1); !left.empty() && below(3) != 0; left = left.subspan(1)) {
      const CorrectionBatch& more = left.front();
      if (batch.extent.sealed || more.failed != batch.failed) break;
      Bytes code(batch.edges.view().begin(), batch.edges.view().end());
      code.insert(code.end(), more.edges.view().begin(), more.edges.view().end());
      batch.edges = Blob(std::move(code));
      batch.extent.rounds += more.extent.rounds;
      batch.extent.sealed = more.extent.sealed;
      batch.depends_until = more.depends_until;
    }
    if (bug_ == Bug::kVoidStripe) batch.depends_until += striping_.width;
    return batch;
  }

  void read_from(const Position& cursor) {
    std::vector<std::span<const CorrectionBatch>> left(decoded_.begin(), decoded_.end());
    for (uint32_t i = 0; i < left.size(); ++i) {
      const Round passed = cursor.round + (bug_ == Bug::kTrimsStub ? striping_.stub_rounds : 0);
      const Position trimmed = below(4) != 0 ? striping_.trim_point(i, passed) : Position();
      while (!left[i].empty() && left[i].front().extent.end() <= trimmed) left[i] = left[i].subspan(1);
    }
    for (StripeMerger merger(model_, striping_, cursor); !merger.is_over();) {
      if (std::optional<CorrectionBatch> batch = merger.next()) {
        delivered_.push_back(*std::move(batch));
      } else if (!left[merger.awaited()].empty()) {
        merger.add(take(left[merger.awaited()]));
      } else if (bug_ != Bug::kNoStub) {
        merger.add_end();
      } else {
        return;
      }
    }
  }

  void compare() const {
    const Round length = end_ == 0 ? setting_.shot_length : lengths_[end_ - 1];
    const Round longest = setting_.shot_length != kEndless ? setting_.shot_length : end_;
    RoundLists expected;
    for (Round first = 0; first < end_; first += longest) {
      const RoundsView shot = RoundsView(defects_).slice(first, std::min(longest, end_ - first));
      expected.add_rounds(reference_shot(model_, setting_.rule, length, shot).value());
    }
    RoundLists edges;
    for (const CorrectionBatch& batch : delivered_) {
      const Round at = edges.rounds();
      const Round in_shot = batch.extent.first.round_in_shot;
      const std::vector<EdgeIndex> carried =
          in_shot == 0 ? std::vector<EdgeIndex>()
                       : carried_edges(model_.kind(in_shot - 1, length), edges[at - 1]);
      if (batch.failed || batch.carried_in != carried) throw Error("round {} follows no correction", at);
      decode_rounds(batch.edges.view(), 0, batch.extent.rounds, edges);
      if (bug_ != Bug::kNone) continue;
      const bool ends_shot = batch.extent.end().round_in_shot == 0;
      EXPECT_EQ(batch.depends_until - start_.round,
                std::min(end_, edges.rounds() + (ends_shot ? 0 : model_.windowing().buffer)));
    }
    if (edges != expected) throw Error("{} rounds aren't the reference's {}", edges.rounds(), end_);
    if (end_ != 0 && delivered_.back().extent.end().round_in_shot != 0) throw Error("the shot isn't sealed");
  }

  const Setting& setting_;
  const KernelModel& kernel_;
  const Model& model_ = kernel_.model();
  std::mt19937_64 random_;
  const Bug bug_;
  const Position start_ = below(2) == 0 ? Position() : Position{below(1000), below(10), 0};
  const bool loses_tails_ = below(3) != 0;
  Striping striping_;
  RoundLists defects_;
  std::vector<Round> lengths_;  ///< By round: the shot length that its batch declared.
  std::vector<std::vector<RoundBatch>> logs_;
  std::vector<std::vector<CorrectionBatch>> decoded_;
  Round end_ = 0;
  std::vector<CorrectionBatch> delivered_;
};

std::vector<std::string> faults_of(const Setting& setting, uint64_t stories, Bug bug = Bug::kNone) {
  const KernelModel kernel(setting.noisy.model);
  std::vector<std::string> faults;
  for (uint64_t seed = 0; seed < stories; ++seed) {
    try {
      Story(setting, kernel, seed, bug).run();
    } catch (const Error& error) {
      faults.push_back(fmt::format("story {}: {}", seed, error.what()));
    }
  }
  return faults;
}

TEST(Stripes, AnEndlessShotGetsTheEdgesOfOneStream) {
  EXPECT_THAT(faults_of({surface_code({16, 3})}, 150), testing::IsEmpty());
  EXPECT_THAT(faults_of({surface_code({4, 5})}, 200), testing::IsEmpty());
  EXPECT_THAT(faults_of({surface_code({2, 1}), Rule::kPlain}, 100), testing::IsEmpty());
  EXPECT_THAT(faults_of({surface_code({9, 3}), Rule::kAccurate}, 60), testing::IsEmpty());
  EXPECT_THAT(faults_of({surface_code({12, 4}), Rule::kEnsemble}, 20), testing::IsEmpty());
  EXPECT_THAT(faults_of({code_of_period_3()}, 200), testing::IsEmpty());
}

TEST(Stripes, FiniteShotsGetTheEdgesOfOneStream) {
  EXPECT_THAT(faults_of({surface_code({4, 2}), kDefaultRule, 13}, 100), testing::IsEmpty());
  const NoisyModel toric = compile_noisy_model(toric_code_dem(4, 6, 0.02), "toric");
  EXPECT_THAT(faults_of({toric, kDefaultRule, toric.model.source_length()}, 100), testing::IsEmpty());
}

TEST(Stripes, TheStoriesCatchEachPlantedBug) {
  const Setting setting{surface_code({9, 3})};
  for (const Bug bug : {Bug::kNoLeadIn, Bug::kShortLeadIn, Bug::kNoStub, Bug::kVoidStripe, Bug::kTrimsStub})
    EXPECT_THAT(faults_of(setting, 120, bug), testing::Not(testing::IsEmpty())) << static_cast<int>(bug);
}

TEST(Stripes, AMalformedCodeThatMustBeCutIsRefusedAndLosesNothing) {
  const NoisyModel noisy = surface_code({4, 2});
  const Striping striping = Striping::of(noisy.model, kEndless, 2);
  const Extent extent{{}, static_cast<uint32_t>(striping.end(0) + 1)};
  RoundLists rounds;
  rounds.starts.resize(extent.rounds + 1);
  StripeSplitter splitter(striping);
  EXPECT_THROW(splitter.split({extent, code_of(RoundsView(rounds).slice(0, extent.rounds - 1))}), Error);
  // The first stripe, and the second one's pad, lead-in and first round.
  EXPECT_EQ(splitter.split({extent, code_of(rounds)}).size(), 4);
}

TEST(Stripes, WhatCannotBeStripedIsRefusedWithTheCause) {
  const Model model = surface_code({4, 2}).model;
  const Model toric = compile_noisy_model(toric_code_dem(4, 6, 0.02), "toric").model;
  EXPECT_THAT([&] { Striping::of(model.steered(Steering::kWeights), kEndless, 2); },
              ThrowsMessage<Error>(HasSubstr("soft input")));
  EXPECT_THAT([&] { Striping::of(toric, kEndless, 2); }, ThrowsMessage<Error>(HasSubstr("can't be endless")));
  EXPECT_THAT([&] { Striping::of(model, kEndless, 65); }, ThrowsMessage<Error>(HasSubstr("2 to 64")));
  EXPECT_THAT([] { Striping{.substreams = 2}.check(); }, ThrowsMessage<Error>(HasSubstr("malformed")));
}

}  // namespace
}  // namespace seamgrid
