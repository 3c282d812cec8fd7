#include "client/consumer.h"
#include "client/producer.h"
#include "device/line.h"

namespace seamgrid::device {
namespace {

class ClusterLine final : public Line {
 public:
  ClusterLine(const Model& model, const DeviceOptions& options, std::function<void()> on_readable)
      : producer_(options.cluster->open_producer_handle(
            options.stream, model, {.rule = options.rule, .low_latency = options.low_latency})),
        consumer_(options.cluster->open_consumer_handle(options.stream, {}, std::move(on_readable))) {
    if (consumer_->model().bytes() != model.bytes())
      throw Error("{} has an earlier release's model, so it is no device's", producer_->title());
  }

  std::optional<Refusal> wait_for_room(Duration timeout) override {
    return producer_->wait_for_room(timeout);
  }
  void take(const RoundBatch& batch) override { producer_->take({batch}, 0); }
  bool close(Duration timeout) override {
    const Time deadline = Clock::now() + timeout;
    return producer_->recheck_room(timeout) && producer_->seal(true, deadline - Clock::now());
  }
  std::optional<CorrectionBatch> read() override { return consumer_->read(Duration::zero()); }
  bool finished() override { return consumer_->finished(); }

  bool saves() const override { return !process_.inherited(); }
  Past past() override {
    const roundlog::SavedCursor saved = consumer_->saved();
    const ByteView state = saved.state.view();
    return {producer_->last(),
            {saved.progress.position, Bytes(state.begin(), state.end())},
            producer_->read_notes(saved.progress.position.round)};
  }
  Round acknowledged() override { return producer_->acknowledged(); }
  void confirm(const Cursor& cursor) override { consumer_->confirm(cursor, /*is_bare=*/true); }
  bool flush(Duration timeout) override {
    const Time deadline = Clock::now() + timeout;
    return producer_->recheck_room(timeout) && producer_->flush(deadline - Clock::now()) &&
           consumer_->flush(deadline - Clock::now());
  }
  void save() override {
    producer_->save();
    consumer_->save();
  }
  void save_or_report() override {
    producer_->save_or_report();
    consumer_->save_or_report();
  }

 private:
  const ProcessLocal<void> process_{nullptr};  ///< In a forked child, all else throws.
  OwnedHandle<ProducerHandle> producer_;
  OwnedHandle<ConsumerHandle> consumer_;
};

}  // namespace

std::unique_ptr<Line> open_cluster_line(const Model& model, const DeviceOptions& options,
                                        std::function<void()> on_readable) {
  return std::make_unique<ClusterLine>(model, options, std::move(on_readable));
}

}  // namespace seamgrid::device
