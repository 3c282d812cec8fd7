#include "job/lead.h"

#include <spdlog/spdlog.h>

#include <cmath>
#include <ranges>

#include "catalog/record.h"
#include "control/job_files.h"
#include "sweep/results/report.h"

namespace seamgrid {
namespace {

using Detail = StreamSighting::Detail;

/// A node gives up on a change after 8 s.
constexpr Duration kChangeTimeout = std::chrono::seconds(10);
constexpr uint32_t kStreamsPerChange = 1024;
/// A node takes requests of up to 32 MiB.
constexpr size_t kProgressBytesPerVisit = size_t{8} << 20;

bool is_idle(const std::future<void>& task) {
  return !task.valid() || task.wait_for(Duration::zero()) == std::future_status::ready;
}

/// A count starts again when its process does.
double gain(std::optional<double>& last, double now) {
  return std::max(0.0, now - std::exchange(last, now).value_or(now));
}

double seconds_left(const PlannedRun& run, const PlannedRun::Point& point, const Tally& tally,
                    double elapsed) {
  PrefixCount count({.key = NoiseKey("")}, point.stop_rules, point.earlier, 0);
  count.add_counted(tally);
  if (count.is_done()) return 0;
  const double by_rules =
      tally.shots == 0 ? INFINITY : count.shots_left() / static_cast<double>(tally.shots) * elapsed;
  const double by_clock =
      std::min(run.plan.seconds.value_or(INFINITY), point.stop_s.value_or(INFINITY)) - elapsed;
  return std::max(0.0, std::min(by_rules, by_clock));
}

}  // namespace

void Lead::Run::note_time_led(bool can_deal) {
  const auto before = std::exchange(noted_seconds, can_deal ? std::optional(seconds) : std::nullopt);
  if (!can_deal || !before) return;
  const double gained = std::min(seconds - *before, to_seconds(JobPolicy::kLongestCharge));
  const double led = std::max(led_seconds() + gained, std::exchange(older_led_seconds, 0));
  counts.progress.led_seconds = std::max(led_seconds(), std::min(led, seconds));
}

bool Lead::Run::is_out_of_time(Duration by) const {
  return planned->plan.seconds && led_seconds() >= *planned->plan.seconds + to_seconds(by);
}

void Lead::launch(std::future<void>& task, std::function<void()> work) {
  if (!is_idle(task)) return;
  task = std::async(std::launch::async, [this, work = std::move(work)] {
    const Time began = Clock::now();
    try {
      work();
    } catch (const std::exception& error) {
      spdlog::warn("{}", error.what());
      setbacks_.on_failure(began, Clock::now());
    }
    std::this_thread::sleep_for(2 *
                                JobPolicy::kPoll);  // Until then the generator may not have seen its effect.
  });
}

void Lead::step(const GeneratorState& state, Time now) {
  const JobCatalog& catalog = *state.catalog;
  follow_catalog(state, now);
  for (const auto& [id, reply] : visits_.take_replies()) {
    if (reply && nodes_.contains(id)) on_reply(id, *reply, now);
  }
  if (now >= counted_at_ + JobPolicy::kCountEvery) {
    counted_at_ = now;
    count(catalog);
  }
  const bool has_majority = present(now).size() >= majority_of(catalog.members.size());
  const bool has_plans =
      std::ranges::all_of(runs_, [](const auto& run) { return run.second.planned != nullptr; });
  if (!able_at_ || (has_majority && has_plans)) able_at_ = now;
  holds_ = now < *able_at_ + JobPolicy::kLeadTimeout && !keeps_failing(now);
  for (auto& [tag, run] : runs_) {
    if (!run.planned || !run.start) continue;
    const auto is_ready = [tag = tag](const Node* node) {
      return node->generator && node->generator->ready.contains(tag);
    };
    run.note_time_led(has_majority && std::ranges::any_of(present(now), is_ready));
    if (!run.is_out_of_time()) continue;
    for (const auto& [index, point] : dealer_.points_of(tag)) point->close();
  }
  for (const auto& [id, member] : catalog.members) visit(member, catalog, now);
  if (!has_majority) return;
  size_t busy = std::ranges::count_if(runs_, [](const auto& run) { return !is_idle(run.second.task); });
  std::vector<std::pair<const JobRecord*, Run*>> idle;
  for (const auto& [id, job] : catalog.jobs) {
    if (const auto run = runs_.find(job.current().tag); run != runs_.end() && is_idle(run->second.task))
      idle.emplace_back(&job, &run->second);
  }
  // In turn, so that runs that can't end hold up no other.
  std::ranges::sort(idle, {}, [](const auto& each) { return each.second->busy_at; });
  for (const auto& [job, run] : idle) {
    if (busy >= JobPolicy::kTasksAtOnce) break;
    advance(*job, *run, state, now);
    if (is_idle(run->task)) continue;
    run->busy_at = now;
    ++busy;
  }
  cancel_for_revoked_users(catalog);
  tend_cluster(catalog, now);
}

void Lead::follow_catalog(const GeneratorState& state, Time now) {
  const JobCatalog& catalog = *state.catalog;
  std::erase_if(nodes_, [&](const auto& node) { return !catalog.members.contains(node.first); });
  std::erase_if(last_tasks_, is_idle);
  for (auto at = runs_.begin(); at != runs_.end();) {
    if (catalog.stream_counts.contains(at->first)) {
      ++at;
      continue;
    }
    dealer_.remove_run(at->first);
    for (const auto& [index, stream] : at->second.counts.streams) rounds_[stream.id] = stream.round;
    last_tasks_.push_back(std::move(at->second.task));
    at = runs_.erase(at);
  }
  for (const auto& [tag, streams] : catalog.stream_counts) {
    Run& run = runs_[tag];
    if (state.starts.contains(tag)) run.start = state.starts.at(tag);
    if (run.start) run.seconds = std::max(0.0, to_seconds(now - *run.start));
    if (run.planned || !state.runs.contains(tag)) continue;
    run.planned = state.runs.at(tag);
    run.counts.progress.points.resize(run.planned->points.size());
    run.counts.progress.led_seconds = 0;
    dealer_.add_run(tag, run.planned->points);
    run.has_ranges = !dealer_.points_of(tag).empty();
    for (auto& [id, node] : nodes_)
      std::tie(node.read_back_at, node.is_reading_back) = std::pair(Time(), false);
  }
}

std::vector<const Lead::Node*> Lead::present(Time now) const {
  std::vector<const Node*> found;
  for (const auto& [id, node] : nodes_) {
    if (node.cores != 0 && now < node.accepted_at + JobPolicy::kLeadTimeout) found.push_back(&node);
  }
  return found;
}

HeldBytes Lead::held_outside_jobs(const JobCatalog& catalog, const std::vector<const Node*>& nodes) {
  std::map<std::string, std::vector<uint64_t>> on_nodes;
  for (const Node* node : nodes) {
    for (const auto& [user, load] : node->users) on_nodes[user].push_back(load.unread_bytes);
  }
  const size_t holders = std::ranges::count(catalog.members | std::views::values, false, &Member::draining);
  const size_t replicas = std::llround(catalog.share_of_streams * static_cast<double>(holders));
  const size_t majority = std::min<size_t>(majority_of(replicas), nodes.size());
  HeldBytes held;
  for (auto& [user, bytes] : on_nodes) {
    std::ranges::sort(bytes, std::greater());
    if (bytes.size() >= majority) held[user] = bytes[majority - 1];
  }
  return held;
}

bool Lead::lacks_room(const JobCatalog& catalog, const JobRun& run, Time now) const {
  return has_lost_its_streams(catalog, run) ||
         has_lost_its_room(catalog, run, held_outside_jobs(catalog, present(now)));
}

bool Lead::may_lack_room(const JobCatalog& catalog, const JobRun& run, Time now) const {
  std::vector<const Node*> nodes = present(now);
  // Only a node that has loaded the run is sure to count the streams that were opened just before it.
  std::erase_if(
      nodes, [&](const Node* node) { return !node->generator || !node->generator->ready.contains(run.tag); });
  return has_lost_its_room(catalog, run, held_outside_jobs(catalog, nodes));
}

void Lead::on_reply(NodeId id, const LeadReply& reply, Time now) {
  const JobSurvey& survey = reply.survey;
  Node& node = nodes_.at(id);
  // One that is turned away still counts, since the lead that holds the others may not reach its own node.
  if (reply.accepted) node.accepted_at = now;
  if (node.is_reading_back && reply.accepted) node.read_back_at = now;
  node.generator = survey.generator;
  if (survey.generator || survey.cores != 0) node.users = survey.users;
  for (const auto& [tag, saved] : survey.progress) {
    if (!runs_.contains(tag) || !runs_.at(tag).planned) continue;
    Run& run = runs_.at(tag);
    run.counts.progress.merge(saved);
    if (const PointProgress total = saved.total(); !saved.led_seconds && total.shots != 0) {
      const std::optional<double>& seconds = run.planned->plan.seconds;
      run.older_led_seconds =
          std::max(run.older_led_seconds, seconds ? *seconds - total.seconds_left : INFINITY);
    }
    for (const auto& [index, point] : dealer_.points_of(tag)) {
      if (index < saved.points.size() && saved.points[index].unlogged.size() != 0)
        point->adopt(unpack<RangeCount>(saved.points[index].unlogged.view()));
    }
  }
  for (const Blob& mail : reply.from_generator) {
    for (const RangeResult& result : unpack<std::vector<RangeResult>>(mail.view()))
      dealer_.on_result(id, result);
  }
  if (survey.cores == 0) return;  // It wasn't asked for its streams.
  node.cores = survey.cores;
  node.unread_room = survey.unread_room;
  node.streams.clear();
  for (const StreamSighting& stream : survey.streams) {
    node.streams.insert(stream.id);
    if (const auto run = runs_.find(stream.run); run != runs_.end()) run->second.counts.add(stream);
  }
  const double servers = gain(node.cpu_seconds, survey.cpu_seconds);
  const double generators =
      survey.generator ? gain(node.generator_cpu_seconds, survey.generator->cpu_seconds) : 0;
  for (auto& [tag, run] : runs_) {
    if (run.seconds == 0) continue;
    JobProgress& progress = run.counts.progress;
    progress.server_cpu_seconds += servers;
    progress.generator_cpu_seconds += generators;
  }
}

void Lead::count(const JobCatalog& catalog) {
  for (const auto& [id, job] : catalog.jobs) {
    const auto found = runs_.find(job.current().tag);
    if (found == runs_.end() || !found->second.planned) continue;
    const PlannedRun& planned = *found->second.planned;
    std::vector<PointProgress>& points = found->second.counts.progress.points;
    std::vector<Tally> tallies = found->second.counts.logged_tallies(planned);
    for (const auto& [index, point] : dealer_.points_of(planned.tag)) {
      tallies[index] = point->count().tally;
      points[index].unlogged = Blob(pack(point->count()));
    }
    for (size_t i = 0; i < tallies.size(); ++i) {
      const double elapsed = planned.points[i].shots ? found->second.led_seconds() : found->second.seconds;
      points[i] = {tallies[i].shots, tallies[i].errors,
                   seconds_left(planned, planned.points[i], tallies[i], elapsed), points[i].unlogged,
                   planned.points[i].shots ? Blob() : Blob(pack(tallies[i]))};
    }
  }
}

void Lead::visit(const Member& member, const JobCatalog& catalog, Time now) {
  Node& node = nodes_[member.id];
  if (visits_.is_asking(member.id) || now < node.visited_at + JobPolicy::kVisitEvery) return;
  const bool is_present = now < node.accepted_at + JobPolicy::kLeadTimeout;
  bool is_busy = false;
  size_t points = 0;
  RangeDealer::Taker taker{member.id, std::max(node.cores, 1U)};
  for (const auto& [id, job] : catalog.jobs) {
    const JobRun& record = job.current();
    const auto run = runs_.find(record.tag);
    if (run == runs_.end() || !run->second.planned) continue;
    points += run->second.planned->points.size();
    is_busy |= run->second.has_ranges || record.state == RunState::kOpening;
    if (is_present && node.generator && node.generator->ready.contains(record.tag) && !record.cancelling &&
        run->second.led_seconds() > 0)
      taker.runs.insert(record.tag);
  }
  const bool counts = now >= node.counted_at + JobPolicy::kCountEvery;
  if (!counts && !is_busy) return;
  node.visited_at = now;

  LeadVisit visit{.from = self_, .holds = holds_};
  if (counts) {
    node.counted_at = now;
    visit.survey.streams = Detail::kTally;
  }
  visit.survey.progress = node.is_reading_back =
      node.read_back_at == Time() || now >= node.read_back_at + JobPolicy::kReadBackEvery;
  if (counts && now >= node.told_at + points * catalog.members.size() * JobPolicy::kTimeToTellAPoint) {
    node.told_at = now;
    std::map<RunTag, const JobProgress*> all;
    for (const auto& [tag, run] : runs_) {
      if (run.planned) all[tag] = &run.counts.progress;
    }
    visit.progress = next_in_turn(all, kProgressBytesPerVisit, node.told_last);
  }
  std::map<std::string, uint32_t> weights;
  for (const auto& [user, share] : catalog.users) {
    weights[user] = share.weight;
    const double of_streams = node.users.contains(user) ? node.users.at(user).cores : 0;
    if (share.cores != 0) taker.most_cores[user] = std::max(0.0, share.cores - of_streams);
  }
  if (const std::vector<RangeLease> leases = dealer_.deal(taker, weights, now); !leases.empty())
    visit.for_generator = Blob(pack(leases));
  visits_.ask(member, std::move(visit));
}

void Lead::advance(const JobRecord& job, Run& run, const GeneratorState& state, Time now) {
  const JobRun& record = job.current();
  const size_t created = state.catalog->stream_counts.at(record.tag);
  std::optional<AdvanceRun> end;
  const auto failure = failure_of_majority(record.tag, state.catalog->members.size(), now);
  if (failure) {
    end = {.run = record.tag, .to = RunState::kFailed, .failure = *failure};
  } else if (record.cancelling) {
    end = {.run = record.tag, .to = RunState::kCancelled};
  } else if (!run.planned) {
    return;
  } else if (record.state == RunState::kOpening) {
    if (created >= run.planned->streams.size()) return start_when_open(job, run, *state.catalog, now);
    if (created == 0 && lacks_room(*state.catalog, record, now)) {
      end = {.run = record.tag, .to = RunState::kQueued};  // There it holds no cores.
    } else if (created != 0 || !may_lack_room(*state.catalog, record, now)) {
      return create_when_loaded(run, state, now);
    }
  } else if (created < record.stream_count()) {
    end = {.run = record.tag, .to = RunState::kFailed, .failure = "some of its streams were deleted"};
  } else if (const auto stuck = failure_of_stream(run, now)) {
    end = {.run = record.tag, .to = RunState::kFailed, .failure = *stuck};
  } else if (has_finished(record, run)) {
    end = {.run = record.tag, .to = RunState::kDone};
  }
  if (!end) return;
  // It has counted nothing, or nothing that can be told without its plan.
  if (record.state == RunState::kOpening || (!run.planned && failure == kFilesAreLost))
    return launch(run.task, [this, catalog = state.catalog, id = job.id, end] {
      change(*catalog, JobChange{id, *end});
    });
  if (!run.planned || !run.start) return;
  end->ran_ms = std::llround(1e3 * run.seconds);
  count(*state.catalog);
  launch(run.task, [this, catalog = state.catalog, job, planned = run.planned, counts = run.counts, end] {
    end_run(*catalog, job, *planned, counts, *end);
  });
}

void Lead::create_when_loaded(Run& run, const GeneratorState& state, Time now) {
  const RunTag tag = run.planned->tag;
  bool is_loaded = false;
  std::optional<RunRoom> room;
  std::vector<StreamSizes> sizes;
  for (const Node* node : present(now)) {
    if (!node->generator) continue;
    is_loaded |= node->generator->ready.contains(tag);
    if (node->generator->rooms.contains(tag)) room = node->generator->rooms.at(tag);
    if (node->generator->sizes.contains(tag)) sizes = node->generator->sizes.at(tag);
  }
  if (!is_loaded) return;
  launch(run.task, [this, catalog = state.catalog, planned = run.planned, room, sizes] {
    create_streams(*catalog, *planned, room, sizes);
  });
}

void Lead::start_when_open(const JobRecord& job, Run& run, const JobCatalog& catalog, Time now) {
  const RunTag tag = run.planned->tag;
  size_t open = 0;
  size_t ready = 0;
  for (const Node* node : present(now)) {
    if (!node->generator || !node->generator->ready.contains(tag)) continue;
    ++ready;
    open += node->generator->ready.at(tag);
  }
  const bool are_all_open = ready != 0 && open >= run.planned->streams.size();
  if (!are_all_open && ready < majority_of(catalog.members.size())) return;
  if (!run.opened_at || open > run.most_open) std::tie(run.opened_at, run.most_open) = std::pair(now, open);
  if ((!are_all_open || ready < present(now).size()) && now < *run.opened_at + JobPolicy::kWaitForStandbys)
    return;
  const int64_t start_ms = unix_milliseconds() + JobPolicy::kHeadStart / JobPolicy::Ms(1);
  launch(run.task, [this, catalog, id = job.id, tag, start_ms] {
    change(catalog, JobChange{id, AdvanceRun{tag, RunState::kRunning, start_ms}});
  });
}

bool Lead::has_finished(const JobRun& record, Run& run) {
  const auto is_over = [&](const auto& point) {
    return point.second->is_done() || (run.is_out_of_time() && !point.second->awaits_leases());
  };
  return run.counts.all_streams_done(*run.planned) &&
         (run.is_out_of_time(JobPolicy::kWaitForLastLeases) ||
          std::ranges::all_of(dealer_.points_of(record.tag), is_over));
}

std::optional<std::string> Lead::failure_of_majority(RunTag run, size_t nodes, Time now) const {
  size_t failed = 0;
  for (const Node* node : present(now)) {
    if (node->generator && node->generator->failures.contains(run) && ++failed == majority_of(nodes))
      return node->generator->failures.at(run);
  }
  return std::nullopt;
}

std::optional<std::string> Lead::failure_of_stream(const Run& run, Time now) const {
  const RunTag tag = run.planned->tag;
  const std::vector<const Node*> nodes = present(now);
  const auto fails = [&](const Node* node, uint32_t index) {
    if (!node->generator) return false;
    const auto& streams = node->generator->stream_failures;
    return node->generator->failures.contains(tag) ||
           (streams.contains(tag) && streams.at(tag).contains(index));
  };
  for (const Node* node : nodes) {
    if (!node->generator || !node->generator->stream_failures.contains(tag)) continue;
    for (const auto& [index, reason] : node->generator->stream_failures.at(tag)) {
      const auto stream = run.counts.streams.find(index);
      if (stream == run.counts.streams.end() || stream->second.cursor.done) continue;
      size_t holders = 0;
      size_t failing = 0;
      for (const Node* other : nodes) {
        if (!other->streams.contains(stream->second.id)) continue;
        ++holders;
        failing += fails(other, index) ? 1 : 0;
      }
      if (failing == holders && failing >= majority_of(kLeastReplicas))
        return fmt::format("no generator can run {}: {}", run.planned->streams.at(index).name.name, reason);
    }
  }
  return std::nullopt;
}

void Lead::cancel_for_revoked_users(const JobCatalog& catalog) {
  if (!is_idle(cancelling_)) return;
  std::vector<JobChange> changes;
  for (const auto& [id, job] : catalog.jobs) {
    const auto goes_on = [](const JobRun& run) { return !run.has_ended() && !run.cancelling; };
    if (catalog.users.at(job.owner).revoked && std::ranges::any_of(job.runs, goes_on))
      changes.push_back({id, CancelJob{static_cast<uint32_t>(job.runs.size())}});
  }
  if (changes.empty()) return;
  launch(cancelling_, [this, catalog, changes] {
    for (const JobChange& cancel : changes) change(catalog, cancel);
  });
}

void Lead::tend_cluster(const JobCatalog& catalog, Time now) {
  double cores = 0;
  std::vector<uint64_t> rooms;
  for (const Node* node : present(now)) {
    cores += node->cores;
    rooms.push_back(node->unread_room.value_or(UINT64_MAX));
  }
  std::ranges::sort(rooms);
  const uint64_t room = rooms[rooms.size() / 2];
  if (const JobRecord* const job =
          is_idle(starting_) ? next_to_start(catalog, cores, room, held_outside_jobs(catalog, present(now)))
                             : nullptr) {
    launch(starting_, [this, catalog, id = job->id, tag = job->current().tag] {
      change(catalog, JobChange{id, AdvanceRun{tag, RunState::kOpening}});
    });
  }
  if (catalog.orphans.empty()) return rounds_.clear();
  if (!is_idle(deleting_)) return;
  DeleteStreams deletion;
  for (const StreamId id :
       std::span(catalog.orphans).first(std::min<size_t>(catalog.orphans.size(), kStreamsPerChange)))
    deletion.acknowledged[id] = rounds_[id];
  launch(deleting_, [this, catalog, deletion] { change(catalog, deletion); });
}

void Lead::change(const JobCatalog& catalog, const CatalogChange& change) const {
  client_.ask<Catalog>(catalog.members.at(self_), change, kChangeTimeout);
}

void Lead::create_streams(const JobCatalog& catalog, const PlannedRun& run,
                          const std::optional<RunRoom>& room, const std::vector<StreamSizes>& sizes) const
    try {
  for (uint32_t first = 0; first < run.streams.size(); first += kStreamsPerChange) {
    CreateRunStreams creation{.run = run.tag, .room = room};
    for (uint32_t i = first; i < std::min<size_t>(first + kStreamsPerChange, run.streams.size()); ++i) {
      StreamRecord& wanted = creation.streams.emplace_back(run.wanted_stream(i));
      if (const uint32_t device = run.places.at(i).device; device < sizes.size())
        std::tie(wanted.reserved_bytes, wanted.model_bytes) = sizes[device].fields();
    }
    change(catalog, JobChange{run.job_id, std::move(creation)});
  }
} catch (const Unavailable&) {
  throw;
} catch (const Error& error) {
  change(catalog,
         JobChange{run.job_id, AdvanceRun{.run = run.tag, .to = RunState::kFailed, .failure = error.what()}});
}

void Lead::check_replicas_answered(const JobCatalog& catalog, RunTag run, const RunCounts& counts,
                                   const std::set<NodeId>& answered) const {
  if (answered.size() == catalog.members.size()) return;
  const auto whole =
      client_.ask<Catalog>(catalog.members.at(self_), CatalogChange(NoChange{}), kChangeTimeout);
  for (const auto& [id, stream] : whole.streams) {
    const auto seen = counts.streams.find(stream.job_stream);
    if (stream.job_run != run || (seen != counts.streams.end() && seen->second.cursor.done)) continue;
    const size_t heard =
        std::ranges::count_if(stream.replicas, [&](NodeId node) { return answered.contains(node); });
    if (heard < majority_of(stream.replicas.size())) {
      std::this_thread::sleep_for(JobPolicy::kCountEvery);  // They may be away for hours.
      throw Unavailable("the counts of {} wait for a majority of its replicas", stream.name);
    }
  }
}

void Lead::end_run(const JobCatalog& catalog, const JobRecord& job, const PlannedRun& run, RunCounts counts,
                   AdvanceRun end) const {
  // A stream that was deleted keeps the tally that was last seen. The others get their figures.
  const std::set<NodeId> answered = counts.gather(client_, catalog.members, run.tag, Detail::kAll);
  if (end.to != RunState::kDone) check_replicas_answered(catalog, run.tag, counts, answered);
  const auto lacks_figures = [](const auto& stream) { return stream.second.cursor.rest.size() == 0; };
  if (end.to == RunState::kDone && std::ranges::any_of(counts.streams, lacks_figures))
    throw Unavailable("job {} waits for a replica that has the last cursor of one of its streams", job.id);
  RunResults results =
      results_of(run, counts, 1e-3 * static_cast<double>(*end.ran_ms), end.to != RunState::kDone);
  if (end.to == RunState::kFailed) results.report.at("failures").push_back(end.failure);
  if (end.to != RunState::kFailed && !is_sound(results.report)) {
    const auto& failures = results.report.at("failures");
    end.to = RunState::kFailed;
    end.failure =
        failures.empty() ? "some corrections were wrong or missing" : failures[0].get<std::string>();
  }
  JobFileUpload upload(client_, catalog.members, run.tag);
  upload.append(bytes_of(write_record(results.stored(), ClusterVersion::k2)));
  end.result = upload.finish();
  end.shots = 0;
  for (const auto& [id, point] : results.tallies.points) *end.shots += point.tally.shots;
  change(catalog, JobChange{job.id, end});
  spdlog::info("run {} of job {} has ended", run.number, job.id);
}

}  // namespace seamgrid
