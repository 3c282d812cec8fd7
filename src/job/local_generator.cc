#include "job/local_generator.h"

#include "base/log.h"
#include "control/credentials.h"
#include "job/files/run_devices.h"
#include "job/generator.h"
#include "job/lead/policy.h"
#include "job/streams/run_share.h"
#include "job/streams/streams_cpu.h"
#include "sweep/leases/lease_workers.h"
#include "system/asio_loop.h"
#include "system/directory.h"
#include "system/os_threads.h"

namespace seamgrid {
namespace {

class ClientAccess final : public StreamAccess {
 public:
  ClientAccess(Client& client, const Bounds& bounds) : client_(client), bounds_(bounds) {}

  HeldStream::Open opener(Wanted wanted) override {
    // No bid keeps a thread, or those for a dead machine's streams would be made in waves.
    constexpr Duration kWait = std::chrono::milliseconds(2);
    return [=, this, bid = std::make_shared<Client::AwaitEnds>()](const auto& on_readable,
                                                                  const auto& on_acknowledged) {
      const auto& [stream, model, timeout, waits, load] = wanted;
      if (!*bid) *bid = client_.take_over(stream, model, on_readable, on_acknowledged, timeout, waits, load);
      return (*bid)(kWait);
    };
  }
  bool approach(const StreamRecord& stream, double load) override { return client_.approach(stream, load); }
  Bounds stream_bounds() const override { return bounds_; }

 private:
  Client& client_;
  const Bounds bounds_;
};

/// It is never destroyed, since its process ends only by being killed.
class LocalGeneratorMachine final : public GeneratorMachine {
 public:
  explicit LocalGeneratorMachine(const GeneratorSetup& setup)
      : cluster_{.name = setup.cluster,
                 .nodes = setup.nodes,
                 .replicas = setup.replicas,
                 .credentials = setup.credentials},
        self_(setup.self),
        data_dir_(setup.data_dir),
        client_(cluster_, {.saves_when_dropped = false,
                           .as_node = self_,
                           .most_loops = std::max<size_t>(setup.cores / 2, 1)}),
        access_(client_, setup.stream_bounds),
        ranges_({.threads = setup.cores}) {
    shared_threads_.streams.clocked.batch_load().feeders =
        setup.replicas != 0 ? std::min<size_t>(setup.replicas, setup.nodes.size()) : setup.nodes.size();
  }

  [[noreturn]] void run() {
    std::thread([this] { lead_loop_.run(); }).detach();
    loop_.run();
    std::abort();  // Nothing stops it.
  }

  Loop& loop() override { return loop_; }
  Loop& lead_loop() override { return lead_loop_; }
  Threads& threads() override { return threads_; }
  Network& network() override { return network_; }
  int64_t unix_ms() const override { return unix_milliseconds(); }
  double cpu_seconds() const override {
    return cpu_seconds_of(CLOCK_PROCESS_CPUTIME_ID) - ranges_.cpu_seconds();
  }

  std::vector<RangeResult> take_results() override { return ranges_.take_results(); }
  void keep_ranges_of(const std::map<RunTag, uint32_t>& runs) override {
    ranges_.keep_only([&](RunTag run) { return runs.contains(run); });
  }
  std::map<std::string, double> limit_gaps(const std::map<std::string, double>& cores) override {
    return shared_threads_.gaps.cores.limit(cores);
  }
  std::map<std::string, double> limit_streams(const std::map<std::string, double>& cores) override {
    if (!cores.empty()) shared_threads_.streams_cores.charge_the_rest(streams_cpu_seconds());
    return shared_threads_.streams_cores.limit(cores);
  }
  void limit_gaps_memory(const std::string& user, uint64_t bytes) override {
    shared_threads_.gaps.room_of(user).set_limit(bytes);
  }

