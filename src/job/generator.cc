#include "job/generator.h"

#include <spdlog/spdlog.h>

#include "base/guarded.h"
#include "control/credentials.h"
#include "job/lead.h"
#include "job/range_workers.h"
#include "job/run_clocks.h"
#include "job/run_share.h"
#include "job/stream_taker.h"
#include "rounds/window_size.h"
#include "system/asio_loop.h"
#include "system/os_threads.h"

namespace seamgrid {
namespace {

constexpr Duration kLeadStep = std::chrono::milliseconds(50);

ClusterFile cluster_of(const GeneratorSetup& setup) {
  return {.name = setup.cluster,
          .nodes = setup.nodes,
          .replicas = setup.replicas,
          .credentials = setup.credentials};
}

bool is_ready(const auto& future) {
  return future.valid() && future.wait_for(Duration::zero()) == std::future_status::ready;
}

class GeneratorProcess {
 public:
  explicit GeneratorProcess(GeneratorSetup setup)
      : setup_(std::move(setup)),
        cluster_(cluster_of(setup_)),
        files_(setup_.data_dir),
        control_(cluster_, node_identity(cluster_, setup_.self)),
        client_(cluster_, {.loops = std::clamp<size_t>(setup_.cores / 8, 1, 8),
                           .saves_when_dropped = false,
                           .as_node = setup_.self}),
        ranges_(setup_.cores),
        ages_(control_, /*keeps_links=*/false),
        counts_(control_, /*keeps_links=*/false),
        lead_loop_(OsThreads().repeat([this] { return lead(); })) {}

  void run() {
    poll();
    loop_.run();
  }

 private:
  void poll() {
    const Time made_at = Clock::now();
    GeneratorPoll poll{catalog_->revision, report(made_at), {}, made_at.time_since_epoch().count()};
    if (const std::vector<RangeResult> results = ranges_.take_results(); !results.empty())
      poll.for_lead = Blob(pack(results));
    poller_->run([this, poll = std::move(poll)] {
      std::optional<GeneratorView> view;
      try {
        view = own_node_.ask<GeneratorView>(JobRequest(poll), JobPolicy::kRequestTimeout);
        complaint_.clear();
      } catch (const Error& error) {
        if (std::exchange(complaint_, error.what()) != error.what()) spdlog::warn("{}", error.what());
      }
      loop_.post([this, view = std::move(view)]() mutable {
        view ? step(*view) : on_silence();
        timer_->set(Clock::now() + JobPolicy::kPoll);
      });
    });
  }

  void step(GeneratorView& view) {
    const Time now = polled_at_ = Clock::now();
    if (view.catalog) catalog_ = std::make_shared<const JobCatalog>(std::move(*view.catalog));
    for (const auto& [tag, progress] : view.progress) progress_[tag] = progress;
    follow_clocks(view, now);
    links_.set_members(catalog_->members);
    follow_runs();
    follow_counts(now);
    for (const Blob& mail : view.from_lead) take_leases(unpack<std::vector<RangeLease>>(mail.view()));
    taker_.follow(catalog_, ready_shares());
    publish(view, now);
  }

  /// An active run. It is read in two steps, since the lead needs only the first.
  struct Run {
    std::shared_ptr<const PlannedRun> planned;
    std::shared_ptr<const RunDevices> devices;
    RunRoom room;
    std::vector<StreamSizes> sizes;
    std::string failure;
    Time load_again_at;
    std::unique_ptr<RunShare> share;  ///< If it has streams and devices.
    std::set<std::string> stored_models;
    std::future<std::function<void(Run&)>> loading;
  };

  void on_silence() {
    for (const auto& [tag, run] : runs_) {
      if (run.share && Clock::now() > polled_at_ + JobPolicy::kNodeSilence) run.share->let_go();
    }
  }

