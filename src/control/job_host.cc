#include "control/job_host.h"

#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include <cmath>
#include <csignal>
#include <ranges>

#include "base/backoff.h"
#include "base/overloaded.h"
#include "base/process.h"
#include "catalog/job_plans.h"
#include "catalog/record.h"
#include "control/disk_room.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;
using Detail = StreamSighting::Detail;

constexpr Duration kStep = 250ms;
/// A generator that hasn't polled for so many steps is killed. Unlike time, they don't pass in a pause.
constexpr uint32_t kHungAfterSteps = 120;
constexpr Duration kRestartEvery = 1s;
/// One that ends again so soon rests first. Otherwise it would win its streams back before the other
/// machines' turn, and they may be what ends it.
constexpr Duration kEndsAgainWithin = 10min;
constexpr Backoff kRestAfterEnding{2s, 8s};
constexpr Duration kRunsWellAfter = 10s;
constexpr uint32_t kFailedStartsToTell = 3;
/// A generator polls ten times as often, and a lead visits three times as often.
constexpr Duration kGeneratorSilence = 1s;
constexpr Duration kLeadSilence = 3s;
/// Mail may be lost: the lead deals a range again if it hears nothing of it.
constexpr size_t kMostMail = 64;

void post(std::vector<Blob>& box, const Blob& mail) {
  if (mail.size() != 0 && box.size() < kMostMail) box.push_back(mail);
}

void add_progress(const JobProgress& progress, const JobCurves& curves, nlohmann::ordered_json& job) {
  for (size_t i = 0; i < std::min(progress.points.size(), curves.points.size()); ++i) {
    const auto& [curve, x] = curves.points[i];
    const PointProgress& point = progress.points[i];
    if (std::isfinite(x))
      job["points"].push_back({{"curve", curve}, {"x", x}, {"shots", point.shots}, {"errors", point.errors}});
  }
  const PointProgress total = progress.total();
  job.update({{"x_name", curves.x_name}, {"shots", total.shots}, {"errors", total.errors}});
  if (total.seconds_left < 1e15) job["seconds_left"] = std::llround(total.seconds_left);
}

}  // namespace

JobHost::JobHost(const ClusterFile& cluster, NodeId self, const Path& data_dir, const CatalogCopy& catalog,
                 const ControlClient& peers, Threads& threads, Hooks hooks)
    : cluster_(cluster),
      self_(self),
      data_dir_(std::filesystem::absolute(data_dir)),
      catalog_(catalog),
      hooks_(std::move(hooks)),
      store_(cluster, self, data_dir_, catalog, peers, threads, hooks_.down, hooks_.follows_catalog),
      no_lead_until_(Clock::now() + kLeadSilence / 2),
      supervisor_(threads.repeat([this] { return supervise(); })) {}

void JobHost::stop() {
  has_stopped_ = true;
  supervisor_.reset();
  stop_generator();
}

Bytes JobHost::answer(const Caller& caller, const JobRequest& request) {
  if (has_stopped_) throw Unavailable("it is stopping");
  const bool is_node = caller.role == Caller::Role::kNode;
  if (!is_node &&
      (std::holds_alternative<GeneratorPoll>(request) || std::holds_alternative<LeadVisit>(request)))
    throw Error("only a node may speak as one");
  return std::visit(Overloaded{[&](const PutJobPiece& put) {
                                 store_.put(caller, put);
                                 return pack(true);
                               },
                               [&](const GetJobPiece& get) {
                                 check_may_see(caller, get.run);
                                 const std::optional<Blob> piece = store_.files().load(get.run, get.id);
                                 if (!piece) throw Unavailable("{}", kLacksPiece);
                                 return pack(*piece);
                               },
                               [&](const SurveyJobs& wanted) {
                                 check_may_see(caller, wanted.run);
                                 JobSurvey found = survey(wanted);
                                 if (!is_node)
                                   std::tie(found.generator, found.users) =
                                       std::pair(std::nullopt, UserLoads{});
                                 return pack(found);
                               },
                               [&](const GeneratorPoll& message) { return pack(poll(message)); },
                               [&](const LeadVisit& message) { return pack(visit(message)); }},
                    request);
}

NodeStatus JobHost::completed(NodeStatus status) {
  store_.add_to(status);
  const std::lock_guard lock(mutex_);
  if (failed_starts_ >= kFailedStartsToTell && status.report.jobs_problem.empty())
    status.report.jobs_problem = "it runs no jobs, since its generator " + last_failure_;
  return status;
}

