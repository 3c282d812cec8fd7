#include "job/submit.h"

#include "base/log.h"
#include "base/random.h"
#include "catalog/job_plans.h"
#include "catalog/known_rules.h"
#include "catalog/record.h"
#include "control/disk_room.h"
#include "job/curves.h"
#include "job/files/device_upload.h"
#include "job/files/job_files.h"
#include "job/job_client.h"
#include "job/job_plan.h"
#include "job/policy.h"
#include "job/sizing.h"
#include "job/stripes/choice.h"
#include "sweep/results/display.h"
#include "sweep/sweep.h"
#include "sweep/unlogged.h"

namespace seamgrid {
namespace {

/// Those of the shot under way are saved in a stream's cursor.
constexpr uint32_t kMostObservables = 2048;

/// The user whom the nodes take this client for.
Caller caller_at(const ClusterStatus& status) {
  for (const auto& [id, node] : status.nodes) {
    if (node.reply) return node.reply->caller;
  }
  return {};
}

/// Throws `Error` if most nodes' disks could never hold so many unread bytes.
void check_disks(const ClusterStatus& status, uint64_t bytes) {
  const size_t too_full = std::ranges::count_if(status.nodes, [&](const auto& node) {
    const std::optional<NodeStatus>& said = node.second.reply;
    return said && bytes > unread_share(beyond_reserve(said->free_disk_bytes) + said->report.journal_bytes);
  });
  if (too_full >= majority_of(status.nodes.size())) {
    throw Error(
        "the nodes' disks are too full for the windows of the job's streams, which need {} unread_bytes. Use "
        "fewer streams or shorter windows, or free the disks",
        bytes);
  }
}

/// Those of which a majority must have a run's files before it is accepted.
std::map<NodeId, Member> first_keepers(const ControlClient& client, const ClusterStatus& status) {
  const std::map<NodeId, Member>& members = status.catalog.members;
  const size_t up =
      std::ranges::count_if(status.nodes, [](const auto& node) { return node.second.reply.has_value(); });
  if (up >= majority_of(counting_members(members).size())) return members;
  const std::vector<NodeId> voters = find_standing_voters(client, members);
  return voters.empty() ? members : voters_among(members, voters);
}

/// Of each of its streams. One without a clock takes what is left, so nothing is expected of it.
uint32_t microcores_for(PreparedEntry prepared, size_t replicas) {
  prepared.entry.count = 1;
  return static_cast<uint32_t>(std::min(1e6 * cores_for({prepared}, replicas), 1e9));
}

/// Adds the entries to the plan, and returns their distinct devices.
std::vector<const SimulatedDevice*> add_entries(const EntriesByPath& paths, size_t replicas, JobPlan& plan) {
  std::vector<const SimulatedDevice*> devices;
  std::map<const SimulatedDevice*, uint32_t> index_of;
  for (const bool unlogged : {false, true}) {
    for (const PreparedEntry& prepared : unlogged ? paths.unlogged : paths.logged) {
      const auto& [entry, device, shot_length, point] = prepared;
      if (!unlogged && device->model.observable_count() > kMostObservables) {
        throw Error("{} has {} observables, and a job's streams may have {}; use `seamgrid sweep`",
                    entry.file_label, device->model.observable_count(), kMostObservables);
      }
      const auto [index, is_new] = index_of.try_emplace(device.get(), devices.size());
      if (is_new) devices.push_back(device.get());
      plan.entries.push_back({entry, index->second, shot_length, unlogged,
                              unlogged ? work_of_shot(device->model, shot_length) : 0, point.strong_id,
                              point.metadata.dump(), point.decoder, point.experiment, point.replaces,
                              unlogged ? 0 : microcores_for(prepared, replicas)});
    }
  }
  return devices;
}

StripingRoom striping_room(const ClusterStatus& status) {
  StripingRoom room{.is_new_enough = status.catalog.version >= ClusterVersion::k6};
  size_t units = 0;
  for (const auto& [id, node] : status.nodes) {
    if (!node.reply || node.reply->report.unit_pids.empty()) continue;
    ++room.nodes;
    units += node.reply->report.unit_pids.size();
  }
  room.units = static_cast<double>(units) / static_cast<double>(std::max<size_t>(room.nodes, 1));
  return room;
}

/// Fills in what the catalog checks against the users' limits.
void note_streams(const JobPlan& plan, const std::string& owner, JobRun& run) {
  run.streams.clear();
  for (const JobPlan::Entry& stored : plan.entries)
    run.streams[stored.entry.user.empty() ? owner : stored.entry.user] += stored.stream_count();
  run.room = plan.room(owner, plan.sizes);
}

}  // namespace

std::string submit_job(const Administration& cluster, const Path& file, const WorkloadChanges& changes,
                       const FailureSaving& failures, const RunBasis& basis) {
  const std::string& extended = basis.job;
  const Workload workload = read_workload(file, changes);
  check_name("workload's name", workload.name);
  ClusterStatus before = cluster.status();
  // Only nodes with empty disks have answered, which know neither the version nor the members.
  if (before.catalog.revision == 0) before.catalog = cluster.change(NoChange{});
  for (const StreamEntry& entry : workload.entries) {
    check_cluster_knows_rule(before.catalog.version, static_cast<uint8_t>(entry.rule));
    for (const Rule rule : entry.compare_with)
      check_cluster_knows_rule(before.catalog.version, static_cast<uint8_t>(rule));
  }
  const Caller caller = caller_at(before);
  std::string owner = caller.user;
  PriorRuns prior = basis.results.empty() ? PriorRuns() : PriorRuns::read(basis.results);
  std::set<std::string> known_points;
  if (!extended.empty()) {
    JobClient client(cluster);
    const JobRecord job = client.find(extended);
    owner = job.owner;
    prior = client.prior_runs_of(job);
    known_points = client.points_of(extended);
  }
  for (const auto& [strong_id, point] : prior.counted().points) known_points.insert(strong_id);

  StatusLine status;
  ModelCache cache;
  std::vector<PreparedEntry> entries = build_models(workload, cache, status);
  continue_known_points(known_points, entries);
  const EntriesByPath paths = choose_paths(entries, /*has_cluster=*/false);
  const size_t replicas = std::lround(share_of_streams(before.catalog, cluster.cluster()) *
                                      double(before.catalog.members.size()));
  JobRun run{.tag = random_id(),
             .cores = cores_for(paths.logged, replicas),
             .prior_shots = shots_and_split_runs(prior.counted()),
             .cores_alone = cores_alone_for(paths.logged, replicas, striping_room(before).units + 1)};
  JobPlan plan{.seed = workload.seed.value_or(fresh_seed()),
               .seconds = workload.seconds,
               .workload = workload.text,
               .split_method = kSplitMethod,
               .prior = std::move(prior)};
  plan.record =
      run_record(workload, {0, plan.seed, changes.scale, file, cache.stim_version()}, entries, paths)
          .dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  const std::vector<const SimulatedDevice*> devices = add_entries(paths, replicas, plan);
  for (const SimulatedDevice* device : devices)
    check_cluster_knows_model(before.catalog.version, device->model.version());
  plan.mark_joint_rules();
  if (before.catalog.version >= ClusterVersion::k6) plan.dealt_points = points_to_deal(paths.logged);
  plan.failures = failures;
  plan.check_failures();
  run.keeps_devices = failures.per_point != 0;
  plan.sizes = plan.measure([&](uint32_t device) -> const Model& { return devices[device]->model; });
  // The cluster checks the limits again, but by then the models would have been sent.
  const auto stripe_within_limits = [&](bool chooses) {
    stripe_entries(plan, devices, striping_room(before), chooses);
    note_streams(plan, owner, run);
    check_run_limits(before.catalog, cluster.cluster(), caller, run);
  };
  try {
    stripe_within_limits(/*chooses=*/true);
  } catch (const Error& error) {
    stripe_within_limits(/*chooses=*/false);
    log_warning("streams that need several machines each get one, since with substreams {}", error.what());
  }
  if (plan.needs() > before.catalog.version)
    throw Error(
        "some nodes are too old to go on from results or "
        "count a clock in a file's stated rounds; upgrade them all, or use `seamgrid sweep`");
  std::string id = extended.empty() ? random_name().substr(0, 8) : extended;
  check_disks(before, run.room.of_all(share_of_streams(before.catalog, cluster.cluster())));
  double cores = 0;
  for (const auto& [node_id, node] : before.nodes) {
    if (node.reply) cores += static_cast<double>(node.reply->report.unit_pids.size() + 1);
  }
  status.say(describe(workload, paths, "on the cluster's free cores"));
  if (run.cores > cores)
    log_warning(
        "its clocks may take {:.0f} cores, and the nodes have {:.0f}; it will run alone, and may fall behind",
        run.cores, cores);
  if (const StripingRoom room = striping_room(before); room.nodes != 0) {
    if (const size_t wanted = machines_for(paths.logged, replicas, room.units + 1); wanted > room.nodes)
      log_warning(
          "the cluster is small for these clocks: with room for a failure they need {} nodes like its {}",
          wanted, room.nodes);
  }

  const std::map<NodeId, Member> keepers = first_keepers(cluster.client(), before);
  run.devices = upload_devices(devices, run.tag, plan, cluster.client(), keepers,
                               [&](const std::string& line) { status.show(line); });
  JobFileUpload upload(cluster.client(), keepers, run.tag);
  upload.append(bytes_of(write_record(plan, plan.needs())));
  run.plan = upload.finish();
  upload.append(bytes_of(write_record(curves_of(plan), ClusterVersion::k2)));
  run.curves = upload.finish();
  try {
    // A node that is paused may carry this out long after another has, so it names a revision. It is passed
    // over if anything of a similar name was deleted since.
    Catalog catalog = before.catalog;
    while (job_with_run(catalog.jobs, run.tag) == nullptr)
      catalog =
          cluster.change(JobChange{id, AddRun{workload.name, !extended.empty(), run, catalog.revision}});
  } catch (const Unavailable& error) {
    throw Unavailable("{}. Job {} may have been accepted all the same; `seamgrid job list` tells",
                      error.what(), id);
  }
  status.say("");
  return id;
}

}  // namespace seamgrid