  GeneratorReport report(Time now) const {
    GeneratorReport report{.cpu_seconds = cpu_seconds_of(CLOCK_PROCESS_CPUTIME_ID) - ranges_.cpu_seconds(),
                           .ages = clocks_.ages(now)};
    for (const auto& [tag, run] : runs_) {
      if (run.devices) report.ready[tag] = run.share ? run.share->open_streams() : 0;
      if (!run.devices && !run.failure.empty()) report.failures[tag] = run.failure;
      if (!run.share) continue;
      if (!report.ages.contains(tag)) {
        report.rooms[tag] = run.room;
        report.sizes[tag] = run.sizes;
      }
      if (auto failures = run.share->failures(); !failures.empty())
        report.stream_failures[tag] = std::move(failures);
    }
    return report;
  }

  void follow_clocks(const GeneratorView& view, Time now) {
    for (const auto& [node, survey] : ages_.take_replies()) {
      if (survey && survey->generator) clocks_.on_answer(node, survey->generator->ages, now);
    }
    clocks_.follow(*catalog_, view.following, unix_milliseconds(), now);
    for (const auto& [tag, saved] : progress_) {
      if (saved.led_seconds > 0) clocks_.on_least_age(tag, *saved.led_seconds, now);
    }
    for (const StreamSighting& stream : view.streams) {
      const auto run = runs_.find(stream.run);
      if (run == runs_.end() || !run->second.share) continue;
      if (const double age = run->second.share->least_age(stream.index, stream.round); age > 0)
        clocks_.on_least_age(stream.run, age, now);
    }
    const std::optional<Duration> every = clocks_.ask_every();
    if (!every || now < asked_ages_at_ + *every) return;
    asked_ages_at_ = now;
    const std::map<NodeId, Member>& members = catalog_->members;
    auto next = members.upper_bound(setup_.self);
    for (size_t asked = 1; asked < std::min(members.size(), JobPolicy::kMostClocksAsked); ++asked, ++next) {
      if (next == members.end()) next = members.begin();
      ages_.ask(next->second, SurveyJobs{});
    }
  }

  void follow_runs() {
    ranges_.keep_only(catalog_->stream_counts);
    std::erase_if(ending_, [](const auto& ending) { return is_ready(ending); });
    std::erase_if(progress_, [&](const auto& run) { return !catalog_->stream_counts.contains(run.first); });
    for (auto at = runs_.begin(); at != runs_.end();) {
      if (catalog_->stream_counts.contains(at->first) || ending_.size() >= JobPolicy::kTasksAtOnce) {
        ++at;
      } else {  // Its threads may take a while to stop.
        ending_.push_back(
            std::async(std::launch::async, [run = runs_.extract(at++)]() mutable { run = {}; }));
      }
    }
    size_t loading = std::ranges::count_if(runs_, [](const auto& run) { return run.second.loading.valid(); });
    for (const auto& [id, job] : catalog_->jobs) {
      const JobRun& record = job.current();
      if (!record.is_active()) continue;
      Run& run = runs_[record.tag];
      if (is_ready(run.loading)) {
        --loading;
        run.loading.get()(run);
      }
      if (!run.loading.valid() && Clock::now() >= run.load_again_at && loading < JobPolicy::kTasksAtOnce) {
        load(job, run);
        loading += run.loading.valid() ? 1 : 0;
      }
      if (!run.share) continue;
      if (progress_.contains(record.tag)) run.share->on_progress(progress_.at(record.tag));
      if (const std::optional<Time> start = clocks_.start_of(record.tag)) run.share->start(*start);
    }
  }

  /// A lead that can't reach this node may reach another, so those are asked in turn.
  void follow_counts(Time now) {
    bool lacks_counts = false;
    const auto replies = counts_.take_replies();
    for (const auto& [tag, run] : runs_) {
      if (!run.share) continue;
      for (const auto& [node, survey] : replies) {
        if (survey && survey->progress.contains(tag)) run.share->on_progress(survey->progress.at(tag));
      }
      lacks_counts |= run.share->lacks_counts(now);
    }
    if (!lacks_counts) return;
    const auto next = catalog_->members.upper_bound(asked_counts_of_);
    const Member& member = (next != catalog_->members.end() ? next : catalog_->members.begin())->second;
    asked_counts_of_ = member.id;
    counts_.ask(member, SurveyJobs{.progress = true});
  }

