
#include "base/error.h"
#include "base/log.h"
#include "base/random.h"
#include "client/client.h"
#include "client/process_local.h"
#include "offline/stream_engine.h"

namespace seamgrid {
namespace {

/// A program that is done shouldn't wait for a cluster that is down. The stream expires in any case.
constexpr Duration kDeleteTimeout = std::chrono::milliseconds(500);

/// A stream of its own, which it deletes in the end.
class OwnStream final : public StreamEngine {
 public:
  OwnStream(const Model& model, const EngineOptions& options)
      : StreamEngine(model, options),
        client_(options.cluster_file,
                {.saves_when_dropped = false, .check_interrupt = options.check_interrupt}),
        name_{.name = "predict-" + random_name()},
        producer_(client_.open_producer(name_, model,
                                        {.rule = options.rule, .background = true, .temporary = true})),
        consumer_(client_.open_consumer_on_grid(name_, options.grid)) {}

  ~OwnStream() override {
    producer_.reset();
    consumer_.reset();
    try {
      if (client_.reaches_cluster()) client_.delete_stream(name_, kDeleteTimeout);
    } catch (const std::exception& error) {
      log_debug("stream {} is left on the cluster: {}", name_.name, error.what());
    }
  }

 private:
  bool offer(const RoundBatch& batch) override { return !producer_->offer(batch).has_value(); }

  std::optional<CorrectionBatch> receive() override {
    std::optional<CorrectionBatch> batch = consumer_->read(std::chrono::milliseconds(10));
    if (batch) consumer_->confirm({.position = batch->extent.end()});
    return batch;
  }

  bool is_answered() override {
    const std::pair replies(producer_->acknowledged(), producer_->refused());
    if (replies != replies_) {
      is_held_back_ = replies.second != replies_.second;
      replies_ = replies;
      return true;
    }
    // Rounds that the nodes have refused wait for room, and not for an answer.
    return (replies.first == producer_->next().round || is_held_back_) && client_.reaches_cluster();
  }

  Client client_;
  StreamName name_;
  std::unique_ptr<Producer> producer_;
  std::unique_ptr<Consumer> consumer_;
  std::pair<Round, Round> replies_;  ///< The rounds acknowledged and refused, when last seen.
  bool is_held_back_ = false;
};

/// It opens another stream in a forked child, and whenever one has expired, as it does while a process is
/// stopped.
class ClusterEngine final : public Engine {
 public:
  ClusterEngine(Model model, EngineOptions options) : model_(std::move(model)), options_(std::move(options)) {
    options_.cluster_file = std::filesystem::absolute(options_.cluster_file);
    open();
  }

  size_t batch_size() const override { return batch_size_; }

  void decode(std::span<Shot> shots) override {
    for (bool is_gone = stream_->inherited();; is_gone = true) {
      if (is_gone) open();
      try {
        return stream_->get()->decode(shots);
      } catch (const StreamDeleted&) {
        shots = shots.subspan(stream_->get()->finished());
      }
    }
  }

 private:
  void open() {
    std::shared_ptr<OwnStream> stream;
    while (!stream) {
      try {
        stream = std::make_shared<OwnStream>(model_, options_);
      } catch (const StreamDeleted& error) {
        log_debug("{}, so another is opened", error.what());
      }
    }
    batch_size_ = stream->batch_size();
    stream_.emplace(stream);
  }

  const Model model_;
  EngineOptions options_;
  std::optional<ProcessLocal<OwnStream>> stream_;
  size_t batch_size_ = 0;
};

}  // namespace

std::unique_ptr<Engine> make_cluster_engine(const Model& model, const EngineOptions& options) {
  return std::make_unique<ClusterEngine>(model, options);
}

}  // namespace seamgrid
