#include "control/status_json.h"

#include "control/certificate_facts.h"
#include "control/promise.h"

namespace seamgrid {
namespace {

using Json = nlohmann::ordered_json;

Json node_json(const ClusterStatus& status, const Member& member) {
  const Answer<NodeStatus>& answer = status.nodes.at(member.id);
  const NodeStatus node = answer.reply.value_or(NodeStatus{});
  const auto if_known = [&](const auto& value) { return answer.reply ? Json(value) : Json(); };
  const std::string why_needed = status.why_needed(member.id);
  return {{"id", member.id},
          {"state", state_name(status.state(member.id))},
          {"problem", status.problem(member.id)},
          {"slow", node.report.is_slow},
          {"address", to_string(member.address())},
          {"rack", member.rack.empty() ? Json() : Json(member.rack)},
          {"page_port", member.page_port},
          {"version", if_known(node.version)},
          {"pid", if_known(node.pid)},
          {"unit_pids", node.report.unit_pids},
          {"data_dir", if_known(node.data_dir)},
          {"etcd_voter", node.etcd.serving},
          {"safe_to_stop", why_needed.empty()},
          {"needed_because", why_needed},
          {"streams_catching_up", node.report.streams_catching_up},
          {"journal_bytes", if_known(node.report.journal_bytes)},
          {"free_disk_bytes", node.free_disk_bytes},
          {"disk_bytes_a_day", node.disk_bytes_a_day ? Json(*node.disk_bytes_a_day) : Json()},
          {"certificate_expires",
           node.certificate_expiry != 0 ? Json(date_text(node.certificate_expiry)) : Json()},
          {"rounds_decoded", if_known(node.report.rounds_decoded)},
          {"refusals", if_known(node.report.refusals)},
          {"cpu_seconds", node.report.cpu_seconds},
          {"longest_turn_ms", 1e-3 * static_cast<double>(node.report.longest_turn_us)},
          {"counters", node.report.counters}};
}

Json stream_json(const StreamStatus& stream) {
  Json json = {{"id", stream.record.id},
               {"user", stream.record.user},
               {"name", stream.record.name},
               {"replicas", stream.record.replicas},
               {"moving_to", stream.record.moving_to},
               {"closed", stream.report.closed},
               {"acknowledged", stream.report.acknowledged},
               {"confirmed", stream.report.confirmed},
               {"backlog", stream.report.backlog()},
               {"unread_bytes", stream.report.unread_bytes},
               {"lag_ms", stream.report.lag_ms},
               {"cores", stream.report.cores},
               {"refusals", stream.report.refusals}};
  for (const StreamStatus& substream : stream.substreams)
    json["substreams"].push_back(stream_json(substream));
  return json;
}

Json users_json(const ClusterFile& cluster, const Catalog& catalog, const std::vector<StreamStatus>& streams,
                const Paces& paces) {
  std::map<std::string, StreamTotals> users;
  std::map<RunTag, double> decoding;
  for (const auto& [name, user] : catalog.users) users[name];
  for (const StreamStatus& stream : streams) {
    users[stream.record.user].add(stream.report);
    users[stream.record.user].streams += stream.substreams.size();
    decoding[stream.record.job_run] += stream.report.cores;
  }
  std::map<std::string, JobTotals> jobs;
  for (const auto& [id, job] : catalog.jobs) {
    jobs[job.owner].add(job, paces);
    StreamTotals& owner = users[job.owner];
    // Its streams' users are charged their decoding, and its owner the rest.
    if (const JobRun& run = job.current(); run.state == RunState::kRunning && paces.contains(run.tag))
      owner.cores += std::max(0.0, paces.at(run.tag).cores - decoding[run.tag]);
  }
  Json result = Json::array();
  for (const auto& [name, totals] : users) {
    const UserLimits limits = catalog.limits_of(name, cluster.limits.user);
    result.push_back({{"name", name},
                      {"revoked", catalog.users.contains(name) && catalog.users.at(name).revoked},
                      {"streams", totals.streams},
                      {"backlog", totals.backlog},
                      {"unread_bytes", totals.unread_bytes},
                      {"lag_ms", totals.lag_ms},
                      {"cores", totals.cores},
                      {"core_seconds", jobs[name].core_seconds},
                      {"queued_jobs", jobs[name].by_state["queued"]},
                      {"failed_jobs", jobs[name].by_state["failed"]},
                      {"weight", limits.weight},
                      {"max_cores", limits.cores == 0 ? Json() : Json(limits.cores)},
                      {"refusals", totals.refusals},
                      {"max_streams", limits.streams},
                      {"max_undecoded_bytes", limits.bounds.undecoded_bytes},
                      {"max_unread_bytes", limits.bounds.unread_bytes},
                      {"max_model_bytes", limits.model_bytes}});
  }
  return result;
}

/// Every unfinished job, the latest that have failed, and the latest others.
Json jobs_json(const ClusterStatus& status, const Paces& paces) {
  constexpr size_t kMostEnded = 20;
  std::vector<const JobRecord*> jobs;
  for (const auto& [id, job] : status.catalog.jobs) jobs.push_back(&job);
  std::ranges::sort(jobs, {}, [](const JobRecord* job) {
    const JobRun& run = job->current();
    return std::tuple(run.has_ended(), run.state != RunState::kFailed, -run.ended_ms, run.submitted_ms);
  });
  Json shown = Json::array();
  for (std::map<bool, size_t> ended; const JobRecord* job : jobs) {
    const JobRun& run = job->current();
    if (run.has_ended() && ++ended[run.state == RunState::kFailed] > kMostEnded) continue;
    const std::optional<RunPace> pace = run.state == RunState::kRunning && paces.contains(run.tag)
                                            ? std::optional(paces.at(run.tag))
                                            : std::nullopt;
    shown.push_back({{"id", job->id},
                     {"user", job->owner},
                     {"name", job->name},
                     {"state", job->state_name()},
                     {"seconds", std::llround(seconds_run(run))},
                     {"seconds_left",
                      pace && pace->seconds_left < 1e15 ? Json(std::llround(pace->seconds_left)) : Json()},
                     {"cores", run.cores},
                     {"now", pace_json(pace)}});
    shown.back().update(account_json({*job, paces}));
  }
  return shown;
}

}  // namespace

Paces paces_of(const ClusterStatus& status) {
  Paces paces;
  for (const auto& [id, node] : status.nodes) {
    if (node.reply) paces.insert(node.reply->paces.begin(), node.reply->paces.end());
  }
  return paces;
}

Json account_json(const JobAccount& account) {
  return {{"core_seconds", std::round(account.core_seconds * 100) / 100},
          {"lag_p99_ms", account.lag_p99_ms ? Json(*account.lag_p99_ms) : Json()},
          {"reason", account.reason}};
}

Json pace_json(const std::optional<RunPace>& pace) {
  if (!pace) return {};
  return {{"lag_ms", pace->lag_ms},
          {"backlog", pace->backlog},
          {"cores", pace->cores},
          {"slow_nodes", pace->slow_nodes}};
}

Json job_rows(Json jobs) {
  for (Json& job : jobs) {
    Json now = job.at("now");
    job.update({{"cores_wanted", job.at("cores")},
                {"cores_used", Json(now["cores"])},
                {"backlog", Json(now["backlog"])},
                {"lag_ms", Json(now["lag_ms"])}});
  }
  return jobs;
}

Json notable_nodes(const Json& nodes) {
  constexpr size_t kFewNodes = 12;
  Json notable = Json::array();
  for (const Json& node : nodes) {
    const bool is_plain = node.at("state") == "serving" && node.at("safe_to_stop") == true &&
                          node.at("etcd_voter") == false && node.at("slow") == false &&
                          node.at("problem").get<std::string>().empty();
    if (nodes.size() <= kFewNodes || !is_plain) notable.push_back(node);
  }
  return notable;
}

Json status_json(const ClusterFile& cluster, const ClusterStatus& status) {
  const std::vector<StreamStatus> streams = status.streams();
  const Paces paces = paces_of(status);
  JobTotals jobs;
  for (const auto& [id, job] : status.catalog.jobs) jobs.add(job, paces);
  Json result = {{"cluster", cluster.name},
                 {"cluster_version", status.catalog.version},
                 {"promise", describe_promise(cluster, status)},
                 {"acknowledged", status.acknowledged()},
                 {"nodes", Json::array()},
                 {"users", users_json(cluster, status.catalog, streams, paces)},
                 {"streams", Json::array()},
                 {"job_counts", jobs.by_state},
                 {"jobs", jobs_json(status, paces)}};
  for (const auto& [id, member] : status.catalog.members)
    result["nodes"].push_back(node_json(status, member));
  for (const StreamStatus& stream : streams) result["streams"].push_back(stream_json(stream));
  return result;
}

}  // namespace seamgrid
