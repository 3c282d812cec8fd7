#include "base/pack.h"
#include "client/consumer.h"
#include "client/producer.h"
#include "client/recutting_producer.h"
#include "device/line.h"
#include "device/note.h"
#include "rounds/named_model.h"
#include "rounds/notes.h"

namespace seamgrid::device {
namespace {

/// Whether it is that model, or what an earlier release made of the same rounds.
bool is_form_of(const Model& stored, const Model& model) {
  for (const Model* each = &model; each != nullptr; each = each->former()) {
    if (each->bytes() == stored.bytes()) return has_same_rounds(stored, model);
  }
  return false;
}

class ClusterLine final : public Line {
 public:
  ClusterLine(const Model& model, const DeviceOptions& options, std::function<void()> on_readable)
      : name_(options.stream),
        producer_(options.cluster->open_producer_handle(
            options.stream, model, {.rule = options.rule, .low_latency = options.low_latency},
            [&](const Model& stored) {
              if (!is_form_of(stored, model))
                throw Error("stream \"{}\" has an earlier release's model, so it is no device's", name_.name);
            })),
        consumer_(options.cluster->open_consumer_handle(options.stream, {}, on_readable)) {
    producer_->watch([on_readable = std::move(on_readable)](Round) { on_readable(); });
    if (options.refuses_ahead) producer_->refuse_ahead();
  }

  const Model* stored_model() const override { return &producer_->model(); }
  std::optional<Refusal> wait_for_room(Duration timeout) override {
    return producer_->wait_for_room(timeout);
  }
  void take(const std::deque<RoundBatch>& batches) override {
    std::deque<RoundBatch> noted = batches;
    for (RoundBatch& batch : noted) {
      if (!named_ || batch.extent.rounds == 0) continue;
      Bytes code(batch.defects.view().begin(), batch.defects.view().end());
      append_note(note_of(*named_), code);
      batch.defects = Blob(std::move(code));
      named_until_[named_->side] = batch.extent.end().round;
    }
    producer_->take(noted, 0, has_switched_ ? ProducerCore::Code::kExactApart : ProducerCore::Code::kExact);
    has_switched_ = false;
  }
  std::function<void()> prepare(const Model& wanted) override {
    const Model& model = stored_form_of(wanted);
    std::optional<NamedModel> named;
    if (model.bytes() != producer_->model().bytes()) {
      named = {side_for(model.id()), model.id()};
      producer_->replace_side_stream({name_.user, side_stream_name(name_.name, named->side)}, model,
                                     [this] { prove_unfenced(); });
      side_models_[named->side] = named->id;
    }
    return [this, named] {
      named_ = named;
      has_switched_ = true;
    };
  }
  bool close(Duration timeout) override { return producer_->seal(true, timeout).has_value(); }
  std::optional<CorrectionBatch> read() override {
    if (!unvouched_) unvouched_ = consumer_->read(Duration::zero());
    if (!unvouched_) producer_->next();  // It throws if the producer was fenced.
    if (!unvouched_ || !producer_->vouches_for(unvouched_->extent.end())) return std::nullopt;
    return std::exchange(unvouched_, std::nullopt);
  }
  bool finished() override {
    // A successor may have closed the stream without this one's last rounds.
    return !unvouched_ && consumer_->finished() && producer_->flush(Duration::zero());
  }

