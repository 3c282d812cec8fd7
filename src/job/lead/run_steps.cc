#include "job/lead/run_steps.h"

#include <bit>
#include <cmath>
#include <numeric>

#include "base/log.h"
#include "job/files/job_files.h"
#include "job/lead/policy.h"
#include "job/lead/run_end.h"

namespace seamgrid {
namespace {

using Kind = Errands::Subject::Kind;

AdvanceRun failed(RunTag run, std::string failure) {
  return {.run = run, .to = RunState::kFailed, .failure = std::move(failure)};
}

/// Nothing if the record says so already.
std::optional<JobChange> note_of_wait(const JobRecord& job, const std::string& cause) {
  const JobRun& run = job.current();
  if (cause == (run.still_waits ? run.waited_for : "")) return std::nullopt;
  return JobChange{job.id, AdvanceRun{.run = run.tag, .to = run.state, .waits_for = cause}};
}

}  // namespace

void RunSteps::step(const JobCatalog& catalog, Time now) {
  SG_CHECK(roster_.has_quorum());
  std::erase_if(watches_, [&](const auto& watch) { return !catalog.is_active(watch.first); });
  // In turn, so that runs that can't end hold up no other.
  std::multimap<Time, const JobRecord*> idle;
  for (const auto& [id, job] : catalog.jobs) {
    const RunTag tag = job.current().tag;
    if (catalog.is_active(tag) && !errands_.is_under_way({.run = tag}))
      idle.emplace(watches_[tag].busy_at, &job);
  }
  for (const auto& [busy_at, job] : idle) {
    if (errands_.runs_under_way() >= LeadPolicy::kRunsAtOnce) break;
    advance(*job, catalog, now);
    if (!errands_.is_under_way({.run = job->current().tag})) tell_wait(*job, catalog, now);
    if (const RunTag tag = job->current().tag; errands_.is_under_way({.run = tag}))
      watches_.at(tag).busy_at = now;
  }
  if (!errands_.is_under_way({Kind::kRevoked})) cancel_for_revoked_users(catalog);
  if (!errands_.is_under_way({Kind::kQueue})) start_next(catalog);
  if (!errands_.is_under_way({Kind::kOrphans})) delete_orphans(catalog);
  if (!errands_.is_under_way({Kind::kSign})) give_sign_of_majority(catalog, now);
}

void RunSteps::on_ended(const LedRun& run) {
  const std::vector<uint32_t>& heads = run.planned()->heads;
  for (const auto& [index, stream] : run.counts().streams) {
    if (!std::ranges::binary_search(heads, index)) rounds_[stream.id] = stream.round;
  }
}

void RunSteps::change(const std::string& job, const AdvanceRun& step) {
  errands_.start({.run = step.run}, {JobChange{job, step}});
}

void RunSteps::advance(const JobRecord& job, const JobCatalog& catalog, Time now) {
  const JobRun& record = job.current();
  if (const auto failure = roster_.failure_of_majority(record.tag))
    return finish(job, failed(record.tag, *failure), catalog);
  if (record.cancelling) return finish(job, {record.tag, RunState::kCancelled}, catalog);
  if (!runs_.contains(record.tag)) return;
  const LedRun& run = runs_.at(record.tag);
  if (record.state == RunState::kOpening) return open(job, *run.planned(), catalog, now);
  if (const std::optional<AdvanceRun> end = end_of(record, run, catalog)) return finish(job, *end, catalog);
  const std::optional<std::string> lack = lack_of_room(record, catalog);
  std::optional<Time>& since = watches_.at(record.tag).lacks_room_since;
  since = lack ? std::optional(since.value_or(now)) : std::nullopt;
  if (lack && now >= *since + JobPolicy::kLongestLackOfRoom)
    return finish(job, failed(record.tag, *lack), catalog);
  renew_lost_streams(job.id, record.tag);
}

std::string RunSteps::obstacle_of(const JobRun& record, const JobCatalog& catalog) const {
  if (!runs_.contains(record.tag)) return "its files";
  if (record.state == RunState::kOpening && roster_.awaits_loading(record.tag)) return "its models to load";
  if (const auto lacks = roster_.lacks_of_room(record.tag); !lacks.empty())
    return fmt::format("room for user {}'s shots", lacks.begin()->first);
  const size_t unfinished = runs_.at(record.tag).unfinished_streams();
  if (roster_.open_streams(record.tag) >= unfinished) return {};
  return catalog.stream_counts.at(record.tag) < unfinished
             ? "room for its streams"
             : "streams that no generator has: another client holds them, or most of their replicas are away";
}

void RunSteps::tell_wait(const JobRecord& job, const JobCatalog& catalog, Time now) {
  const std::string obstacle = obstacle_of(job.current(), catalog);
  std::optional<Time>& since = watches_.at(job.current().tag).waits_since;
  since = obstacle.empty() ? std::nullopt : std::optional(since.value_or(now));
  if (since && now < *since + LeadPolicy::kTellWaitAfter) return;
  if (const auto note = note_of_wait(job, obstacle)) errands_.start({.run = job.current().tag}, {*note});
}

std::optional<std::string> RunSteps::lack_of_room(const JobRun& run, const JobCatalog& catalog) const {
  for (const auto& [user, reason] : roster_.lacks_of_room(run.tag)) {
    // By their plans, since an earlier client's record leaves out whole shots.
    const auto size = [&, &user = user](const JobRun& each, double share = 1) {
      const PlannedRun& planned = *runs_.at(each.tag).planned();
      const RunRoom room =
          planned.plan.sizes.empty() ? each.room : planned.plan.room(planned.owner, planned.plan.sizes);
      return std::pair(room.of_user(user, share), each.submitted_ms);
    };
    const uint64_t bound = std::min(catalog.users.at(user).unread_bytes, roster_.unread_room());
    const bool fits_alone = size(run, catalog.share_of_streams).first <= bound;
    uint64_t may_come_back = roster_.held_outside_jobs()[user];
    bool is_largest = true;
    for (const auto& [id, job] : catalog.jobs) {
      const JobRun& other = job.current();
      if (!runs_.contains(other.tag) || other.state != RunState::kRunning) continue;
      if (roster_.lacks_of_room(other.tag).contains(user)) {
        is_largest &= size(other) <= size(run);
      } else if (fits_alone) {
        may_come_back += size(other, catalog.share_of_streams).first;
      }
    }
    // The nodes give up at twice the bound, so the stuck runs then hold more than all of it.
    if (is_largest && may_come_back < bound) return reason;
  }
  return std::nullopt;
}

void RunSteps::renew_lost_streams(const std::string& job, RunTag run) {
  std::set<StreamId> lost;
  for (const RunReport* report : roster_.ready_for(run))
    lost.insert(report->lost_streams.begin(), report->lost_streams.end());
  if (lost.empty()) return;
  log_warning("{} streams of job {} have lost their counts, and start again", lost.size(), job);
  errands_.start({.run = run}, {JobChange{job, RenewRunStreams{run, {lost.begin(), lost.end()}}}},
                 [job, run](const std::string& reason) {
                   return JobChange{job, failed(run, reason)};
                 });
}

void RunSteps::open(const JobRecord& job, const PlannedRun& planned, const JobCatalog& catalog, Time now) {
  const JobRun& record = job.current();
  const size_t created = catalog.stream_counts.at(record.tag);
  if (created >= planned.streams.size()) return start_when_open(planned, now);
  if (created == 0) {
    // Only the figures that the queue goes by send it back there, where it holds no cores.
    if (has_lost_its_streams(catalog, record) ||
        has_lost_its_room(catalog, record, roster_.held_outside_jobs()))
      return change(job.id, {record.tag, RunState::kQueued});
    if (has_lost_its_room(catalog, record, roster_.held_outside_jobs(record.tag))) return;
  }
  for (const RunReport* report : roster_.ready_for(record.tag)) {
    if (report->needs) return create_streams(planned, *report->needs);
  }
}

void RunSteps::create_streams(const PlannedRun& planned, const RunNeeds& needs) {
  const auto sizes_of = [&](uint32_t stream) { return needs.sizes.at(planned.entry_of.at(stream)); };
  // Each goes where there is least work, so the small ones even out what the large ones leave. And nodes load
  // a model once they have a stream of it, so the largest load while the others are created.
  std::vector<uint32_t> order(planned.streams.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::greater(), [&](uint32_t stream) {
    return std::pair(std::bit_width(planned.microcores(stream)), sizes_of(stream).model_bytes);
  });
  std::deque<CatalogChange> changes;
  for (uint32_t first = 0; first < planned.streams.size(); first += LeadPolicy::kStreamsPerChange) {
    CreateRunStreams creation{.run = planned.tag, .room = needs.room};
    const size_t end = std::min<size_t>(first + LeadPolicy::kStreamsPerChange, planned.streams.size());
    for (uint32_t i = first; i < end; ++i) {
      StreamRecord& wanted = creation.streams.emplace_back(planned.wanted_stream(order[i]));
      wanted.reserved_bytes = sizes_of(order[i]).reserved_bytes;
      wanted.model_bytes = sizes_of(order[i]).model_bytes;
      wanted.expected_microcores = planned.microcores(order[i]);
    }
    changes.emplace_back(JobChange{planned.job_id, std::move(creation)});
  }
  errands_.start({.run = planned.tag}, std::move(changes),
                 [id = planned.job_id, tag = planned.tag](const std::string& reason) {
                   return JobChange{id, failed(tag, reason)};
                 });
}

void RunSteps::start_when_open(const PlannedRun& planned, Time now) {
  const std::vector<const RunReport*> ready = roster_.ready_for(planned.tag);
  const size_t open = roster_.open_streams(planned.tag);
  const bool are_all_open = !ready.empty() && open >= planned.streams.size();
  if (!are_all_open && !roster_.has_quorum_ready_for(planned.tag)) return;
  Watch& watch = watches_.at(planned.tag);
  if (!watch.opened_at || open > watch.most_open)
    std::tie(watch.opened_at, watch.most_open) = std::pair(now, open);
  if ((!are_all_open || roster_.awaits_loading(planned.tag)) &&
      now < *watch.opened_at + LeadPolicy::kWaitForStandbys)
    return;
  change(planned.job_id,
         {planned.tag, RunState::kRunning, machine_.unix_ms() + JobPolicy::kHeadStart / JobPolicy::Ms(1)});
}

std::optional<AdvanceRun> RunSteps::end_of(const JobRun& record, const LedRun& run,
                                           const JobCatalog& catalog) const {
  if (catalog.stream_counts.at(record.tag) < record.stream_count())
    return failed(record.tag, "some of its streams were deleted");
  for (const auto& [index, reason] : roster_.hopeless_streams(record.tag)) {
    const auto stream = run.counts().streams.find(index);
    if (stream == run.counts().streams.end() || stream->second.cursor.done) continue;
    return failed(record.tag, fmt::format("no generator can run {}: {}",
                                          run.planned()->streams.at(index).name.name, reason));
  }
  return run.has_finished() ? std::optional(AdvanceRun{record.tag, RunState::kDone}) : std::nullopt;
}

void RunSteps::finish(const JobRecord& job, AdvanceRun end, const JobCatalog& catalog) {
  const auto led = runs_.find(end.run);
  // It has counted nothing, or nothing that can be told without its plan.
  if (job.current().state == RunState::kOpening || (led == runs_.end() && end.failure == kFilesAreLost))
    return change(job.id, end);
  if (led == runs_.end() || !led->second.seconds()) return;
  LedRun& run = led->second;
  end.ran_ms = std::llround(1e3 * *run.seconds());
  run.count();
  end.usage.core_seconds = run.core_seconds();
  std::map<NodeId, Member> nodes = catalog.members;
  if (roster_.makes_do())
    std::erase_if(nodes, [&](const auto& node) { return roster_.report_of(node.first) == nullptr; });
  errands_.start_after({.run = end.run}, [&machine = machine_, all = catalog.members, nodes,
                                          voters = roster_.voters(), reached = roster_.reached(),
                                          planned = run.planned(), counts = run.counts(), end] {
    JobChange change{planned->job_id};
    try {
      change.step = save_result(machine, all, all, reached, *planned, counts, end);
    } catch (const Unavailable&) {
      if (nodes.size() == all.size()) throw;
      change.step = save_result(machine, nodes, voters_among(all, voters), reached, *planned, counts, end);
    }
    log_info("run {} of job {} has ended", planned->number, planned->job_id);
    return change;
  });
}

void RunSteps::cancel_for_revoked_users(const JobCatalog& catalog) {
  std::deque<CatalogChange> changes;
  for (const auto& [id, job] : catalog.jobs) {
    const auto goes_on = [](const JobRun& run) { return !run.has_ended() && !run.cancelling; };
    if (catalog.users.at(job.owner).revoked && std::ranges::any_of(job.runs, goes_on))
      changes.emplace_back(JobChange{id, CancelJob{static_cast<uint32_t>(job.runs.size())}});
  }
  if (!changes.empty()) errands_.start({Kind::kRevoked}, std::move(changes));
}

void RunSteps::start_next(const JobCatalog& catalog) {
  const auto is_queued = [](const auto& job) { return job.second.current().state == RunState::kQueued; };
  if (std::ranges::none_of(catalog.jobs, is_queued)) return;
  for (const auto& [id, job] : catalog.jobs | std::views::filter(is_queued)) {
    if (const std::optional<std::string> reason = why_it_never_fits(catalog, job.current()))
      return errands_.start({Kind::kQueue}, {JobChange{id, failed(job.current().tag, *reason)}});
  }
  Waits waits;
  if (const JobRecord* const job =
          next_to_start(catalog, roster_.cores(), roster_.unread_room(), roster_.held_outside_jobs(), &waits))
    return errands_.start({Kind::kQueue},
                          {JobChange{job->id, AdvanceRun{job->current().tag, RunState::kOpening}}});
  // One at a time, so that no start waits long.
  for (const auto& [id, cause] : waits) {
    if (const auto note = note_of_wait(catalog.jobs.at(id), cause))
      return errands_.start({Kind::kQueue}, {*note});
  }
}

void RunSteps::give_sign_of_majority(const JobCatalog& catalog, Time now) {
  if (catalog.jobs.empty() || now < signed_at_ + LeadPolicy::kSignEvery || !roster_.has_rival_minority())
    return;
  signed_at_ = now;
  const auto& [id, job] = *catalog.jobs.begin();
  errands_.start({Kind::kSign}, {JobChange{id, SignOfMajority{job.majority_signs + 1}}});
}

void RunSteps::delete_orphans(const JobCatalog& catalog) {
  if (catalog.orphans.empty()) return rounds_.clear();
  DeleteStreams deletion;
  for (const StreamId id :
       std::span(catalog.orphans)
           .first(std::min<size_t>(catalog.orphans.size(), LeadPolicy::kStreamsPerChange)))
    deletion.acknowledged[id] = rounds_[id];
  errands_.start({Kind::kOrphans}, {deletion});
}

}  // namespace seamgrid
