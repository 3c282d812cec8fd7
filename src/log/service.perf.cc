#include "log/service.h"

#include <benchmark/benchmark.h>

#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>
#include <asio/post.hpp>

#include "base/random.h"
#include "log/writer.h"

namespace seamgrid::roundlog {
namespace {

/// One node on a real disk, and writers that each keep one batch in flight.
class Bench final : public Host {
 public:
  Bench(size_t streams, size_t batch_bytes) : payload_(Bytes(batch_bytes, 1)) {
    service_.set_cluster({.identity = 1});
    service_.catalog_is_current(0);
    for (StreamId stream = 1; stream <= streams; ++stream) {
      service_.place(stream, {stream, {0}});
      const auto send = [this](NodeId, const Request& request) {
        asio::post(io_, [this, request] { service_.receive_from_client(0, request); });
      };
      writers_.emplace_back(ProposerOptions{stream, {stream, {0}}, random_id(), send}, now());
    }
  }

  void run_until_saved(uint64_t batches) {
    while (saved_ < batches) io_.run_one();
  }

  Time now() const override { return Clock::now(); }
  void send_to_client(ClientId, const Reply& reply) override {
    Writer& writer = writers_[reply.stream - 1];
    writer.receive(0, reply, now());
    if (writer.state() != Writer::State::kOpen || !writer.all_acknowledged()) return;
    const Position end = writer.end().position();
    if (end.round % 32 == 0) {
      const Request release{reply.stream, reply.stream, Release{{end, end.round}}};
      asio::post(io_, [this, release] { service_.receive_from_client(0, release); });
    }
    saved_++;
    std::ignore = writer.offer({{end, 1, 1}, payload_}, now());
  }
  void send_to_peer(NodeId, const PeerMessage&) override {}
  std::optional<Refused> admit(StreamId, const RoundBatch&) override { return std::nullopt; }
  std::optional<Refused> lack_of_room(StreamId) override { return std::nullopt; }
  bool has_model(StreamId) const override { return true; }
  bool take_on_trust(StreamId, uint64_t) override { return true; }
  void on_change(StreamId) override {}
  void on_moved(StreamId, const Placement&) override {}
  void on_disk_failure(const std::string& reason) override { throw std::runtime_error(reason); }

 private:
  asio::io_context io_{1};
  asio::executor_work_guard<asio::io_context::executor_type> work_{io_.get_executor()};
  TemporaryDirectory directory_;
  std::unique_ptr<Disk> disk_ = open_file_disk(
      directory_.path(), [this](std::function<void()> done) { asio::post(io_, std::move(done)); });
  Service service_{{.run = 1, .cache_bytes = 32 << 20}, *disk_, *this};
  std::deque<Writer> writers_;
  Blob payload_;
  uint64_t saved_ = 0;
};

/// Arguments: streams, and bytes in a batch. The CPU time is that of all threads, the writers' included.
void append(benchmark::State& state) {
  Bench bench(state.range(0), state.range(1));
  uint64_t batches = 0;
  for ([[maybe_unused]] auto turn : state) bench.run_until_saved(++batches);
  state.SetItemsProcessed(state.iterations());
  state.SetBytesProcessed(state.iterations() * state.range(1));
}
BENCHMARK(append)
    ->Args({1, 2500})
    ->Args({40, 2500})
    ->Args({400, 250})
    ->Args({400, 2500})
    ->Args({400, 16000})
    ->MeasureProcessCPUTime()
    ->UseRealTime()
    ->MinTime(2)
    ->Unit(benchmark::kMicrosecond);

}  // namespace
}  // namespace seamgrid::roundlog
