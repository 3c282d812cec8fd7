#include "sim/job_machine.testing.h"

#include <ranges>

#include "job/generator.h"
#include "job/host/policy.h"
#include "sim/job_streams.testing.h"

namespace seamgrid::simulator {
namespace {

constexpr Duration kShotTime = 5ms;
constexpr Duration kSplitTime = 100ms;
constexpr HostId kNoServer = 9999;
constexpr const char* kProgress = "progress";

int64_t unix_ms_at(Time now) { return now.time_since_epoch() / 1ms; }

std::vector<Member> members_of(const Server& server) {
  const Catalog head = server.control().catalog->head();
  const auto members = head.members | std::views::values;
  return {members.begin(), members.end()};
}

JobSurvey ask(Job& job, Server& from, Process& process, NodeId node, const SurveyJobs& wanted) {
  if (!from.reaches(node, process) || !job.ports_are_open(from.id(), node))
    throw Unavailable("node {} doesn't answer", node);
  return unpack<JobSurvey>(job.seat(node)->host().answer({Caller::Role::kNode}, wanted));
}

}  // namespace

class JobSeat::Host final : public HostMachine {
 public:
  explicit Host(JobSeat& seat) : seat_(seat) {
    if (files_->exists(kProgress)) progress_ = unpack<JobsProgress>(files_->read(kProgress).view());
  }

  Threads& threads() override { return process_; }
  Time now() const override { return process_.now(); }
  int64_t unix_ms() const override { return unix_ms_at(now()); }

  void want_generator(bool is_wanted) override {
    if (std::exchange(seat_.is_wanted_, is_wanted) != is_wanted) seat_.timer_->set(now());
  }
  void on_pulse() override {}
  void want_pieces(const WantedPieces&) override {}

  void put(const Caller&, const PutJobPiece&) override {
    throw Error("the simulated job keeps its own files");
  }
  std::optional<Blob> piece(RunTag, const std::string&) const override { return std::nullopt; }
  void add_to(NodeStatus&) override {}
  std::set<RunTag> hopeless_runs() const override { return {}; }
  bool can_save_pieces() const override { return true; }
  uint64_t room() const override { return uint64_t{1} << 40; }

  void add_progress(RunTag run, const ProgressNews& news) override try {
    seat_.job_.points_told[seat_.server_.id()] += news.points.size();
    news.apply_to(progress_[run]);
    // As `JobStore` does, it saves them a few times a second at most.
    if (now() >= std::exchange(saved_at_, now()) + 100ms) files_->replace(kProgress, pack(progress_));
  } catch (const Error&) {
    seat_.cluster_.world.count("progress not saved");
  }
  JobsProgress progress() const override {
    JobsProgress progress = progress_;
    if (seat_.cluster_.options.bug != Bug::kAddsASavedCountToItsOwn) return progress;
    for (JobProgress& run : progress | std::views::values) {
      for (PointProgress& point : run.points) {
        if (point.unlogged.size() == 0) continue;
        auto count = unpack<RangeCount>(point.unlogged.view());
        count.tally += Tally(count.tally);
        point = {count.tally.shots, count.tally.errors, 0, Blob(pack(count))};
      }
    }
    return progress;
  }

 private:
  JobSeat& seat_;
  Process& process_ = seat_.server_.process();
  const std::unique_ptr<Files> files_ = seat_.server_.open(&DiskImage::jobs, process_);
  JobsProgress progress_;
  Time saved_at_;
};

/// One run of a generator.
class JobSeat::Machine final : public GeneratorMachine, Network {
 public:
  Machine(JobSeat& seat, const GeneratorSetup& setup)
      : process(std::make_shared<Process>(
            seat.cluster_.world, fmt::format("generator {}", setup.self),
            [](const std::exception_ptr& error) { std::rethrow_exception(error); })),
        job_(seat.job_),
        cluster_(seat.cluster_),
        server_(seat.server_),
        network_(cluster_.wires.attach(setup.self, *process)) {
    process->run([&] {
      core_.emplace(*process, *network_, setup.nodes, wire::Hello{.cluster = setup.cluster});
      access_.emplace(job_, cluster_, *core_, setup.self);
      generator_.emplace(setup, *this);
    });
  }
  ~Machine() override { process->end(); }

  Loop& loop() override { return *process; }
  Loop& lead_loop() override { return *process; }
  Threads& threads() override { return *process; }
  Network& network() override { return *this; }
  int64_t unix_ms() const override { return unix_ms_at(process->now()); }
  double cpu_seconds() const override { return 0; }

  std::vector<RangeResult> take_results() override { return std::exchange(results_, {}); }
  void keep_ranges_of(const std::map<RunTag, uint32_t>&) override {}

  Blob read(RunTag, const JobFile&) override {
    if (job_.lacks_plan.contains(server_.id())) throw Unavailable("this node lacks the plan");
    return job_.plan();
  }
  std::shared_ptr<LoadedDevices> open_devices(std::shared_ptr<const PlannedRun> run, const JobRun&) override {
    return std::make_shared<Devices>(*this, std::move(run));
  }
  std::unique_ptr<Files> open_models() override { return server_.open(&DiskImage::models, *process); }

