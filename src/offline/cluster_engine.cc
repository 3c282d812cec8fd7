#include <spdlog/spdlog.h>

#include <random>

#include "base/error.h"
#include "client/client.h"
#include "offline/stream_engine.h"

namespace seamgrid {
namespace {

class ClusterEngine final : public StreamEngine {
 public:
  ClusterEngine(const Model& model, const EngineOptions& options)
      : StreamEngine(model),
        client_(options.cluster_file),
        name_{.name = fresh_name()},
        producer_(client_.open_producer(name_, model, {.rule = options.rule, .background = true})),
        consumer_(client_.open_consumer_on_grid(name_, options.grid)) {}

  ~ClusterEngine() override {
    producer_.reset();
    consumer_.reset();
    try {
      client_.delete_stream(name_);
    } catch (const Error& error) {
      spdlog::warn("stream {} is left on the cluster: {}", name_.name, error.what());
    }
  }

 private:
  static std::string fresh_name() {
    std::random_device random;
    return fmt::format("predict-{:08x}{:08x}", random(), random());
  }

  bool offer(const RoundBatch& batch) override { return !producer_->offer(batch).has_value(); }

  std::optional<CorrectionBatch> receive() override {
    std::optional<CorrectionBatch> batch = consumer_->read(std::chrono::milliseconds(10));
    if (batch) consumer_->confirm({.position = batch->extent.end()});
    return batch;
  }

  Client client_;
  StreamName name_;
  std::unique_ptr<Producer> producer_;
  std::unique_ptr<Consumer> consumer_;
};

}  // namespace

std::unique_ptr<Engine> make_cluster_engine(const Model& model, const EngineOptions& options) {
  return std::make_unique<ClusterEngine>(model, options);
}

}  // namespace seamgrid
