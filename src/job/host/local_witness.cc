#include "job/host/local_witness.h"

#include "base/log.h"
#include "control/credentials.h"
#include "job/generator.h"
#include "system/asio_loop.h"
#include "system/os_threads.h"

namespace seamgrid {
namespace {

[[noreturn]] void decline() { throw Unavailable("this node has no generator"); }

class Witness final : public GeneratorMachine {
 public:
  explicit Witness(const GeneratorSetup& setup)
      : network_(loop_.io(),
                 node_tls({.name = setup.cluster, .nodes = setup.nodes, .credentials = setup.credentials},
                          setup.self)),
        generator_(setup, *this),
        thread_([this] {
          try {
            loop_.run();
          } catch (const std::exception& error) {
            log_warning("can't answer for the generator: {}", error.what());
          }
        }) {}
  ~Witness() override {
    loop_.post([this] { loop_.stop(); });
  }

  Loop& loop() override { return loop_; }
  Loop& lead_loop() override { return loop_; }
  Threads& threads() override { return threads_; }
  Network& network() override { return network_; }
  int64_t unix_ms() const override { return unix_milliseconds(); }
  double cpu_seconds() const override { return 0; }
  std::vector<RangeResult> take_results() override { return {}; }
  void keep_ranges_of(const std::map<RunTag, uint32_t>&) override {}

  Blob read(RunTag, const JobFile&) override { decline(); }
  std::shared_ptr<LoadedDevices> open_devices(std::shared_ptr<const PlannedRun>, const JobRun&) override {
    decline();
  }
  std::unique_ptr<Files> open_models() override { decline(); }
  std::set<NodeId> gather(RunCounts&, const std::map<NodeId, Member>&, RunTag) override { decline(); }
  Catalog read_catalog() override { decline(); }
  JobFile save_result(const std::map<NodeId, Member>&, RunTag, ByteView) override { decline(); }

 private:
  OsThreads threads_;
  AsioLoop loop_;
  TcpNetwork network_;
  JobGenerator generator_;
  std::jthread thread_;
};

}  // namespace

std::shared_ptr<void> start_witness(GeneratorSetup setup) {
  setup.is_witness = true;
  return std::make_shared<Witness>(setup);
}

}  // namespace seamgrid
