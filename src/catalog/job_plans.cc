#include "catalog/job_plans.h"

#include <algorithm>
#include <ranges>
#include <span>

#include "base/error.h"
#include "base/pack.h"

namespace seamgrid {
namespace {

// Every node keeps every record, and sends them with its status.
constexpr size_t kMostJobsOfAUser = 500;
constexpr size_t kMostRuns = 100;
/// etcd takes 1.5 MiB. The rest is for what runs gain as they end: a result, and a failure of so many bytes.
constexpr size_t kMostRecordBytes = size_t{1} << 20;
constexpr size_t kLongestFailure = 2000;
constexpr size_t kLongestWait = 400;

void check_file(const JobFile& file, bool may_have_models = false) {
  const auto is_content_id = [](const std::string& id) {
    return id.size() == 64 && id.find_first_not_of("0123456789abcdef") == std::string::npos;
  };
  const auto pieces_of = [&](uint64_t size) { return file.bytes / size + (file.bytes % size != 0); };
  const uint64_t fewest = pieces_of(may_have_models ? JobFile::kLargestModelPiece : JobFile::kPieceBytes);
  const uint64_t most = pieces_of(JobFile::kPieceBytes) + (may_have_models ? JobFile::kMostModelPieces : 0);
  if (file.pieces.size() < fewest || file.pieces.size() > most ||
      !std::ranges::all_of(file.pieces, is_content_id))
    throw Error("a job's file is listed wrongly");
}

/// Throws `Error` unless the run's streams fit when they are alone.
void check_room(const Catalog& catalog, const ClusterFile& cluster, const RunRoom& room) {
  const auto check = [](const std::string& whose, uint64_t bytes, uint64_t bound) {
    if (bytes <= bound) return;
    throw Error(
        "no room for the windows of the job's streams: {} would need {} unread_bytes, and may have {}. Use "
        "fewer streams or shorter windows, or raise the limit",
        whose, bytes, bound);
  };
  const double share = share_of_streams(catalog, cluster);
  for (const auto& [user, need] : room.users) {
    check("a stream", need.largest, cluster.limits.stream.unread_bytes);
    check("user " + user, room.of_user(user, share),
          catalog.limits_of(user, cluster.limits.user).bounds.unread_bytes);
  }
  check("a node", room.of_all(share), cluster.limits.node.unread_bytes);
}

void end_run(JobRun& run, RunState state, int64_t time_ms) {
  run.state = state;
  run.ended_ms = time_ms;
  run.still_waits = false;
  if (!run.keeps_devices) run.devices = {};
}

struct JobPlanner {
  const JobChange& change;
  const PlanContext& context;
  CatalogEdit& edit;
  const Catalog& catalog = *edit.catalog();

  /// Another user's job is as good as absent.
  const JobRecord* find() const {
    const auto found = catalog.jobs.find(change.id);
    return found != catalog.jobs.end() && change.caller.may_touch(found->second.owner) ? &found->second
                                                                                       : nullptr;
  }

  const JobRecord& existing() const {
    if (find() == nullptr) throw Error("there is no job {}; `seamgrid job list` shows yours", change.id);
    return *find();
  }

  UserLimits limits_of(const std::string& user) const {
    return catalog.limits_of(user, context.cluster.limits.user);
  }

  void check_is_node() const {
    if (change.caller.role != Caller::Role::kNode) throw Error("only a node may advance a job");
  }

  /// False if the jobs that this edit writes may take the room, which they do only if it commits.
  bool check_limits(const JobRecord& job, bool is_new_job) const {
    const std::string& owner = job.owner;
    check_run_limits(catalog, context.cluster, change.caller, job.runs.back());
    const size_t jobs = (is_new_job ? 1 : 0) +
                        std::ranges::count(catalog.jobs | std::views::values, owner, &JobRecord::owner);
    const uint64_t bytes = submitted_bytes(catalog.jobs, owner) + submitted_bytes({{job.id, job}}, owner) -
                           (is_new_job ? 0 : submitted_bytes({{job.id, existing()}}, owner));
    if (jobs > kMostJobsOfAUser)
      throw Error("user {} has {} jobs already; fetch and delete some", owner, kMostJobsOfAUser);
    if (bytes > limits_of(owner).model_bytes) {
      throw Error(
          "the models and results of user {}'s jobs would take {} MiB, and the cluster allows {}; wait for "
          "or "
          "delete some, or raise the limit with `seamgrid user limit --model_mib`",
          owner, bytes >> 20, limits_of(owner).model_bytes >> 20);
    }
    const JobRecords& written = edit.written_jobs();
    return jobs + std::ranges::count(written | std::views::values, owner, &JobRecord::owner) <=
               kMostJobsOfAUser &&
           bytes + submitted_bytes(written, owner) <= limits_of(owner).model_bytes;
  }

  /// The queue goes by these times, and the clock of the node that took an earlier run may be ahead.
  int64_t place_in_queue() const {
    int64_t time_ms = change.time_ms;
    for (const JobRecord& job : catalog.jobs | std::views::values) {
      if (const JobRun& last = job.runs.back(); last.state < RunState::kRunning)
        time_ms = std::max(time_ms, last.submitted_ms + 1);
    }
    return time_ms;
  }