  bool saves() const override { return !process_.inherited(); }
  Past past() override {
    const roundlog::SavedCursor saved = consumer_->saved();
    const ByteView state = saved.state.view();
    cursor_ = {saved.progress.position, Bytes(state.begin(), state.end())};
    Past past{cursor_};
    for (const Blob& note : producer_->read_notes(saved.progress.first_needed)) {
      const std::optional<NamedModel> named = named_model(note.view());
      if (!named) {
        past.notes.push_back(note);
      } else if (!past.notes.empty()) {
        named_until_[named->side] = unpack<Note>(past.notes.back().view()).end;  // That of the same batch.
        side_models_[named->side] = named->id;
      }
    }
    return past;
  }
  std::optional<Extent> last() override { return producer_->last(); }
  Position acknowledged_until() override { return producer_->acknowledged_until(); }
  bool recheck_room(Duration timeout) override { return producer_->recheck_room(timeout); }
  bool abandoned(bool and_close) override { return producer_->abandoned(and_close); }
  bool may_yet_abandon() override { return producer_->may_yet_abandon(); }
  bool drop_unsaved() override {
    producer_->abandon();
    return producer_->seal(false, Duration::zero()).has_value();
  }
  void confirm(const Cursor& cursor) override {
    const std::lock_guard lock(mutex_);
    consumer_->confirm(cursor, /*is_bare=*/true);
    cursor_ = cursor;
  }
  bool flush(Duration timeout) override {
    const Time deadline = Clock::now() + timeout;
    return producer_->recheck_room(timeout) && producer_->flush(deadline - Clock::now()) &&
           consumer_->flush(deadline - Clock::now());
  }
  bool flush_cursor(Duration timeout) override { return consumer_->flush(timeout); }
  std::optional<Refusal> reserve_room(const std::deque<RoundBatch>& batches) override {
    return producer_->reserve_room(batches);
  }
  std::optional<Refusal> flush_unless_stuck() override { return producer_->flush_unless_stuck(); }
  void before_saving(const std::function<void()>& hand_over) override { producer_->before_saving(hand_over); }
  void save() override {
    producer_->save();
    consumer_->save();
  }
  void save_or_report() override {
    producer_->save_or_report();
    consumer_->save_or_report();
  }

 private:
  /// Noise that an earlier release gave this stream keeps the model that it had then.
  const Model& stored_form_of(const Model& model) {
    const Model* const former = model.former();
    if (former == nullptr || model.bytes() == producer_->model().bytes() ||
        std::ranges::count(side_models_, model.id()) != 0)
      return model;
    const bool is_stored = former->bytes() == producer_->model().bytes() ||
                           std::ranges::count(side_models_, former->id()) != 0 ||
                           producer_->has_side_stream_with(name_, *former);
    return is_stored ? *former : model;
  }

  /// The side stream that has the model, or else a free one.
  uint32_t side_for(const std::string& model_id) {
    if (const auto same = std::ranges::find(side_models_, model_id); same != side_models_.end())
      return same - side_models_.begin();
    const Round first_needed = consumer_->saved().progress.first_needed;
    for (uint32_t side = 0; side < kSideStreams; side++) {
      if (named_until_[side] <= first_needed && !(named_ && named_->side == side)) return side;
    }
    throw Error(
        "{}: its unread rounds already have {} kinds of new noise, the limit. Read their updates and flush "
        "first",
        producer_->title(), kSideStreams);
  }

  /// Only the stream's latest device can save a cursor.
  void prove_unfenced() {
    {
      const std::lock_guard lock(mutex_);
      consumer_->confirm(cursor_, /*is_bare=*/true);
    }
    if (!consumer_->flush(Client::kCatalogTimeout))
      throw Unavailable("{}: no majority of its replicas answers", producer_->title());
  }

  const ProcessLocal<void> process_{nullptr};  ///< In a forked child, all else throws.
  const StreamName name_;
  OwnedHandle<ProducerHandle> producer_;
  OwnedHandle<ConsumerHandle> consumer_;

  std::optional<CorrectionBatch> unvouched_;  ///< The reader's.

  // The writer's.
  std::optional<NamedModel> named_;
  bool has_switched_ = true;  ///< The next batch mustn't be joined to the last.
  /// By side stream: the end of the last batch that names it.
  std::array<std::atomic<Round>, kSideStreams> named_until_{};
  std::array<std::string, kSideStreams> side_models_;  ///< Their ids, where they are known.

  std::mutex mutex_;
  Cursor cursor_;  ///< The last that was confirmed. Guarded by it.
};

}  // namespace

std::unique_ptr<Line> open_cluster_line(const Model& model, const DeviceOptions& options,
                                        std::function<void()> on_readable) {
  return std::make_unique<ClusterLine>(model, options, std::move(on_readable));
}

}  // namespace seamgrid::device
