#include "log/punctuality.h"

#include <utility>

namespace seamgrid::roundlog {
namespace {

// Together, these give a memory of about 2 s.
constexpr Duration kJudgeEvery = std::chrono::milliseconds(125);
constexpr double kKeptShare = 15.0 / 16;
/// Of a node's answers, beyond twice the best node's. A client that stalls finds all late, and so blames
/// none.
constexpr double kMostLateShare = 0.04;
/// Each node is credited with so many prompt answers, so that one late one proves nothing.
constexpr double kCredit = 32;

}  // namespace

void Punctuality::note_answer(NodeId node, bool is_late, Time now) {
  Answers& answers = answers_[node];
  answers.all++;
  answers.late += is_late ? 1 : 0;
  if (now < next_judgement_) return;
  next_judgement_ = now + kJudgeEvery;
  judge();
}

void Punctuality::judge() {
  std::erase_if(answers_, [](const auto& entry) { return entry.second.all < 1; });
  const auto late_share = [](const Answers& answers) { return answers.late / (answers.all + kCredit); };
  double best = 1;
  for (const auto& [node, answers] : answers_) best = std::min(best, late_share(answers));
  std::vector<NodeId> unsteady;
  for (auto& [node, answers] : answers_) {
    if (late_share(answers) > 2 * best + kMostLateShare / (is_unsteady(node) ? 2 : 1))
      unsteady.push_back(node);
    answers = {answers.all * kKeptShare, answers.late * kKeptShare};
  }
  if (std::exchange(unsteady_, unsteady) != unsteady) changes_++;
}

}  // namespace seamgrid::roundlog
