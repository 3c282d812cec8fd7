#include "job/job_report.h"

#include <ranges>

#include "job/files/job_files.h"
#include "job/lead/policy.h"
#include "job/stripes/stripe_layout.h"
#include "sweep/leases/range_lease.h"
#include "sweep/results/report.h"
#include "sweep/unlogged.h"

namespace seamgrid {
namespace {

using Json = nlohmann::ordered_json;

constexpr Duration kGatherTimeout = std::chrono::seconds(5);
constexpr Duration kGlanceTimeout = std::chrono::seconds(1);

/// A stream that replaces a lost one has a higher id.
auto reach_of(const StreamSighting& stream) {
  return std::tuple(stream.id, stream.cursor.done, stream.round);
}

bool has_reached(const RunCounts& counts, const StreamSighting& stream) {
  const auto kept = counts.streams.find(stream.index);
  return kept != counts.streams.end() && reach_of(kept->second) >= reach_of(stream);
}

/// Whom to ask for each cursor that `counts` lacks, in the order of their indices. Ties are spread evenly.
Sightings sources_of(const Sightings& told, const RunCounts& counts) {
  std::map<uint32_t, std::vector<std::pair<NodeId, const StreamSighting*>>> holders;
  for (const auto& [node, streams] : told) {
    for (const StreamSighting& stream : streams) {
      if (!has_reached(counts, stream)) holders[stream.index].emplace_back(node, &stream);
    }
  }
  Sightings sources;
  std::map<NodeId, ptrdiff_t> asked;
  for (const auto& [index, nodes] : holders) {
    const auto [node, stream] = std::ranges::max(nodes, {}, [&](const auto& holder) {
      return std::pair(reach_of(*holder.second), -asked[holder.first]);
    });
    sources[node].push_back(*stream);
    ++asked[node];
  }
  return sources;
}

StreamFigures figures_of(const RunCounts& counts, uint32_t index) try {
  const auto found = counts.streams.find(index);
  return found != counts.streams.end() ? StreamFigures::in(found->second.cursor) : StreamFigures{};
} catch (const Error& error) {
  return {.done = true, .failure = fmt::format("its cursor can't be read: {}", error.what())};
}

/// Adds to a head's figures what only the generators of one of its substreams know.
void add_substream(const StreamFigures& substream, StreamFigures& head) {
  const Offers& offers = substream.offers;
  head.offers += {.refused = offers.refused,
                  .batches = offers.batches,
                  .bytes = offers.bytes,
                  .defects = offers.defects,
                  .making_cpu_seconds = offers.making_cpu_seconds};
  // A refusal of a lead-in counts in two stripes, and a stripe may be sent again.
  head.offers.refused = std::min(head.offers.refused, head.offers.due);
  head.refused_after_moves =
      std::min(head.refused_after_moves + substream.refused_after_moves, head.offers.refused);
  head.checker.deliveries.wrong += substream.checker.deliveries.wrong;
  head.checker.deliveries.compared_with_reference += substream.checker.deliveries.compared_with_reference;
  head.checking_cpu_seconds += substream.checking_cpu_seconds;
  head.ack.add(substream.ack);
  head.making.add(substream.making);
  head.moves += substream.moves;
  if (head.failure.empty()) head.failure = substream.failure;
}

StreamOutcome outcome_of(const StreamFigures& figures) {
  StreamOutcome outcome{
      {figures.offers, figures.checker.deliveries, false},
      {.lag = figures.lag, .age = figures.age, .longest_gap = figures.longest_gap, .late = figures.late},
      figures.ack,
      figures.failure};
  outcome.delays.lag.add(figures.lag_after_moves);
  // What was saved after the cursor is still to come, and isn't missing.
  if (!figures.done) outcome.offers.acknowledged = outcome.deliveries.delivered;
  return outcome;
}

/// Lines up the streams' samples. It ends where the first unfinished stream's do.
void merge_timelines(const PlannedRun& run, std::vector<StreamFigures>& streams, RunOutcome& outcome) {
  double interval = StreamTimeline().interval_s;
  for (const StreamFigures& stream : streams) interval = std::max(interval, stream.timeline.interval_s);
  auto samples = static_cast<size_t>(
      std::clamp<double>(outcome.clocked_seconds / interval, 0, StreamTimeline::kMostSamples));
  for (StreamFigures& stream : streams) {
    while (stream.timeline.interval_s < interval) stream.timeline.double_interval();
    if (!stream.done) samples = std::min(samples, stream.timeline.samples.size());
  }
  for (size_t at = 0; at < samples; ++at) {
    Timeline::Sample sum{.seconds = interval * static_cast<double>(at + 1)};
    for (size_t i = 0; i < streams.size(); ++i) {
      const auto& own = streams[i].timeline.samples;
      const Offers& last = streams[i].offers;
      const StreamTimeline::Sample sample =
          at < own.size() ? own[at] : StreamTimeline::Sample{last.due, 0, last.refused};
      const UsersRounds users = run.streams[i].plan.users_rounds();
      sum.refused += users(sample.refused);
      if (i >= run.whole_streams) continue;
      sum.due += users(sample.due);
      sum.delivered += users(sample.due - sample.backlog);
      if (sample.worst_lag_us == 0) continue;
      const Duration lag = std::chrono::microseconds(sample.worst_lag_us);
      outcome.timeline.add_lag(lag, 1);
      if (run.streams[i].plan.entry.rate) outcome.spikes.add(sum.seconds, i, lag);
    }
    outcome.timeline.record(sum);
  }
  double end_s = interval * static_cast<double>(samples);
  for (const StreamFigures& stream : streams) end_s = std::max(end_s, stream.last_arrival_s);
  for (size_t i = 0; i < run.whole_streams; ++i) {
    if (run.streams[i].plan.entry.rate)
      outcome.spikes.add(end_s, i, std::chrono::microseconds(streams[i].timeline.worst_lag_us_from(samples)));
  }
}

void report_moves(const PlannedRun& run, const std::vector<StreamFigures>& streams, Json& report) {
  Histogram outside;
  Histogram after;
  Histogram longest;
  Histogram p99s;
  uint64_t moves = 0;
  size_t moved = 0;
  Round refused = 0;
  for (size_t i = 0; i < run.whole_streams; ++i) {
    const StreamFigures& stream = streams[i];
    outside.add(stream.lag);
    after.add(stream.lag_after_moves);
    longest.add(stream.longest_move);
    p99s.add(stream.lag.quantile(0.99));
    moves += stream.moves;
    moved += stream.moves != 0 ? 1 : 0;
    refused += run.streams[i].plan.users_rounds()(stream.offers.refused - stream.refused_after_moves);
    report["by_stream"][i].update({{"generators", stream.generators},
                                   {"moves", stream.moves},
                                   {"lag_outside_moves_ms", quantiles(stream.lag)}});
    const std::optional<Striping>& striping = run.streams[i].plan.striping;
    if (!striping) continue;
    report["by_stream"][i]["stripes"] =
        StripeLayout{*striping, stream.checker.deliveries.delivered}.stripes();
    report["by_stream"][i]["stripes_sent_again"] = stream.stripes_sent_again;
    for (uint32_t j = 0; j < striping->substreams; ++j)
      report["by_stream"][i]["substream_generators"].push_back(
          streams[run.places[i].first_substream + j].generators);
  }
  report["moves"] = {{"count", moves},
                     {"streams", moved},
                     {"longest_gap_ms", quantiles(longest).at("max")},
                     {"excused_seconds", to_seconds(JobPolicy::kMoveExcuse)},
                     {"lag_ms", quantiles(after)}};
  report["outside_moves"] = {{"lag_ms", quantiles(outside)},
                             {"worst_stream_lag_p99_ms", quantiles(p99s).at("max")},
                             {"refused", refused}};
}

RangeCount unlogged_count(const JobProgress& progress, size_t point) {
  const bool has_count = point < progress.points.size() && progress.points[point].unlogged.size() != 0;
  return has_count ? unpack<RangeCount>(progress.points[point].unlogged.view()) : RangeCount{};
}

UnloggedTotals count_unlogged(const PlannedRun& run, const JobProgress& progress, double seconds,
                              Tallies& tallies) {
  UnloggedTotals sum{.seconds = seconds};
  for (size_t i = 0; i < run.points.size(); ++i) {
    if (!run.points[i].shots || run.points[i].split) continue;
    const RangeCount count = unlogged_count(progress, i);
    tallies.points.at(run.points[i].strong_id).tally += count.tally;
    sum.add(run.points[i], count);
  }
  return sum;
}

UnloggedTotals add_estimates(const PlannedRun& run, const JobProgress& progress, double seconds,
                             bool is_final, Tallies& tallies) {
  UnloggedTotals sum{.seconds = seconds};
  std::vector<SweepPoint> successors;
  for (size_t i = 0; i < run.points.size(); ++i) {
    if (!run.points[i].split) continue;
    RangeCount count = unlogged_count(progress, i);
    if (count.hides_successor && !is_final) count.of_successor.reset();
    sum.add(run.points[i], count);
    const auto take = [&](const std::string& strong_id, const std::optional<SplitTally>& counted) {
      SplitTally& split = tallies.points.at(strong_id).split;
      if (counted) sum.add_runs(std::exchange(split, *counted), *counted);
    };
    take(run.points[i].strong_id, count.split);
    if (const auto& successor = run.points[i].successor;
        successor && (count.of_successor || tallies.points.contains(successor->strong_id))) {
      if (tallies.points.at(run.points[i].strong_id).split.finished == 0)
        tallies.points.erase(run.points[i].strong_id);
      tallies.points.try_emplace(successor->strong_id, *successor);
      take(successor->strong_id, count.of_successor);
      successors.push_back(*successor);
    }
  }
  if (!successors.empty()) tallies.add_points(successors);
  return sum;
}

}  // namespace

EnoughSightings EnoughSightings::quorums(size_t streams, size_t replicas, size_t nodes) {
  return {streams, majority_of(replicas == 0 ? nodes : std::min(replicas, nodes))};
}

bool EnoughSightings::are(const Sightings& told) const {
  std::map<uint32_t, size_t> holders;
  for (const StreamSighting& stream : told | std::views::values | std::views::join) ++holders[stream.index];
  return holders.size() >= streams &&
         std::ranges::all_of(holders, [&](const auto& stream) { return stream.second >= copies; });
}

void RunCounts::add(const StreamSighting& stream) {
  const auto [kept, is_new] = streams.try_emplace(stream.index, stream);
  if (reach_of(stream) >= reach_of(kept->second)) kept->second = stream;
}

std::set<NodeId> RunCounts::gather(const ControlClient& client, const std::map<NodeId, Member>& nodes,
                                   RunTag run, const EnoughSightings& enough, bool makes_do) {
  using Detail = StreamSighting::Detail;
  Sightings told;
  std::string failure;
  const auto ask_how_far = [&](Duration timeout) {
    std::map<NodeId, Member> unheard = nodes;
    std::erase_if(unheard, [&](const auto& node) { return told.contains(node.first); });
    for (auto& [node, answer] :
         client.ask_all<JobSurvey>(unheard, JobRequest(SurveyJobs{run, Detail::kDone, true}), timeout)) {
      if (!answer.reply) {
        failure = answer.failure;
        continue;
      }
      told[node] = std::move(answer.reply->streams);
      progress.merge(answer.reply->progress[run]);
    }
  };
  const auto answered = [&] {
    const auto ids = told | std::views::keys;
    return std::set<NodeId>(ids.begin(), ids.end());
  };
  std::vector<NodeId> voters;
  const auto has_majority = [&, members = counting_members(nodes)] {
    const size_t heard =
        std::ranges::count_if(members, [&](const auto& node) { return told.contains(node.first); });
    return heard >= majority_of(members.size()) || stand_in_for_a_majority(answered(), voters);
  };
  ask_how_far(kGlanceTimeout);
  if (!has_majority() || !enough.are(told)) ask_how_far(kGatherTimeout);
  if (makes_do && !has_majority()) voters = find_standing_voters(client, nodes);

  // Each turn but the last drops a node.
  for (RunCounts whole; has_majority();) {
    std::map<NodeId, std::future<JobSurvey>> replies;
    const Sightings sources = sources_of(told, whole);
    for (const auto& [node, wanted] : sources) {
      SurveyJobs survey{.run = run, .streams = Detail::kAll};
      std::ranges::transform(wanted, std::back_inserter(survey.indices.emplace()), &StreamSighting::index);
      replies[node] = std::async(std::launch::async, [&client, member = nodes.at(node), survey] {
        return client.ask<JobSurvey>(member, JobRequest(survey), kGatherTimeout);
      });
    }
    const size_t before = told.size();
    for (auto& [node, reply] : replies) {
      try {
        for (const StreamSighting& stream : reply.get().streams) whole.add(stream);
        if (!std::ranges::all_of(sources.at(node), std::bind_front(has_reached, std::cref(whole))))
          throw Unavailable("node {} no longer has a cursor that it had", node);
      } catch (const Error& error) {
        failure = error.what();
        told.erase(node);
      }
    }
    if (told.size() != before) continue;
    for (const auto& [index, stream] : whole.streams) add(stream);
    return answered();
  }
  throw Unavailable("only {} of {} nodes gave the job's counts: {}", told.size(), nodes.size(), failure);
}

std::vector<Tally> RunCounts::logged_tallies(const PlannedRun& run) const {
  std::vector<Tally> tallies(run.points.size());
  for (const auto& [index, stream] : streams) {
    try {
      if (index < run.places.size())
        tallies[run.places[index].point] +=
            StreamFigures::in({.tally = stream.cursor.tally}).checker.deliveries.tally;
    } catch (const Error&) {
      continue;  // The report lists it among the failures.
    }
  }
  for (size_t i = 0; i < std::min(tallies.size(), progress.points.size()); ++i) {
    const PointProgress& point = progress.points[i];
    if (point.logged.size() != 0 && point.shots > tallies[i].shots)
      tallies[i] = unpack<Tally>(point.logged.view());
  }
  return tallies;
}

bool RunCounts::all_streams_done(const PlannedRun& run) const {
  return std::ranges::count_if(streams, [](const auto& stream) { return stream.second.cursor.done; }) ==
         std::ssize(run.streams);
}

JobResult RunResults::stored() const {
  return {stored_tallies(tallies), report.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace),
          basis, own};
}