  Blob read(RunTag run, const JobFile& file) override { return files_.load(run, file); }
  std::shared_ptr<LoadedDevices> open_devices(std::shared_ptr<const PlannedRun> planned,
                                              const JobRun& run) override {
    return make_dropped_aside<Devices>(*this, std::move(planned), run);
  }
  std::unique_ptr<Files> open_models() override { return std::make_unique<Directory>(data_dir_ / "models"); }

  std::set<NodeId> gather(RunCounts& counts, const std::map<NodeId, Member>& nodes, RunTag run) override {
    return counts.gather(control_, nodes, run,
                         EnoughSightings::quorums(counts.streams.size(), cluster_.replicas, nodes.size()));
  }
  Catalog read_catalog() override {
    return control_.ask<Catalog>(cluster_.node(self_), CatalogChange(NoChange{}), LeadPolicy::kChangeTimeout);
  }
  JobFile save_result(const std::map<NodeId, Member>& nodes, RunTag run, ByteView result) override {
    JobFileUpload upload(control_, nodes, run, /*nodes_copy=*/true);
    upload.append(result);
    return upload.finish();
  }

 private:
  class Devices final : public LoadedDevices {
   public:
    Devices(LocalGeneratorMachine& machine, std::shared_ptr<const PlannedRun> planned, JobRun record)
        : machine_(machine), planned_(std::move(planned)), record_(std::move(record)) {}

    void load(const std::set<uint32_t>& devices) override {
      devices_->load(devices, planned_->plan, record_, machine_.files_);
    }
    const Model& model(uint32_t device) const override { return (*devices_)[device]->model; }
    void link_model(uint32_t device) override {
      if (const std::optional<uint32_t> piece = planned_->plan.devices.at(device).model_piece)
        machine_.files_.link(record_.tag, record_.devices.pieces.at(*piece), machine_.data_dir_ / "models");
    }
    std::shared_ptr<Share> make_share() override {
      const auto device = [devices = devices_](uint32_t index) { return (*devices)[index]; };
      return machine_.make_dropped_aside<RunShare>(planned_, device, machine_.access_,
                                                   machine_.shared_threads_);
    }
    void count(const RangeLease& lease) override {
      if (lease.point >= planned_->points.size()) return;
      const PlannedPoint& point = planned_->points[lease.point];
      if (!point.shots) return;
      machine_.ranges_.add({lease,
                            {planned_, &point},
                            {devices_, &devices_->slot(point.device)},
                            &machine_.shared_threads_.gaps.room_of(point.user)});
    }

   private:
    LocalGeneratorMachine& machine_;
    const std::shared_ptr<const PlannedRun> planned_;
    const JobRun record_;
    const std::shared_ptr<RunDevices> devices_ = std::make_shared<RunDevices>(planned_->plan);
  };

  /// A share's tasks may take a while to stop, and devices to be freed.
  template <class T, class... Args>
  std::shared_ptr<T> make_dropped_aside(Args&&... args) {
    return {new T(std::forward<Args>(args)...),
            [this](T* ended) { endings_->run([ended] { delete ended; }); }};
  }

  const ClusterFile cluster_;
  const NodeId self_;
  const Path data_dir_;
  const JobFiles files_{data_dir_};
  const ControlClient control_{cluster_, node_identity(cluster_, self_)};
  Client client_;
  ClientAccess access_;
  SharedThreads shared_threads_;
  LeaseWorkers ranges_;
  OsThreads threads_;
  const std::unique_ptr<ThreadPool> endings_ = threads_.make_pool(2);
  AsioLoop loop_;
  AsioLoop lead_loop_;
  TcpNetwork network_{loop_.io(), node_tls(cluster_, self_)};
};

}  // namespace

void run_generator(const Path& setup_file) {
  const auto setup = unpack<GeneratorSetup>(read_file(setup_file));
  LocalGeneratorMachine machine(setup);
  const JobGenerator generator(setup, machine);
  log_info("the generator starts");
  machine.run();
}

}  // namespace seamgrid