  /// Starts the next step of getting ready, if there is one.
  void load(const JobRecord& job, Run& run) {
    const auto in_background = [&](auto work) {
      run.loading = std::async(std::launch::async, [id = job.id, work]() -> std::function<void(Run&)> {
        try {
          return work();
        } catch (const Unavailable&) {
          // The node is fetching the files. Other runs get their turn meanwhile.
          return [](Run& waiting) { waiting.load_again_at = Clock::now() + JobPolicy::kPoll / 2; };
        } catch (const std::exception& error) {
          spdlog::error("can't load job {}: {}", id, error.what());
          return [failure = std::string(error.what())](Run& failed) {
            failed.failure = failure;
            failed.load_again_at = Clock::now() + JobPolicy::kLoadAgainAfter;
          };
        }
      });
    };
    if (!run.planned) {
      return in_background([this, job] {
        const auto planned = std::make_shared<const PlannedRun>(
            job, job.current(), [this](RunTag tag, const JobFile& file) { return files_.load(tag, file); });
        return [planned](Run& loaded) { loaded.planned = planned; };
      });
    }
    if (!run.devices) {
      return in_background([this, record = job.current(), planned = run.planned] {
        const auto devices = std::make_shared<const RunDevices>(planned->plan, record, files_);
        const RunRoom room = planned->plan.room(
            planned->owner, [&](uint32_t device) -> const Model& { return (*devices)[device]->model; });
        std::vector<StreamSizes> sizes;
        for (uint32_t device = 0; device < planned->plan.devices.size(); ++device) {
          const Model& model = (*devices)[device]->model;
          sizes.push_back(
              {kReservedWindows * coded_bytes(model, window_rounds(model)), model.bytes().size()});
        }
        return [this, devices, room, sizes](Run& loaded) {
          loaded.devices = devices;
          loaded.room = room;
          loaded.sizes = sizes;
          if (!loaded.planned->streams.empty())
            loaded.share = std::make_unique<RunShare>(loaded.planned, devices, client_, threads_);
        };
      });
    }
    std::map<std::string, Model> models;
    for (const StreamRecord& stream : catalog_->streams) {
      if (stream.job_run == run.planned->tag && !run.stored_models.contains(stream.model_id))
        models.emplace(stream.model_id,
                       (*run.devices)[run.planned->places.at(stream.job_stream).device]->model);
    }
    if (models.empty()) return;
    in_background([this, models] {
      store_models(models);
      return [models](Run& loaded) {
        for (const auto& [id, model] : models) loaded.stored_models.insert(id);
      };
    });
  }

  /// Puts them in the node's store, where its replicas look first. No client uploads a job's models.
  void store_models(const std::map<std::string, Model>& models) const {
    for (const auto& [id, model] : models) {
      const Path path = Path(setup_.data_dir) / "models" / model.id();
      if (!std::filesystem::exists(path)) replace_file(path, model.bytes().view());
    }
  }

  void take_leases(const std::vector<RangeLease>& leases) {
    for (const RangeLease& lease : leases) {
      if (const auto run = runs_.find(lease.run); run != runs_.end() && run->second.devices)
        ranges_.add({lease, run->second.planned, run->second.devices});
    }
  }

  std::map<RunTag, Share*> ready_shares() const {
    std::map<RunTag, Share*> ready;
    for (const auto& [id, job] : catalog_->jobs) {
      const JobRun& record = job.current();
      if (!record.is_active() || record.cancelling || !runs_.at(record.tag).share) continue;
      if (record.state == RunState::kRunning && !clocks_.start_of(record.tag)) continue;
      ready[record.tag] = runs_.at(record.tag).share.get();
    }
    return ready;
  }