RunResults RunResults::from(const JobResult& stored) {
  return {tallies_from(nlohmann::json::parse(stored.tallies)), Json::parse(stored.report), stored.basis,
          stored.own};
}

RunResults results_of(const PlannedRun& run, const RunCounts& counts, double seconds, bool interrupted,
                      bool is_final) {
  RunResults results{.tallies = run.earlier, .basis = run.basis};
  const std::vector<Tally> logged = counts.logged_tallies(run);
  for (size_t i = 0; i < logged.size(); ++i)
    results.tallies.points.at(run.points[i].strong_id).tally += logged[i];
  const double led = counts.progress.led_seconds.value_or(seconds);
  const UnloggedTotals unlogged =
      count_unlogged(run, counts.progress, std::min(led, run.plan.seconds.value_or(led)), results.tallies);
  const UnloggedTotals split = add_estimates(run, counts.progress, led, is_final, results.tallies);
  for (const PlannedRun::Point& point : run.points) {
    if (!point.successor)
      results.own[point.strong_id] = results.tallies.points.at(point.strong_id).tally.since(point.earlier);
  }

  RunOutcome outcome{.interrupted = interrupted,
                     .server_cpu_seconds = counts.progress.server_cpu_seconds,
                     .client_cpu_seconds = counts.progress.generator_cpu_seconds};
  std::vector<StreamFigures> streams;
  double last_arrival_s = 0;
  const Duration least_age = from_seconds(counts.progress.led_seconds.value_or(0));
  for (uint32_t i = 0; i < run.streams.size(); ++i) {
    streams.push_back(figures_of(counts, i));
    if (i >= run.whole_streams) add_substream(streams[i], streams[run.places[i].head]);
  }
  for (uint32_t i = 0; i < run.whole_streams; ++i) {
    const StreamFigures& figures = streams[i];
    outcome.streams.push_back(outcome_of(figures));
    // The clock of a stream that has no generator goes on, though its cursor doesn't say so.
    if (Round& due = outcome.streams.back().offers.due; !figures.done)
      due = std::max(
          due, run.rounds_due(i, least_age - LeadPolicy::kCursorsAge, logged[run.places[i].point].errors));
    outcome.making_delays.add(figures.making);
    outcome.clocked_seconds = std::max(outcome.clocked_seconds, figures.clocked_seconds);
    outcome.delivered_by_stop += run.streams[i].plan.users_rounds()(figures.delivered_by_stop);
    outcome.checking_cpu_seconds += figures.checking_cpu_seconds;
    last_arrival_s = std::max(last_arrival_s, figures.last_arrival_s);
  }
  outcome.drain_seconds = std::max(0.0, last_arrival_s - outcome.clocked_seconds);
  merge_timelines(run, streams, outcome);

  const Json record = Json::parse(run.plan.record);
  Json& report = results.report = {{"name", record.at("name")},   {"job", run.job_id},
                                   {"run", run.number},           {"seed", run.plan.seed},
                                   {"scale", record.at("scale")}, {"unreachable_seconds", 0}};
  report.update(
      make_report({run.streams.begin(), run.streams.begin() + run.whole_streams}, outcome, results.tallies));
  // No generator keeps these.
  report.erase("lag_after_stop_ms");
  report["client_ns_per_defect"].erase("reference");
  report["reference_sample"].erase("cpu_seconds");
  report_moves(run, streams, report);
  report_unlogged(unlogged, split, report);
  for (size_t i = 0; i < run.points.size(); ++i) {
    if (run.points[i].kept_failed_shots != 0)
      report["failed_shots"][run.points[i].strong_id] = unlogged_count(counts.progress, i).failed_shots;
  }
  return results;
}

}  // namespace seamgrid