  std::set<NodeId> gather(RunCounts& counts, const std::map<NodeId, Member>& nodes, RunTag run) override {
    std::set<NodeId> answered;
    for (const NodeId node : nodes | std::views::keys) {
      try {
        JobSurvey survey = ask(job_, server_, *process, node, {run, StreamSighting::Detail::kAll, true});
        for (const StreamSighting& stream : survey.streams) counts.add(stream);
        counts.progress.merge(survey.progress[run]);
        answered.insert(node);
      } catch (const Unavailable&) {
        continue;
      }
    }
    if (answered.size() < majority_of(nodes.size())) throw Unavailable("too few nodes gave the job's counts");
    return answered;
  }
  Catalog read_catalog() override {
    return server_.control().catalog->read([](const IndexedCatalog& catalog) { return *catalog; });
  }
  JobFile save_result(const std::map<NodeId, Member>&, RunTag, ByteView result) override {
    return job_.save_result(result);
  }

  const std::shared_ptr<Process> process;

 private:
  class Devices final : public LoadedDevices {
   public:
    Devices(Machine& machine, std::shared_ptr<const PlannedRun> run)
        : machine_(machine), run_(std::move(run)) {
      loaded_.clear();
    }

    void load(const std::set<uint32_t>& devices) override {
      machine_.process->block_for(machine_.cluster_.world.between(1ms, 100ms));
      if (machine_.job_.fails_to_load.contains(machine_.server_.id())) throw Error("out of memory");
      if (std::ranges::count(devices, machine_.job_.bad_device.value_or(UINT32_MAX)) != 0)
        throw Error("it is malformed");
      loaded_.insert(devices.begin(), devices.end());
    }
    const Model& model(uint32_t device) const override {
      SG_CHECK(loaded_.contains(device));
      return machine_.job_.model();
    }
    std::shared_ptr<Share> make_share() override {
      return std::make_shared<WatchedShare>(machine_.job_, machine_.cluster_.world, machine_.server_.id(),
                                            run_, *machine_.access_, machine_.shared_threads_);
    }
    void count(const RangeLease& lease) override {
      SG_CHECK(loaded_.contains(lease.point));
      machine_.count(lease);
    }

   private:
    Machine& machine_;
    const std::shared_ptr<const PlannedRun> run_;
    std::set<uint32_t>& loaded_ = machine_.job_.loaded[machine_.server_.id()];
  };

  /// Only the generator's own links come this way, and not its client's.
  std::shared_ptr<Connection> connect(const Address& address) override {
    const auto is_closed = [&](NodeId node) {
      return Cluster::member(node).address() == address && !job_.ports_are_open(server_.id(), node);
    };
    const bool is_refused = std::ranges::any_of(cluster_.nodes(), is_closed);
    if (is_refused) cluster_.world.count("generator's link refused");
    return network_->connect(is_refused ? Wires::address_of(kNoServer) : address);
  }

  /// A lead names a run again at each visit.
  void split(const RangeLease& lease) {
    if (!splitting_.emplace(lease.point, lease.first).second) return;
    process->after(kSplitTime, [this, lease] {
      splitting_.erase({lease.point, lease.first});
      results_.push_back({lease, {}, SplitOutcome{.per_shot = 1e-9, .seconds = to_seconds(kSplitTime)}});
    });
  }

  void count(const RangeLease& lease) {
    if (lease.split_size != 0) return split(lease);
    Tally tally;
    while (tally.shots < lease.shots && tally.errors != lease.max_errors)
      tally.errors += Job::is_error(lease.point, lease.first + tally.shots++) ? 1 : 0;
    const Duration time = from_seconds(server_.slowness * double(tally.shots) * to_seconds(kShotTime));
    tally.seconds = to_seconds(time);
    decoding_until_ = std::max(decoding_until_, process->now()) + time;
    process->after(decoding_until_ - process->now(), [this, lease, tally] {
      results_.push_back({lease, {tally}});
    });
  }

  Job& job_;
  Cluster& cluster_;
  Server& server_;
  const std::unique_ptr<Network> network_;
  Time decoding_until_;
  std::set<std::pair<uint32_t, uint64_t>> splitting_;
  std::vector<RangeResult> results_;
  std::optional<ClientCore> core_;
  std::optional<CheckedAccess> access_;
  SharedThreads shared_threads_{*process};
  std::optional<JobGenerator> generator_;
};

JobSeat::JobSeat(Job& job, Cluster& cluster, Server& server)
    : job_(job),
      cluster_(cluster),
      server_(server),
      no_lead_until_(cluster.world.now() + HostPolicy::kNoLeadAfterStart),
      timer_(server.process().make_timer([this] { keep_generator(); })),
      host_(std::make_shared<JobHost>(cluster.file, server.id(), server.control(),
                                      std::make_unique<Host>(*this))) {
  server.jobs = host_;
}

JobSeat::~JobSeat() = default;

std::shared_ptr<Process> JobSeat::generator() const { return machine_ ? machine_->process : nullptr; }

void JobSeat::crash_generator() {
  if (!std::exchange(machine_, nullptr)) return;
  no_lead_until_ = cluster_.world.now() + HostPolicy::kNoLeadAfterEnd;
  timer_->set(next_start_ = cluster_.world.now() + HostPolicy::kRestartEvery);
}

void JobSeat::keep_generator() {
  const Time now = cluster_.world.now();
  if (!is_wanted_) machine_.reset();
  if (!is_wanted_ || machine_) return;
  GeneratorSetup setup{.cluster = cluster_.file.name,
                       .nodes = members_of(server_),
                       .replicas = cluster_.file.replicas,
                       .self = server_.id(),
                       .lead_after_ms = uint32_t((std::max(no_lead_until_, now) - now) / 1ms)};
  // A real one would end at once, if its node is no member.
  if (now < next_start_ || std::ranges::count(setup.nodes, setup.self, &Member::id) == 0)
    return timer_->set(now + HostPolicy::kKeeperStep);
  machine_ = std::make_unique<Machine>(*this, setup);
  server_.generator = machine_->process;
}

}  // namespace seamgrid::simulator
