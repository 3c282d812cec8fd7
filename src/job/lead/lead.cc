#include "job/lead/lead.h"

#include "job/lead/policy.h"

namespace seamgrid {

Lead::Lead(LeadMachine& machine, ThreadPool& pool, Outbox outbox)
    : loop_(machine.lead_loop()),
      outbox_(std::move(outbox)),
      errands_(loop_, pool, setbacks_, outbox_.to_host),
      steps_(machine, roster_, runs_, errands_) {}

void Lead::step(const GeneratorState& state) {
  const Time now = loop_.now();
  if (const Time before = std::exchange(stepped_at_, now); now > before + LeadPolicy::kLongestStall)
    setbacks_.on_failure(before, now);
  follow(state, now);
  shares_ = roster_.shares_of_cpu();
  const bool has_majority = roster_.has_quorum();
  if (has_majority && runs_.size() == catalog_->stream_counts.size()) able_at_ = now;
  holds_ = now < able_at_ + LeadPolicy::kTimeout && !keeps_failing();
  for (auto& [tag, run] : runs_) {
    const bool counts = is_count_due(tag) && majority_has_counts(tag);
    if (counts) counted_at_.at(tag) = now;
    if (state.starts.contains(tag)) {
      run.note_time(now - state.starts.at(tag),
                    has_majority && !is_count_due(tag) && !roster_.ready_for(tag).empty());
    }
    if (!counts) continue;
    run.count();
    RunPace pace = roster_.pace_of(tag);
    pace.backlog = std::max(pace.backlog, run.backlog_by_cursors(roster_.open_streams(tag)));
    run.note_pace(std::move(pace));
  }
  const bool is_opening = std::ranges::any_of(
      catalog_->jobs, [](const auto& job) { return job.second.current().state == RunState::kOpening; });
  for (const auto& [node, contact] : contacts_)
    visit_if_due(node, is_opening ? LeadPolicy::kVisitEveryWhileOpening : LeadPolicy::kVisitEvery);
  if (has_majority) steps_.step(*catalog_, now);
}

bool Lead::is_count_due(RunTag run) const {
  return stepped_at_ >= counted_at_.at(run) + LeadPolicy::kCountEvery;
}

bool Lead::majority_has_counts(RunTag run) const {
  return roster_.is_quorum(
      [&](NodeId node) { return contacts_.at(node).briefing.has_taken(run, runs_.at(run).countings()); });
}

void Lead::follow(const GeneratorState& state, Time now) {
  catalog_ = state.catalog;
  roster_.follow(catalog_, state.voters, state.majority_at, now);
  errands_.follow(state.revision);
  std::erase_if(contacts_, [&](const auto& node) { return !roster_.members().contains(node.first); });
  for (const auto& [node, member] : roster_.members()) contacts_.try_emplace(node);
  for (auto at = runs_.begin(); at != runs_.end();) {
    if (state.runs.contains(at->first)) {
      ++at;
      continue;
    }
    steps_.on_ended(at->second);
    for (auto& [node, contact] : contacts_) contact.briefing.forget(at->first);
    counted_at_.erase(at->first);
    at = runs_.erase(at);
  }
  for (const auto& [tag, planned] : state.runs) {
    SG_CHECK(catalog_->is_active(tag));
    runs_.try_emplace(tag, planned, dealer_);
    counted_at_.try_emplace(tag, now);
  }
}

void Lead::on_link(NodeId node, bool is_up) {
  if (!contacts_.contains(node)) return;
  Contact& contact = contacts_.at(node);
  if (std::exchange(contact.awaited, 0) != 0) contact.briefing.on_lost();
  if (!is_up) return roster_.on_lost(node);
  roster_.on_linked(node);
  visit(node);
}

void Lead::visit_if_due(NodeId node, Duration every) {
  Contact& contact = contacts_.at(node);
  if (loop_.now() < contact.visited_at + (contact.awaited != 0 ? LeadPolicy::kTimeout : every)) return;
  if (contact.awaited != 0) contact.briefing.on_lost();
  visit(node);
}

void Lead::visit(NodeId node) {
  Contact& contact = contacts_.at(node);
  contact.visited_at = loop_.now();
  Visit visit{
      .lead = instance_, .number = contact.awaited = ++visits_, .holds = holds_, .leases = deal(node)};
  visit.has_majority = roster_.has_majority();
  visit.split_method = kSplitMethod;
  if (errands_.awaits_nodes()) visit.sought = roster_.absent();
  contact.briefing.write(runs_, visit);
  for (auto& [tag, run] : visit.runs)
    run.wants_needs = catalog_->stream_counts.at(tag) < runs_.at(tag).planned()->streams.size();
  outbox_.to_follower(node, std::move(visit));
}

std::vector<RangeLease> Lead::deal(NodeId node) {
  const GeneratorReport* const report = roster_.report_of(node);
  if (report == nullptr) return {};
  RangeDealer::Taker taker{node, std::max(report->load.cores, 1U)};
  for (const auto& [id, job] : catalog_->jobs) {
    const RunTag tag = job.current().tag;
    if (runs_.contains(tag) && runs_.at(tag).led_seconds() > 0 && !is_count_due(tag) &&
        !job.current().cancelling && report->runs.contains(tag) && report->runs.at(tag).is_ready)
      taker.runs.insert(tag);
  }
  std::map<std::string, uint32_t> weights;
  for (const auto& [user, share] : catalog_->users) {
    weights[user] = share.weight;
    const double of_streams = report->load.users.contains(user) ? report->load.users.at(user).cores : 0;
    if (share.cores != 0) taker.most_cores[user] = std::max(0.0, share.cores - of_streams);
  }
  return dealer_.deal(taker, weights, loop_.now());
}

void Lead::on_reply(NodeId from, VisitReply reply) {
  if (reply.lead != instance_ || !contacts_.contains(from)) return;
  // One that is turned away still counts, since the lead that holds the others may not reach its own node.
  const Roster::CpuGain cpu = roster_.on_report(from, std::move(reply.report), reply.accepted, loop_.now());
  for (auto& [tag, run] : runs_) {
    if (reply.runs.contains(tag)) run.on_changes(reply.runs.at(tag));
    run.add_cpu_seconds(cpu.server, cpu.generator, shares_.contains(tag) ? shares_.at(tag) : 0);
  }
  for (const RangeResult& result : reply.results) dealer_.on_result(from, result);
  Contact& contact = contacts_.at(from);
  if (reply.number != contact.awaited) return;
  contact.awaited = 0;
  contact.briefing.on_reply(reply);
  if (reply.has_more || contact.briefing.has_more()) visit(from);
}

}  // namespace seamgrid
