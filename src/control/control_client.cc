#include "control/control_client.h"

#include <algorithm>
#include <random>

#include "base/random.h"

namespace seamgrid {
namespace {

constexpr Duration kPromptWithin = std::chrono::milliseconds(250);

/// None of a small cluster's.
std::map<NodeId, Member> a_few_of_many(const std::map<NodeId, Member>& nodes) {
  constexpr size_t kFew = 3;
  std::map<NodeId, Member> few;
  if (nodes.size() > 3 * kFew)
    std::ranges::sample(nodes, std::inserter(few, few.end()), kFew, std::mt19937_64(random_id()));
  return few;
}

/// The node that is asked plans the change, and an earlier program has that release's mistakes.
auto upgraded_first(const std::map<NodeId, Answer<EtcdReport>>& answers) {
  std::vector<std::pair<NodeId, Answer<EtcdReport>>> ordered(answers.begin(), answers.end());
  std::ranges::stable_partition(ordered, [](const auto& each) {
    const std::optional<EtcdReport>& report = each.second.reply;
    return report && !report->lost_quorum && report->program >= kProgramVersion;
  });
  return ordered;
}

}  // namespace

std::string ControlClient::Link::post(const ControlRequest& request, Duration timeout) {
  HttpReply reply = http_.post(fmt::format("/control/{}", kControlVersion),
                               std::string(text_of(pack(request))), kControlContentType, timeout);
  if (reply.status == kHttpRefused) throw Error("{}", reply.body);
  if (reply.status != 200) throw Unavailable("node {}: {}", node_, reply.body.substr(0, 300));
  return std::move(reply.body);
}

void ControlClient::Link::check_release(const EtcdReport& report) {
  if (report.program < kOldestProgram) throw Error("{}", kNodeIsTooOld);
}

std::map<NodeId, EtcdReport> ControlClient::survey(const std::map<NodeId, Member>& nodes) const {
  std::map<NodeId, EtcdReport> reports;
  for (auto& [id, answer] : ask_all<EtcdReport>(nodes, EtcdReportRequest{}, std::chrono::seconds(1))) {
    if (answer.reply) reports[id] = std::move(*answer.reply);
  }
  return reports;
}

Catalog ControlClient::change(const std::map<NodeId, Member>& nodes, const CatalogChange& change) const {
  using std::chrono::seconds;
  const Time deadline = Clock::now() + seconds(30);
  // Each node that is asked costs a handshake, and one that is silent costs the whole patience.
  for (const auto& [id, answer] :
       ask_all<EtcdReport>(a_few_of_many(nodes), EtcdReportRequest{}, kPromptWithin)) {
    try {
      if (answer.reply && !answer.reply->lost_quorum && answer.reply->program >= kProgramVersion)
        return ask<Catalog>(nodes.at(id), change, seconds(10));
    } catch (const Unavailable&) {
      break;
    }
  }
  for (Duration patience = seconds(1);;) {
    const Time asked = Clock::now();
    std::string failure = "no node answers; is the cluster running?";
    bool any_answers = false;
    bool any_refuses = false;
    for (const auto& [id, answer] :
         upgraded_first(ask_all<EtcdReport>(nodes, EtcdReportRequest{}, patience))) {
      if (!answer.reply) {
        if (!any_answers && !any_refuses) failure = answer.failure;
        any_refuses |= answer.refused;
        continue;
      }
      any_answers = true;
      try {
        return ask<Catalog>(nodes.at(id), change, seconds(10));
      } catch (const Unavailable& error) {
        failure = error.what();
      }
      if (Clock::now() > deadline) break;
    }
    // Nodes that are down refuse at once. Those that took all the time may only be busy with other callers.
    const bool may_be_busy = !any_answers && !any_refuses && Clock::now() - asked >= patience;
    if (may_be_busy && std::exchange(patience, seconds(10)) != seconds(10)) continue;
    if (!any_answers || Clock::now() > deadline) throw Unavailable("can't reach the cluster: {}", failure);
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
  }
}

}  // namespace seamgrid