  void operator()(const AddRun& add) const {
    if (find() != nullptr && find()->run(add.run.tag) != nullptr) return;
    if (add.run.tag == 0 || job_with_run(catalog.jobs, add.run.tag) != nullptr ||
        (!add.extends && catalog.jobs.contains(change.id)))
      throw Error("the id {} is taken; submit the workload again", change.id);
    if (!add.extends && catalog.may_have_deleted({.name = change.id}, add.as_of)) return;
    check_name("job's id", change.id);
    check_name("workload's name", add.name);
    JobRecord job = add.extends ? existing() : JobRecord{change.id, change.caller.user, add.name};
    if (catalog.is_revoked(job.owner)) throw Error("user {} has been revoked", job.owner);
    if (job.runs.size() >= kMostRuns) throw Error("a job has at most {} runs; submit another", kMostRuns);
    const JobRun& run = add.run;
    for (const JobFile* file : {&run.plan, &run.curves}) check_file(*file);
    check_file(run.devices, /*may_have_models=*/true);
    for (const double cores : {run.cores, run.cores_alone}) {
      if (!(cores >= 0 && cores < 1e12)) throw Error("a job can't take {} cores", cores);
    }
    job.runs.push_back({.tag = run.tag,
                        .streams = run.streams,
                        .cores = run.cores,
                        .plan = run.plan,
                        .devices = run.devices,
                        .curves = run.curves,
                        .submitted_ms = place_in_queue(),
                        .room = run.room,
                        .keeps_devices = run.keeps_devices,
                        .prior_shots = run.prior_shots,
                        .cores_alone = run.cores_alone});
    if (!check_limits(job, !add.extends)) return edit.defer();
    if (pack(job).size() > kMostRecordBytes)
      throw Error(
          "the job's runs would name too many users between them; split the workload, or submit another job");
    edit.share_room(job.owner, /*takes_much=*/true);  // Another node may be judging one by the same limits.
    edit.put(job);
  }

  void operator()(const CancelJob& cancel) const {
    JobRecord job = existing();
    const size_t named = cancel.runs != 0 ? std::min<size_t>(cancel.runs, job.runs.size()) : job.runs.size();
    for (JobRun& run : std::span(job.runs).first(named)) {
      if (run.state == RunState::kQueued) end_run(run, RunState::kCancelled, change.time_ms);
      run.cancelling |= run.is_active();
    }
    edit.put(job);
  }

  void operator()(const DeleteJob&) const {
    const JobRecord* const job = find();
    if (job == nullptr) return;
    check_can_delete(*job);
    edit.erase(*job);
  }

  /// Whether the active runs together keep within the bounds of this one's users.
  bool fits_beside_others(const JobRun& run) const {
    const double share = share_of_streams(catalog, context.cluster);
    return std::ranges::all_of(run.room.users | std::views::keys, [&](const std::string& user) {
      uint64_t bytes = run.room.of_user(user, share);
      for (const JobRecord& other : catalog.jobs | std::views::values) {
        if (other.id != change.id && other.current().is_active())
          bytes += other.current().room.of_user(user, share);
      }
      return bytes <= limits_of(user).bounds.unread_bytes;
    });
  }

  /// Only an opening run that has no stream goes back. No creation of one can pass this edit, or be passed by
  /// it.
  bool return_to_queue(JobRun& run) const {
    const auto is_its_own = [&](const StreamRecord& stream) { return stream.job_run == run.tag; };
    if (run.state != RunState::kOpening || run.cancelling ||
        std::ranges::any_of(catalog.streams | std::views::values, is_its_own) ||
        std::ranges::any_of(edit.created_records(), is_its_own))
      return false;
    run.state = RunState::kQueued;
    for (const std::string& user : run.streams | std::views::keys) {
      edit.share_room(user, /*takes_much=*/true);
      edit.bound_racing_creations(user, 0);
    }
    return true;
  }

  void operator()(const AdvanceRun& advance) const {
    check_is_node();
    if (find() == nullptr) return;
    JobRecord job = *find();
    JobRun& run = job.runs[job.number_of(job.current()) - 1];
    if (run.tag != advance.run || run.has_ended()) return;
    if (const std::optional<std::string>& cause = advance.waits_for) {
      if (advance.to != run.state) return;
      run.still_waits = !cause->empty();
      if (run.still_waits) run.waited_for = fmt::format("{:.{}}", *cause, kLongestWait);
      return edit.put(job);
    }
    if (advance.to == RunState::kQueued && return_to_queue(run)) return edit.put(job);
    if (advance.to <= run.state) return;
    if (advance.to > RunState::kFailed) throw Error("a job has no such state");
    run.state = advance.to;
    run.still_waits = false;
    if (advance.to == RunState::kOpening) {
      for (const auto& [user, need] : run.room.users) edit.share_room(user, /*takes_much=*/true);
    }
    if (advance.to == RunState::kRunning) run.started_ms = advance.start_ms;
    if (run.has_ended()) {
      check_file(advance.result);
      const bool inherits = advance.to == RunState::kDone && !run.failure.empty();
      end_run(run, inherits ? RunState::kFailed : advance.to,
              advance.ran_ms ? run.started_ms + *advance.ran_ms : change.time_ms);
      run.result = advance.result;
      run.shots = advance.shots;
      run.usage = advance.usage;
      run.counts_splitting = true;
      if (advance.to == RunState::kFailed)
        run.failure = fmt::format("{:.{}}", advance.failure, kLongestFailure);
    }
    // Whoever waits for the job sees only the end of its last run.
    for (JobRun& later : job.runs) {
      if (advance.to == RunState::kFailed && !later.has_ended() && later.failure.empty())
        later.failure = fmt::format("in run {}, {:.500}", job.number_of(run), advance.failure);
    }
    edit.put(job);
  }

