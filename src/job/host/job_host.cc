#include "job/host/job_host.h"

#include <ranges>

#include "base/log.h"
#include "base/overloaded.h"
#include "catalog/job_plans.h"
#include "control/disk_room.h"
#include "job/files/job_files.h"
#include "job/host/job_page.h"
#include "job/host/policy.h"

namespace seamgrid {

JobHost::JobHost(ClusterFile cluster, NodeId self, ControlBackend control,
                 std::unique_ptr<HostMachine> machine)
    : cluster_(std::move(cluster)),
      self_(self),
      control_(std::move(control)),
      machine_(std::move(machine)),
      inbox_(machine_->threads().make_pool(1)),
      stepper_(machine_->threads().repeat([this] { return step(); })) {}

// Users.

Bytes JobHost::answer(const Caller& caller, const JobRequest& request) {
  return std::visit(Overloaded{[&](const PutJobPiece& put) {
                                 machine_->put(caller, put);
                                 return pack(true);
                               },
                               [&](const GetJobPiece& get) {
                                 check_may_see(caller, get.run);
                                 const std::optional<Blob> piece = machine_->piece(get.run, get.id);
                                 if (!piece) throw Unavailable("{}", kLacksPiece);
                                 return pack(*piece);
                               },
                               [&](const SurveyJobs& wanted) {
                                 check_may_see(caller, wanted.run);
                                 return pack(survey(wanted));
                               }},
                    request);
}

nlohmann::ordered_json JobHost::jobs_json() {
  std::vector<JobRecord> jobs;
  catalog_.read([&](const IndexedCatalog& catalog) {
    std::ranges::copy(catalog->jobs | std::views::values, std::back_inserter(jobs));
  });
  return jobs_page(jobs, machine_->progress(), [this](RunTag run, const JobFile& file) {
    return join_pieces(file, [&](const std::string& id) {
      if (const std::optional<Blob> piece = machine_->piece(run, id)) return *piece;
      throw Unavailable("{}", kLacksPiece);
    });
  });
}

void JobHost::check_may_see(const Caller& caller, RunTag run) const {
  if (caller.role != Caller::Role::kUser) return;
  catalog_.read([&](const IndexedCatalog& catalog) {
    const JobRecord* const job = job_with_run(catalog->jobs, run);
    if (job == nullptr || job->owner != caller.user) throw Unavailable("it knows no such job of yours");
  });
}

JobSurvey JobHost::survey(const SurveyJobs& wanted) {
  JobSurvey found;
  if (wanted.streams) found.streams = sightings(wanted);
  if (wanted.progress) found.progress = progress_of(wanted.run);
  return found;
}

std::vector<StreamSighting> JobHost::sightings(const SurveyJobs& wanted) const {
  const RunTag run = wanted.run;
  using Ms = std::chrono::milliseconds;
  std::vector<StreamSighting> found;
  std::unique_lock lock(mutex_);
  if (!whole_at_) throw Unavailable("it is starting");
  for (auto at = replicas_.lower_bound({run, 0});
       at != replicas_.end() && (run == 0 || at->first.first == run); ++at) {
    if (wanted.indices && !std::ranges::binary_search(*wanted.indices, at->first.second)) continue;
    const Duration unused = std::clamp<Duration>(*whole_at_ - at->second.used_at, {}, std::chrono::hours(24));
    found.emplace_back(at->second.sighting).unused_ms = static_cast<uint32_t>(unused / Ms(1));
  }
  lock.unlock();
  for (StreamSighting& stream : found) stream.cursor = read_job_cursor(stream.cursor.rest, *wanted.streams);
  return found;
}

JobsProgress JobHost::progress_of(RunTag run) const {
  JobsProgress progress = machine_->progress();
  std::erase_if(progress, [&](const auto& entry) { return run != 0 && entry.first != run; });
  return progress;
}

// The node's loop.

void JobHost::on_replicas(std::vector<JobReplica> changed, bool is_whole) {
  inbox_->run([this, changed = std::move(changed), is_whole, now = machine_->now()] {
    const std::lock_guard lock(mutex_);
    for (const JobReplica& replica : changed) {
      JobReplica& kept = replicas_[{replica.sighting.run, replica.sighting.index}];
      if (std::pair(replica.sighting.id, replica.sighting.round) >=
          std::pair(kept.sighting.id, kept.sighting.round))
        kept.sighting = replica.sighting;
      kept.used_at = replica.used_at;
    }
    if (is_whole || whole_at_) whole_at_ = now;
  });
}

void JobHost::add_to(NodeStatus& status) {
  machine_->add_to(status);
  status.report.is_slow = is_slow_;
  if (!lead_.get()) return;  // What it was last told may be of any age.
  for (const auto& [run, progress] : machine_->progress()) status.paces[run] = progress.pace;
}

void JobHost::on_link(SendToGenerator send) {
  link_.set(send ? std::make_shared<Link>(Link{std::move(send)}) : nullptr);
  stepper_->wake();
}

void JobHost::on_mail(Blob mail) {
  inbox_->run([this, mail = std::move(mail)] {
    try {
      auto message = unpack<ToHost>(mail.view());
      std::visit([this](auto& held) { handle(held); }, message);
    } catch (const Error& error) {
      log_warning("dropping the generator's mail: {}", error.what());
    }
  });
}

// The generator.

void JobHost::handle(const GeneratorPulse& pulse) {
  machine_->on_pulse();
  machine_->want_pieces(pulse.wanted);
  lead_.set(pulse.lead);
  is_slow_ = pulse.is_slow;
}

void JobHost::handle(ChangeOrder& order) {
  const std::shared_ptr<Link> link = link_.get();
  if (!link) return;
  const Caller caller{Caller::Role::kNode};
  if (auto* const of_job = std::get_if<JobChange>(&order.change))
    std::tie(of_job->caller, of_job->time_ms) = std::pair(caller, machine_->unix_ms());
  control_.change(
      caller, order.change,
      [send = link->send, number = order.number](CatalogResult end, const Catalog& after) {
        send(Blob(pack(FromHost(ChangeEnd{number, end.outcome, std::move(end.reason), after.revision}))));
      });
}

Duration JobHost::step() {
  const Time start = machine_->now();
  follow_runs();
  const std::shared_ptr<Link> link = link_.get();
  if (!link) {
    lead_.set(std::nullopt);
    is_slow_ = false;
    return HostPolicy::kIdleStep;
  }
  tell(*link);
  return std::clamp<Duration>(HostPolicy::kRestsPerEffort * (machine_->now() - start), HostPolicy::kStep,
                              10 * HostPolicy::kStep);
}

void JobHost::follow_runs() {
  catalog_.read([&](const IndexedCatalog& catalog) {
    if (std::exchange(followed_, catalog->revision) == catalog->revision) return;
    std::set<RunTag> active;
    bool has_work = catalog.counts().of_jobs() != 0;
    for (const JobRecord& job : catalog->jobs | std::views::values) {
      has_work |= !job.current().has_ended();
      if (job.current().is_active()) active.insert(job.current().tag);
    }
    machine_->want_generator(has_work);
    // The catalog stays locked, or the replicas of a run that is newer than `active` might come and go.
    const std::lock_guard lock(mutex_);
    for (auto at = replicas_.begin(); at != replicas_.end();) {
      const auto end = replicas_.upper_bound({at->first.first, UINT32_MAX});
      at = active.contains(at->first.first) ? end : replicas_.erase(at, end);
    }
  });
}

void JobHost::tell(Link& link) {
  const auto send = [&](const FromHost& message) { link.send(Blob(pack(message))); };
  if (!link.revision) {
    for (const auto& [run, saved] : machine_->progress())
      send(SavedProgress{run, ProgressNews::all_of(saved)});
  }
  const std::set<RunTag> hopeless = machine_->hopeless_runs();
  HostNews news{.made_at_ns = machine_->now().time_since_epoch().count(),
                .following = control_.follows_catalog(),
                .hopeless = {hopeless.begin(), hopeless.end()},
                .unread_room = std::min(cluster_.limits.node.unread_bytes, unread_share(machine_->room())),
                .is_first = !link.revision,
                .can_save_pieces = machine_->can_save_pieces(),
                .voters = control_.etcd_report().voters};
  catalog_.read([&](const IndexedCatalog& catalog) {
    news.revision = catalog->revision;
    if (std::exchange(link.revision, news.revision) != news.revision)
      news.catalog = job_catalog_of(catalog, cluster_, self_);
  });
  if (news.catalog) {
    news.streams = StreamChanges::between(link.streams, news.catalog->streams);
    link.streams = std::exchange(news.catalog->streams, {});
    const Bytes before = std::exchange(link.catalog, pack(*news.catalog));
    if (before == link.catalog && news.streams.dropped.empty() && news.streams.added.empty())
      news.catalog.reset();
  }
  send(std::move(news));
}

JobCatalog job_catalog_of(const IndexedCatalog& catalog, const ClusterFile& cluster, NodeId self) {
  JobCatalog part{.members = catalog->members, .share_of_streams = share_of_streams(*catalog, cluster)};
  for (const auto& [id, job] : catalog->jobs) {
    const JobRun& run = job.current();
    if (run.has_ended()) continue;
    part.jobs[id] = job;
    if (run.is_active()) part.stream_counts[run.tag] = 0;
    part.users[job.owner];
    for (const auto& [user, streams] : run.streams) part.users[user];
  }
  for (auto& [user, share] : part.users) {
    const UserLimits limits = catalog->limits_of(user, cluster.limits.user);
    const auto held = static_cast<uint32_t>(catalog.counts().of_user(user));
    share = {limits.weight,     limits.streams - std::min(limits.streams, held),
             limits.streams,    limits.bounds.unread_bytes,
             limits.cores,      catalog->is_revoked(user),
             limits.model_bytes};
  }
  for (const auto& [id, stream] : catalog->streams) {
    if (stream.job_run == 0) continue;
    if (const auto active = part.stream_counts.find(stream.job_run); active != part.stream_counts.end()) {
      ++active->second;
      if (stream.is_on(self)) part.streams.push_back(stream);
    } else {
      part.orphans.push_back(id);
    }
  }
  return part;
}

}  // namespace seamgrid
