#include "job/host/local_host.h"

#include <ranges>

#include "control/credentials.h"
#include "job/host/job_host.h"
#include "job/host/job_store.h"
#include "job/host/local_keeper.h"
#include "system/os_threads.h"

namespace seamgrid {
namespace {

class LocalHostMachine final : public HostMachine {
 public:
  LocalHostMachine(const ClusterFile& cluster, NodeId self, const Path& data_dir, uint32_t cores,
                   const Fd& door, const ControlBackend& control)
      : peers_(cluster, node_identity(cluster, self)),
        store_(cluster, self, data_dir, *control.catalog, peers_, threads_, control.down,
               control.follows_catalog),
        keeper_(threads_, store_.files().directory(), door, [=, catalog = control.catalog] {
          GeneratorSetup setup{cluster.name, {},    cluster.replicas, cluster.credentials,
                               self,         cores, data_dir};
          setup.stream_bounds = cluster.limits.stream;
          const Catalog head = catalog->head();
          std::ranges::copy(head.members | std::views::values, std::back_inserter(setup.nodes));
          return setup;
        }) {}

  Threads& threads() override { return threads_; }
  Time now() const override { return Clock::now(); }
  int64_t unix_ms() const override { return unix_milliseconds(); }

  void want_generator(bool is_wanted) override { keeper_.want(is_wanted); }
  void on_pulse() override { keeper_.on_pulse(); }

  void put(const Caller& caller, const PutJobPiece& put) override { store_.put(caller, put); }
  std::optional<Blob> piece(RunTag run, const std::string& id) const override {
    return store_.files().load(run, id);
  }
  void want_pieces(const WantedPieces& wanted) override { store_.want(wanted); }
  void add_to(NodeStatus& status) override {
    store_.add_to(status);
    if (const std::string problem = keeper_.problem(); !problem.empty() && status.report.jobs_problem.empty())
      status.report.jobs_problem = "it runs no jobs, since its generator " + problem;
  }
  std::set<RunTag> hopeless_runs() const override { return store_.hopeless_runs(); }
  bool can_save_pieces() const override { return store_.can_save_pieces(); }
  void add_progress(RunTag run, const ProgressNews& news) override { store_.add_progress(run, news); }
  JobsProgress progress() const override { return store_.progress(); }
  uint64_t room() const override { return store_.files().room(); }

 private:
  OsThreads threads_;
  const ControlClient peers_;
  JobStore store_;
  GeneratorKeeper keeper_;
};

}  // namespace

std::unique_ptr<JobService> make_local_job_host(const ClusterFile& cluster, NodeId self, const Path& data_dir,
                                                uint32_t cores, const Fd& door,
                                                const ControlBackend& control) {
  return std::make_unique<JobHost>(
      cluster, self, control,
      std::make_unique<LocalHostMachine>(cluster, self, std::filesystem::absolute(data_dir), cores, door,
                                         control));
}

}  // namespace seamgrid