  void operator()(const SignOfMajority& sign) const {
    check_is_node();
    if (find() == nullptr || find()->current().has_ended() || find()->majority_signs >= sign.number) return;
    JobRecord job = *find();
    job.majority_signs = sign.number;
    edit.put(job);
  }

  void operator()(const CreateRunStreams& creation) const {
    check_is_node();
    const JobRun* const run = find() != nullptr ? find()->run(creation.run) : nullptr;
    if (run == nullptr || run->state != RunState::kOpening) return;
    if (creation.room && *creation.room != run->room) {
      // The queue has gone by the submitter's word, which an older program doesn't give.
      check_room(catalog, context.cluster, *creation.room);
      JobRecord job = *find();
      JobRun& measured = job.runs[find()->number_of(*run) - 1];
      measured.room = *creation.room;
      const bool waits = !fits_beside_others(measured) && return_to_queue(measured);
      edit.put(job);
      if (waits) return;
    }
    for (const StreamRecord& wanted : creation.streams) {
      if (edit.full()) break;
      if (!run->streams.contains(wanted.user))
        throw Error("the job's plan names user {}, and its record doesn't", wanted.user);
      const StreamRecord* const there = edit.catalog().stream(wanted.user, wanted.name);
      if (there != nullptr && there->job_run != creation.run)
        throw Error("user {} has a stream named {} already", wanted.user, wanted.name);
      edit.share_room(wanted.user, /*takes_much=*/false);
      plan_creation(wanted, kAnyRevision, context, edit);
    }
  }

  void operator()(const RenewRunStreams& renewal) const {
    check_is_node();
    const JobRun* const run = find() != nullptr ? find()->run(renewal.run) : nullptr;
    if (run == nullptr || run->state != RunState::kRunning) return;
    // A deletion commits with its creation, or the run would fail for want of a stream.
    const bool is_alone = edit.writes_wanted() == 0;
    for (const StreamId id : renewal.streams) {
      const StreamRecord* const lost = catalog.stream(id);
      if (lost == nullptr || lost->job_run != renewal.run) continue;
      if (!is_alone || edit.writes_wanted() + 2 > kStreamsPerTransaction) return edit.defer();
      StreamRecord fresh = *lost;
      fresh.name = fmt::format("job-{}-{}.{}-{}", change.id, find()->number_of(*run), id, lost->job_stream);
      if (edit.catalog().stream(fresh.user, fresh.name) != nullptr)
        throw Error("user {} has a stream named {} already", fresh.user, fresh.name);
      fresh.placement = 0;
      if (!fresh.moving_to.empty()) fresh.replicas = std::exchange(fresh.moving_to, {});
      edit.erase(*lost, 0);
      edit.create(std::move(fresh));
    }
  }
};

}  // namespace

double share_of_streams(const Catalog& catalog, const ClusterFile& cluster) {
  const size_t holders = std::ranges::count(catalog.members | std::views::values, false, &Member::draining);
  return cluster.replicas == 0 || cluster.replicas >= holders ? 1
                                                              : double(cluster.replicas) / double(holders);
}

void check_run_limits(const Catalog& catalog, const ClusterFile& cluster, const Caller& caller,
                      const JobRun& run) {
  const UserLimits& defaults = cluster.limits.user;
  for (const auto& [user, streams] : run.streams) {
    check_name("user's name", user);
    if (!caller.may_touch(user)) {
      throw Error(
          "the workload has streams of user {}, but you are {}; only an administrator may name another "
          "user",
          user, caller.user);
    }
    if (streams > catalog.limits_of(user, defaults).streams) {
      throw Error(
          "user {} would have {} streams at once, and the cluster allows {}; split the workload, or raise "
          "the limit with `seamgrid user limit`",
          user, streams, catalog.limits_of(user, defaults).streams);
    }
  }
  for (const auto& [user, need] : run.room.users) {
    if (!run.streams.contains(user)) throw Error("a job asks for room for a user who has no streams in it");
  }
  check_room(catalog, cluster, run.room);
}

void check_can_delete(const JobRecord& job) {
  if (!job.current().has_ended())
    throw Error("job {} is {}; cancel it first, or wait for it", job.id, job.state_name());
}

void plan_job_change(const JobChange& change, const PlanContext& context, CatalogEdit& edit) {
  std::visit(JobPlanner{change, context, edit}, change.step);
}

}  // namespace seamgrid
