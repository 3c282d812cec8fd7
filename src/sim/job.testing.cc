#include "sim/job.testing.h"

#include "base/hash.h"
#include "catalog/record.h"
#include "job/policy.h"
#include "sim/generator.testing.h"

namespace seamgrid::simulator {
namespace {

constexpr Duration kRestartDelay = 1s;

Blob stored_plan(const JobOptions& options) {
  const Shots& shots = Shots::of_model(options.stream.model);
  const JobPlan::Entry clocked{
      .entry = {.count = options.streams,
                .rule = options.stream.rule,
                .rate = options.stream.batch_rounds / to_seconds(options.stream.batch_period),
                .stop_rules = {.max_shots = options.clocked_shots}},
      .shot_length = shots.length(),
      .strong_id = "clocked",
      .metadata = R"({"rounds": null})",
      .decoder = "simulated"};
  const JobPlan::Entry unlogged{.entry = {.stop_rules = options.unlogged},
                                .shot_length = shots.length(),
                                .unlogged = true,
                                .shot_work = JobPolicy::kWorkPerSecond / 100,
                                .strong_id = "unlogged",
                                .metadata = R"({"rounds": null})",
                                .decoder = "simulated"};
  const std::string record =
      write_record(JobPlan{.record = R"({"name": "simulated", "scale": 1})",
                           .entries = {clocked, unlogged},
                           .devices = {{0, shots.model_id(), shots.model().version()}}});
  return Blob(Bytes(record.begin(), record.end()));
}

void require_equal(const Tally& counted, const Tally& expected, const char* point) {
  require(counted.shots == expected.shots && counted.errors == expected.errors,
          "the job counts {} errors in {} shots of its {} point, and an undisturbed run {} in {}",
          counted.errors, counted.shots, point, expected.errors, expected.shots);
}

}  // namespace

/// Keeps a generator on one run of a node.
class Job::Seat {
 public:
  Seat(Job& job, Server& server)
      : restart_(server.process().make_timer(
            [this, &job, &server] { generator.emplace(job, job.cluster_, server); })) {
    restart_->set(job.cluster_.world.now());
  }

  void crash(Time now) {
    generator.reset();
    restart_->set(now + kRestartDelay);
  }

  std::optional<Generator> generator;

 private:
  const std::unique_ptr<Timer> restart_;
};

Job::Job(Cluster& cluster, const JobOptions& options)
    : cluster_(cluster),
      options_(options),
      record_{"job", "ada", "simulated", {{.tag = 1, .streams = {{"ada", options.streams}}}}},
      planned_(record_, record_.runs[0], [&](RunTag, const JobFile&) { return stored_plan(options); }) {
  for (const NamedPlan& named : planned_.streams) {
    StreamOptions stream = options.stream;
    stream.job_rounds = named.plan.entry.stop_rules.max_shots.value() * named.plan.shot_length;
    streams_.emplace_back(named.name.name, stream);
  }
  cluster.start_companion = [this](Server& server) {
    auto seat = std::make_shared<Seat>(*this, server);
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

void Job::crash_generator(NodeId node) {
  if (const auto seat = seats_[node].lock()) seat->crash(cluster_.world.now());
}

Generator* Job::generator_on(NodeId node) const {
  const std::shared_ptr<Seat> seat = seats_.at(node).lock();
  return seat && seat->generator ? &*seat->generator : nullptr;
}

bool Job::is_error(uint64_t shot) { return checksum({}, shot) % 64 == 0; }

void Job::on_result(const std::vector<Tally>& counts) {
  Tally clocked{.shots = options_.clocked_shots};
  for (Stream& stream : streams_) {
    const uint64_t shots = stream.options.job_rounds.value() / stream.checker.shots().length();
    for (uint64_t shot = 0; shot < shots; shot++) clocked.errors += stream.checker.is_error(shot) ? 1 : 0;
    stream.stage = Stream::Stage::kDeleting;
  }
  require_equal(counts.at(0), clocked, "clocked");
  Tally unlogged;
  while (unlogged.shots != options_.unlogged.max_shots && unlogged.errors != options_.unlogged.max_errors) {
    unlogged.errors += is_error(unlogged.shots++) ? 1 : 0;
  }
  require_equal(counts.at(1), unlogged, "unlogged");
  cluster_.world.count("job counted");
}

}  // namespace seamgrid::simulator