  void publish(const GeneratorView& view, Time now) {
    if (view.following) followed_at_ = now;
    if (view.has_better_lead || (view.has_other_lead && !holds_) ||
        now > followed_at_ + JobPolicy::kLeadTimeout)
      free_since_ = now;
    const auto place = catalog_->members.find(setup_.self);
    GeneratorState state{catalog_};
    // Having given way, it lets all others go first, for as long as it may take each to try.
    const auto nodes = std::ssize(catalog_->members);
    const bool goes_last = !leads_ && now < failed_at_.load() + 3 * nodes * JobPolicy::kGiveWayAfter;
    const auto turns = std::distance(catalog_->members.begin(), place) + (goes_last ? nodes : 0);
    state.may_lead = place != catalog_->members.end() && now > free_since_ + turns * JobPolicy::kLeadTurn;
    for (const auto& [tag, run] : runs_) {
      if (run.planned) state.runs[tag] = run.planned;
      if (const std::optional<Time> start = clocks_.start_of(tag)) state.starts[tag] = *start;
    }
    state_.set({now, std::move(state)});
  }

  Duration lead() try {
    const auto [published, state] = state_.get();
    const Time now = Clock::now();
    const bool leads = state.may_lead && now < published + JobPolicy::kLeadTimeout;
    if (leads != lead_.has_value()) spdlog::info(leads ? "leading" : "no longer leading");
    holds_ = leads && (!lead_ || lead_->holds());
    if (!leads) lead_.reset();
    if (leads && !lead_) lead_.emplace(setup_.self, control_);
    leads_ = leads;
    if (leads && lead_->keeps_failing(now)) failed_at_ = now;
    if (leads) lead_->step(state, now);
    return kLeadStep;
  } catch (const Error& error) {
    spdlog::warn("{}", error.what());
    return kLeadStep;
  }

  const GeneratorSetup setup_;
  const ClusterFile cluster_;
  const JobFiles files_;
  const ControlClient control_;
  ControlClient::Link own_node_{control_, cluster_.node(setup_.self)};
  Client client_;
  SharedThreads threads_;
  RangeWorkers ranges_;
  AsioLoop loop_;
  TcpNetwork network_{loop_.io(), node_tls(cluster_, setup_.self)};
  GeneratorLinks links_{loop_, network_, cluster_.name, cluster_.node(setup_.self),
                        [this](const NodeNews& news) { taker_.on_news(news); }};
  StreamTaker taker_{setup_.self, loop_, links_};
  const std::unique_ptr<Timer> timer_ = loop_.make_timer([this] { poll(); });
  std::string complaint_;  ///< The next thread's.
  const std::unique_ptr<ThreadPool> poller_ = OsThreads().make_pool(1);
  NodeRequests<JobSurvey> ages_;
  NodeRequests<JobSurvey> counts_;
  NodeId asked_counts_of_ = 0;
  Time asked_ages_at_;
  RunClocks clocks_;
  Time polled_at_;
  std::shared_ptr<const JobCatalog> catalog_ = std::make_shared<const JobCatalog>();
  JobsProgress progress_;
  std::map<RunTag, Run> runs_;
  std::vector<std::future<void>> ending_;
  Time followed_at_ = Time::min();
  Time free_since_ = Clock::now();  ///< It has followed the catalog, with no better lead, from then on.

  Guarded<std::pair<Time, GeneratorState>> state_;
  std::atomic<bool> leads_ = false;
  std::atomic<bool> holds_ = false;
  std::atomic<Time> failed_at_ = Time::min();  ///< When its lead last kept failing.
  std::optional<Lead> lead_;                   ///< The next thread's.
  const std::unique_ptr<Repeater> lead_loop_;
};

}  // namespace

void run_generator(const Path& setup) {
  GeneratorProcess generator(unpack<GeneratorSetup>(read_file(setup)));
  spdlog::info("the generator starts");
  generator.run();
  std::abort();
}

}  // namespace seamgrid
