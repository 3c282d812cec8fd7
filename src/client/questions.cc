#include "client/questions.h"

#include <set>

#include "control/http.h"
#include "protocol/node_link.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;
using Outcome = wire::Answer::Outcome;

// How long to wait before asking another node, if the last one asked...
constexpr Duration kAfterUnavailable = 50ms;  // ...said so,
constexpr Duration kAfterSuspicion = 100ms;   // ...or has fallen silent.

}  // namespace

Questions::Waiter::Waiter(Questions& questions) : questions(questions), number(++questions.last_number_) {
  questions.waiting_[number] = this;
}

Questions::Waiter::~Waiter() { questions.waiting_.erase(number); }

Questions::Answered Questions::ask_any(const wire::Question::Body& question, size_t affinity,
                                       const Patience& patience, std::vector<NodeId> preferred) {
  const Time deadline = patience.deadline();
  std::unique_lock lock(mutex_);
  Waiter waiter(*this);
  std::optional<NodeId> asked;
  std::set<NodeId> owing;
  Time asked_at;
  Time ask_again;
  std::string last_reason = "no answer";
  for (Time now = Clock::now(); now < deadline; now = Clock::now()) {
    for (Answered& answered : std::exchange(waiter.answers, {})) {
      if (answered.answer.outcome == Outcome::kRefused) throw Error("{}", answered.answer.reason);
      if (answered.answer.outcome != Outcome::kUnavailable) return std::move(answered);
      last_reason = answered.answer.reason;
      owing.erase(answered.by);
      if (answered.by == asked) ask_again = now + kAfterUnavailable;
    }
    if (!nodes_.rejection.empty()) throw Error("{}", nodes_.rejection);
    std::vector<NodeId> usable = usable_nodes();
    if (asked && std::ranges::count(usable, *asked) == 0) {
      ask_again = std::min(ask_again, asked_at + kAfterSuspicion);
    }
    if (now >= ask_again && !usable.empty()) {
      const auto owes = [&](NodeId node) { return owing.contains(node); };
      if (!std::ranges::all_of(usable, owes)) std::erase_if(usable, owes);
      const auto favourite = std::ranges::find_first_of(preferred, usable);
      asked = favourite != preferred.end() ? *favourite : usable[affinity++ % usable.size()];
      std::erase(preferred, *asked);
      owing.insert(*asked);
      asked_at = now;
      ask_again = now + patience.for_one_try();  // It may seem well, but be cut off from the others.
      queue_.send(*asked, wire::Question{waiter.number, question});
    }
    waiter.changed.wait_until(lock, ask_again > now ? std::min(ask_again, deadline) : deadline);
  }
  throw Unavailable("the cluster doesn't answer ({}{}). Check it with `seamgrid status`", last_reason,
                    describe_troubles());
}

std::vector<Questions::Answered> Questions::ask_all(const wire::Question::Body& question, Time deadline) {
  std::unique_lock lock(mutex_);
  Waiter waiter(*this);
  for (const Node& node : nodes_.all) queue_.send(node.id, wire::Question{waiter.number, question});
  const auto settled = [&](const Node& node) {
    return !node.trouble.empty() || std::ranges::count(waiter.answers, node.id, &Answered::by) != 0;
  };
  waiter.changed.wait_until(lock, deadline, [&] { return std::ranges::all_of(nodes_.all, settled); });
  return std::move(waiter.answers);
}

wire::Answer Questions::ask_apart(NodeId node, wire::Question::Body question, const Patience& patience) {
  std::unique_lock lock(mutex_);
  const auto found = std::ranges::find(nodes_.all, node, &Node::id);
  if (found == nodes_.all.end()) return {.outcome = Outcome::kUnavailable};
  const Address address = found->address;
  lock.unlock();
  wire::Answer answer = ask_once(address, tls_, {cluster_name_, node}, std::move(question),
                                 std::min(patience.left(), kTransferTimeout),
                                 patience.for_one_try(kBriefPatience, kHangUpAfter));
  if (answer.outcome == Outcome::kRefused) throw Error("{}", answer.reason);
  return answer;
}

std::string Questions::troubles() const {
  const std::lock_guard lock(mutex_);
  return describe_troubles();
}

void Questions::set_nodes(Nodes nodes) {
  const std::lock_guard lock(mutex_);
  if (nodes == nodes_) return;
  nodes_ = std::move(nodes);
  for (const auto& [number, waiter] : waiting_) waiter->changed.notify_one();
}

void Questions::on_answer(NodeId from, wire::Answer answer) {
  revision_heard_ = answer.revision;
  const std::lock_guard lock(mutex_);
  const auto found = waiting_.find(answer.number);
  if (found == waiting_.end()) return;
  found->second->answers.push_back({from, std::move(answer)});
  found->second->changed.notify_one();
}

std::vector<NodeId> Questions::usable_nodes() const {
  std::vector<NodeId> usable;
  for (const Node& node : nodes_.all) {
    if (node.usable) usable.push_back(node.id);
  }
  return usable;
}

std::string Questions::describe_troubles() const {
  std::string text;
  for (const Node& node : nodes_.all) {
    if (node.usable) continue;
    text += fmt::format("; node {} at {}: {}", node.id, to_string(node.address),
                        node.trouble.empty() ? "silent" : node.trouble);
  }
  return text;
}

}  // namespace seamgrid
