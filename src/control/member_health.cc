#include "control/member_health.h"

namespace seamgrid {

void MemberHealth::ask(std::map<NodeId, Member> nodes, std::function<void(const News&)> then) {
  const std::lock_guard lock(mutex_);
  questions_.push_back({std::move(nodes), std::move(then)});
}

void MemberHealth::doubt() { ++doubts_; }

MemberHealth::News MemberHealth::news() const { return news_at(host_.now(), doubts_); }

MemberHealth::News MemberHealth::news_at(Time time, uint64_t doubts) const {
  const std::lock_guard lock(mutex_);
  News news;
  for (const auto& [id, verdict] : verdicts_) {
    if (time - verdict.given > kTrustedFor || (verdict.is_fit && verdict.doubts < doubts)) continue;
    news.asked.insert(id);
    if (!verdict.is_fit) news.unfit.insert(id);
    if (!verdict.is_fit && verdict.can_save) news.without_quorum.insert(id);
  }
  return news;
}

Duration MemberHealth::step() {
  std::vector<Question> questions;
  {
    const std::lock_guard lock(mutex_);
    questions.swap(questions_);
  }
  const Time start = host_.now();
  const uint64_t doubts = doubts_;
  const News known = news_at(start, doubts);
  std::map<NodeId, Member> nodes;
  for (Question& question : questions) nodes.merge(question.nodes);
  std::erase_if(nodes, [&](const auto& node) { return known.asked.contains(node.first); });
  if (!nodes.empty()) {
    const std::map<NodeId, EtcdReport> reports = host_.survey(nodes);
    const std::lock_guard lock(mutex_);
    for (const auto& [id, member] : nodes) {
      const auto found = reports.find(id);
      const bool can_save = found != reports.end() && !found->second.is_full;
      verdicts_[id] = {host_.now(), can_save && !found->second.lost_quorum, doubts, can_save};
    }
  }
  const News news = news_at(start, doubts);
  for (const Question& question : questions) question.then(news);
  return std::chrono::hours(1);
}

}  // namespace seamgrid