nlohmann::ordered_json JobHost::jobs_json() const {
  constexpr size_t kMostEnded = 20;
  std::vector<JobRecord> jobs;
  catalog_.read([&](const IndexedCatalog& catalog) {
    std::ranges::copy(catalog->jobs | std::views::values, std::back_inserter(jobs));
  });
  std::ranges::sort(jobs, {}, [](const JobRecord& job) {
    const JobRun& run = job.current();
    return std::tuple(run.has_ended(), -run.ended_ms, run.submitted_ms);
  });
  const JobsProgress progress = store_.progress();
  auto shown = nlohmann::ordered_json::array();
  for (size_t ended = 0; const JobRecord& job : jobs) {
    const JobRun& run = job.current();
    if (run.has_ended() && ++ended > kMostEnded) break;
    shown.push_back({{"id", job.id},
                     {"user", job.owner},
                     {"name", job.name},
                     {"state", job.state_name()},
                     {"seconds", std::llround(seconds_run(run))},
                     {"seconds_left", nullptr},
                     {"shots", nullptr},
                     {"errors", nullptr},
                     {"x_name", ""},
                     {"points", nlohmann::ordered_json::array()}});
    try {
      if (run.state != RunState::kRunning || !progress.contains(run.tag)) continue;
      const Blob curves = store_.files().load(run.tag, run.curves);
      add_progress(progress.at(run.tag), read_record<JobCurves>(text_of(curves.view())), shown.back());
    } catch (const Error& error) {
      spdlog::debug("can't draw job {}: {}", job.id, error.what());
    }
  }
  return shown;
}

void JobHost::check_may_see(const Caller& caller, RunTag run) const {
  if (caller.role != Caller::Role::kUser) return;
  catalog_.read([&](const IndexedCatalog& catalog) {
    const JobRecord* const job = job_with_run(catalog->jobs, run);
    if (job == nullptr || job->owner != caller.user) throw Unavailable("it knows no such job of yours");
  });
}

void JobHost::recall(RunTag run, std::vector<StreamSighting>& streams) {
  const std::lock_guard lock(mutex_);
  for (const StreamSighting& stream : streams) {
    StreamSighting& shown = shown_[{stream.run, stream.index}];
    if (stream.round >= shown.round) shown = stream;
  }
  if (run == 0) return;
  streams.clear();
  for (auto at = shown_.lower_bound({run, 0}); at != shown_.end() && at->first.first == run; ++at)
    streams.push_back(at->second);
}

JobSurvey JobHost::survey(const SurveyJobs& wanted) {
  JobSurvey found = wanted.streams ? hooks_.survey() : JobSurvey{};
  const auto is_unwanted = [&](RunTag run) { return wanted.run != 0 && run != wanted.run; };
  std::erase_if(found.streams, [&](const StreamSighting& stream) { return is_unwanted(stream.run); });
  if (wanted.streams > Detail::kDone) recall(wanted.run, found.streams);
  for (StreamSighting& stream : found.streams) {
    if (stream.cursor.rest.size() != 0) stream.cursor = read_job_cursor(stream.cursor.rest, *wanted.streams);
  }
  if (wanted.progress) found.progress = store_.progress();
  std::erase_if(found.progress, [&](const auto& entry) { return is_unwanted(entry.first); });
  const std::lock_guard lock(mutex_);
  if (Clock::now() >= polled_at_ + kGeneratorSilence) return found;
  found.generator = report_;
  if (!wanted.streams) found.users = users_;
  for (auto& [run, age] : found.generator->ages) age.seconds += to_seconds(Clock::now() - reported_at_);
  return found;
}

GeneratorView JobHost::poll(const GeneratorPoll& poll) {
  JobSurvey found = survey({.streams = Detail::kDone});
  GeneratorView view{.following = hooks_.follows_catalog(), .streams = std::move(found.streams)};
  catalog_.read([&](const IndexedCatalog& catalog) {
    if (catalog->revision != poll.revision) view.catalog = part_of(catalog);
  });
  const std::set<RunTag> hopeless = store_.hopeless_runs();
  const std::lock_guard lock(mutex_);
  report_ = poll.report;
  users_ = std::move(found.users);
  for (const RunTag run : hopeless) {
    if (!report_.ready.contains(run)) report_.failures[run] = kFilesAreLost;
  }
  reported_at_ = Time(Duration(poll.made_at_ns));
  polled_at_ = Clock::now();
  silent_steps_ = 0;
  post(for_lead_, poll.for_lead);
  view.from_lead = std::exchange(for_generator_, {});
  view.has_other_lead = lead_ != self_ && polled_at_ < lead_seen_at_ + kLeadSilence;
  view.has_better_lead = (view.has_other_lead && lead_ < self_) || polled_at_ < no_lead_until_;
  if (const uint64_t version = store_.progress_version(); std::exchange(polled_progress_, version) != version)
    view.progress = store_.progress();
  return view;
}

LeadReply JobHost::visit(const LeadVisit& visit) {
  LeadReply reply{.survey = survey(visit.survey)};
  store_.add_progress(visit.progress);
  if (visit.survey.streams)
    reply.survey.unread_room =
        std::min(cluster_.limits.node.unread_bytes, unread_share(store_.files().room()));
  const std::lock_guard lock(mutex_);
  const bool is_held = lead_ != visit.from && Clock::now() < lead_seen_at_ + kLeadSilence;
  reply.accepted = !is_held || (visit.holds && visit.from < lead_);
  if (!reply.accepted) return reply;
  lead_ = visit.from;
  lead_seen_at_ = visit.holds ? Clock::now() : Time::min();
  post(for_generator_, visit.for_generator);
  reply.from_generator = std::exchange(for_lead_, {});
  return reply;
}

