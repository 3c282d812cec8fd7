#include "sim/job.testing.h"

#include "base/hash.h"
#include "catalog/record.h"
#include "job/job_report.h"
#include "job/policy.h"
#include "sim/job_machine.testing.h"
#include "sweep/results/report.h"

namespace seamgrid::simulator {
namespace {

Blob stored_plan(const JobOptions& options) {
  const Shots& shots = Shots::of_model(options.stream.model);
  JobPlan::Entry clocked{
      .entry = {.count = options.streams,
                .rule = options.stream.rule,
                .rate = options.stream.batch_rounds / to_seconds(options.stream.batch_period),
                .stop_rules = {options.clocked_shots, options.clocked_errors}},
      .shot_length = options.is_endless ? kEndless : shots.length(),
      .metadata = R"({"rounds": null})",
      .decoder = "simulated",
      .stream_microcores = 100'000 * options.substreams};
  if (options.substreams != 1)
    clocked.striping =
        Striping::of(shots.model(), clocked.shot_length, options.substreams, {}, options.stripe_rounds);
  const JobPlan::Entry unlogged{.entry = {.stop_rules = options.unlogged},
                                .shot_length = shots.length(),
                                .unlogged = true,
                                .shot_work = JobPolicy::kWorkPerSecond / 100,
                                .metadata = R"({"rounds": null})",
                                .decoder = "simulated"};
  JobPlan plan{.seconds = options.seconds,
               .record = R"({"name": "simulated", "scale": 1})",
               .split_method = kSplitMethod};
  const uint32_t counted_points = options.clocked_points + options.unlogged_points;
  for (uint32_t i = 0; i < counted_points + options.split_points; i++) {
    JobPlan::Entry& entry = plan.entries.emplace_back(i < options.clocked_points ? clocked : unlogged);
    if (i >= counted_points) entry.entry = {.estimator = Estimator::kSplitting, .max_relative_error = 0};
    std::tie(entry.strong_id, entry.device) = std::pair(fmt::format("point{}", i), i);
    plan.devices.push_back({0, shots.model_id(), shots.model().version()});
  }
  plan.sizes = plan.measure([&](uint32_t) -> const Model& { return shots.model(); });
  const std::string record = write_record(plan);
  return Blob(Bytes(record.begin(), record.end()));
}

void require_equal(const Tally& counted, const Tally& expected, size_t point) {
  require(counted.shots == expected.shots && counted.errors == expected.errors,
          "the job counts {} errors in {} shots of its point {}, and an undisturbed run {} in {}",
          counted.errors, counted.shots, point, expected.errors, expected.shots);
}

}  // namespace

Job::Job(Cluster& cluster, const JobOptions& options)
    : cluster_(cluster),
      options_(options),
      plan_(stored_plan(options)),
      record_{"job",
              "ada",
              "simulated",
              {{.tag = 1,
                .streams = {{"ada", options.streams * options.clocked_points *
                                        (options.substreams == 1 ? 1 : options.substreams + 1)}}}}},
      planned_(record_, record_.runs[0], [&](RunTag, const JobFile&) { return plan_; }) {
  for (const NamedPlan& named : planned_.streams) {
    StreamPlan plan = named.plan;
    plan.device = device();
    Round rounds = plan.rounds_of(plan.most_shots());
    if (options.seconds)
      rounds = std::min(rounds, plan.clock(Time())->due_by(Time() + from_seconds(*options.seconds)));
    const uint32_t head = planned_.places[streams_.size()].head;
    Stream& stream = streams_.emplace_back(named.name.name, options.stream);
    stream.checker.drawn = std::make_shared<DrawnNoise>(plan, rounds);
    stream.substream = plan.substream;
    if (plan.is_head())
      stream.striped = std::make_shared<StripedChecker>(named.name.name, stream.checker.drawn);
    if (plan.substream) stream.striped = streams_[head].striped;
  }
  cluster.start_companion = [this](Server& server) {
    auto seat = std::make_shared<JobSeat>(*this, cluster_, server);
    seats_[server.id()] = seat;
    return seat;
  };
}

Job::~Job() {
  cluster_.start_companion = nullptr;
  for (const auto& [node, seat] : seats_) cluster_.server(node).lose_power();
}

void Job::submit() {
  is_submitted_ = true;
  cluster_.change(
      JobChange{record_.id, AddRun{.name = record_.name, .run = record_.runs[0]}, {.user = record_.owner}});
}

void Job::cancel() {
  is_cancelled_ = true;
  cluster_.change(JobChange{record_.id, CancelJob{}, {.user = record_.owner}});
}

std::shared_ptr<JobSeat> Job::seat(NodeId node) const {
  return seats_.contains(node) ? seats_.at(node).lock() : nullptr;
}

void Job::crash_generator(NodeId node) {
  if (const auto found = seat(node)) found->crash_generator();
}

JobRun Job::record() const {
  std::pair<uint64_t, JobRun> newest{0, record_.runs[0]};
  for (const auto& [node, seat] : seats_) {
    if (seat.expired()) continue;
    cluster_.server(node).control().catalog->read([&](const IndexedCatalog& catalog) {
      if (catalog->revision > newest.first && catalog->jobs.contains(record_.id))
        newest = {catalog->revision, catalog->jobs.at(record_.id).runs.at(0)};
    });
  }
  return newest.second;
}

bool Job::is_over() {
  if (!is_submitted_ || is_over_) return true;
  const auto has_seen_the_end = [this](const IndexedCatalog& catalog) {
    return catalog->jobs.contains(record_.id) && catalog->jobs.at(record_.id).current().has_ended() &&
           catalog.counts().of_jobs() == 0;
  };
  is_over_ = std::ranges::any_of(seats_, [&](const auto& seat) {
    return !seat.second.expired() && cluster_.server(seat.first).control().catalog->read(has_seen_the_end);
  });
  if (is_over_) check_result(record());
  return is_over_;
}

bool Job::is_error(uint32_t point, uint64_t shot) {
  return checksum({}, shot + (uint64_t{point} << 40)) % 64 == 0;
}

JobFile Job::save_result(ByteView result) {
  const RunResults results = RunResults::from(read_record<JobResult>(text_of(result)));
  const std::string id = content_id(result);
  results_[id].clear();
  reports_[id] = results.report;
  for (const PlannedRun::Point& point : planned_.points)
    results_[id].push_back(results.tallies.points.contains(point.strong_id)
                               ? results.tallies.points.at(point.strong_id).tally
                               : Tally{});
  // The lead would take a violation that was thrown here for a failure to save.
  cluster_.world.after({}, [this, id] {
    const nlohmann::ordered_json& report = reports_.at(id);
    require(may_fail || is_sound(report), "the job has {} wrong rounds, and failures {}",
            report.at("wrong").dump(), report.at("failures").dump());
    check_counts(results_.at(id), report.at("interrupted").get<bool>());
  });
  for (Stream& stream : streams_) stream.stage = Stream::Stage::kDeleting;
  return {result.size(), {id}};
}

void Job::check_result(const JobRun& run) {
  require(run.state != RunState::kFailed || may_fail, "the job has failed: {}", run.failure);
  require(run.state != RunState::kCancelled || is_cancelled_, "the job was cancelled");
  if (run.state == RunState::kDone) check_counts(result(), false);
}

void Job::check_counts(const std::vector<Tally>& counts, bool is_interrupted) {
  require(!is_interrupted || is_cancelled_ || may_fail, "a lead has cut the job short");
  std::vector<Tally> clocked(options_.clocked_points);
  for (size_t i = 0; i < planned_.whole_streams && !is_interrupted; i++) {
    DrawnNoise& noise = *streams_[i].checker.drawn;
    clocked.at(planned_.places[i].point) += noise.tally_before(noise.rounds());
  }
  for (size_t point = 0; point < clocked.size() && !is_interrupted; point++) {
    require_equal(counts.at(point), clocked[point], point);
    require(options_.seconds || clocked[point].shots == options_.clocked_shots,
            "its streams have other shots");
  }
  const bool is_cut_short = options_.seconds || is_interrupted;
  for (uint32_t point = options_.clocked_points; point + options_.split_points < counts.size(); point++) {
    Tally unlogged;
    while (unlogged.shots != options_.unlogged.max_shots && unlogged.errors != options_.unlogged.max_errors &&
           !(is_cut_short && unlogged.shots == counts[point].shots)) {
      unlogged.errors += is_error(point, unlogged.shots++) ? 1 : 0;
    }
    require_equal(counts[point], unlogged, point);
  }
  cluster_.world.count("job counted");
}

}  // namespace seamgrid::simulator