JobCatalog JobHost::part_of(const IndexedCatalog& catalog) const {
  JobCatalog part{.revision = catalog->revision,
                  .members = catalog->members,
                  .share_of_streams = share_of_streams(*catalog, cluster_)};
  for (const auto& [id, job] : catalog->jobs) {
    const JobRun& run = job.current();
    if (run.has_ended()) continue;
    part.jobs[id] = job;
    if (run.is_active()) part.stream_counts[run.tag] = 0;
    part.users[job.owner];
    for (const auto& [user, streams] : run.streams) part.users[user];
  }
  for (auto& [user, share] : part.users) {
    const UserLimits limits = catalog->limits_of(user, cluster_.limits.user);
    const auto held = static_cast<uint32_t>(catalog.counts().of_user(user));
    share = {limits.weight,  limits.streams - std::min(limits.streams, held),
             limits.streams, limits.bounds.unread_bytes,
             limits.cores,   catalog->is_revoked(user)};
  }
  for (const auto& [id, stream] : catalog->streams) {
    if (stream.job_run == 0) continue;
    if (const auto active = part.stream_counts.find(stream.job_run); active != part.stream_counts.end()) {
      ++active->second;
      if (stream.is_on(self_)) part.streams.push_back(stream);
    } else {
      part.orphans.push_back(id);
    }
  }
  return part;
}

Duration JobHost::supervise() try {
  std::optional<std::set<RunTag>> active;
  catalog_.read([&](const IndexedCatalog& catalog) {
    if (std::exchange(revision_, catalog->revision) == catalog->revision) return;
    has_work_ = std::ranges::any_of(catalog->jobs,
                                    [](const auto& job) { return !job.second.current().has_ended(); }) ||
                catalog.counts().of_jobs() != 0;
    active.emplace();
    for (const JobRecord& job : catalog->jobs | std::views::values) {
      if (job.current().is_active()) active->insert(job.current().tag);
    }
  });
  const auto ended = generator_ != 0 ? reap_child(generator_, WNOHANG) : std::nullopt;
  if (ended) {
    spdlog::warn("the generator has ended with status {}; its log is in {}", ended->status,
                 store_.files().directory().string());
    generator_ = 0;
    const Time now = Clock::now();
    rest_ = now < std::exchange(ends_again_until_, now + kEndsAgainWithin) ? kRestAfterEnding.after(rest_)
                                                                           : Duration();
    next_start_ = std::max(next_start_, now + rest_);
  }
  bool is_hung = false;
  {
    const std::lock_guard lock(mutex_);
    if (active) std::erase_if(shown_, [&](const auto& each) { return !active->contains(each.first.first); });
    is_hung = generator_ != 0 && ++silent_steps_ > kHungAfterSteps;
    if (!has_work_ || (generator_ != 0 && Clock::now() > next_start_ + kRunsWellAfter)) failed_starts_ = 0;
    if (ended) {
      ++failed_starts_;
      last_failure_ = "keeps ending; see jobs/generator.log in its directory";
    }
    if (ended || is_hung) no_lead_until_ = Clock::now() + 2 * kLeadSilence;
  }
  if (is_hung) spdlog::warn("the generator is silent, and will be started again");
  if (!has_work_ || is_hung) stop_generator();
  if (has_work_ && generator_ == 0 && Clock::now() >= next_start_) start_generator();
  return kStep;
} catch (const std::exception& error) {
  spdlog::warn("can't start the generator: {}", error.what());
  const std::lock_guard lock(mutex_);
  ++failed_starts_;
  last_failure_ = fmt::format("can't start: {}", error.what());
  return kRestartEvery;
}

void JobHost::start_generator() {
  next_start_ = Clock::now() + kRestartEvery;
  const Path& directory = store_.files().directory();
  GeneratorSetup setup{cluster_.name,         {},       cluster_.replicas, cluster_.credentials, self_,
                       hooks_.survey().cores, data_dir_};
  std::ranges::copy(catalog_.head().members | std::views::values, std::back_inserter(setup.nodes));
  make_directories(directory);
  replace_file(directory / "generator.setup", pack(setup));
  {
    const std::lock_guard lock(mutex_);
    polled_progress_ = silent_steps_ = 0;
    for_generator_.clear();
  }
  generator_ = spawn({.program = "/proc/self/exe",
                      .arguments = {"generator", directory / "generator.setup"},
                      .log = directory / "generator.log"});
}

void JobHost::stop_generator() {
  if (generator_ == 0) return;
  kill(generator_, SIGKILL);  // It holds nothing worth saving.
  reap_child(std::exchange(generator_, 0), 0);
}

}  // namespace seamgrid
