#include "base/pack.h"
#include "client/consumer.h"
#include "client/producer.h"
#include "client/recutting_producer.h"
#include "device/line.h"
#include "device/noise_sides.h"
#include "device/note.h"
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

bool is_device_note(const Blob& note) { return !named_model(note.view()); }

Cursor cursor_of(const roundlog::SavedCursor& saved) {
  const ByteView state = saved.state.view();
  return {saved.progress.position, Bytes(state.begin(), state.end())};
}

/// Opening takes three steps, of which only the first two may refuse:
/// 1. It checks what the stream holds.
/// 2. It reserves room: the stream itself, and a side stream for its first noise.
/// 3. It fences the producer, and then the consumer, for as long as no newer producer has fenced it in turn.
class ClusterLine final : public Line {
 public:
  ClusterLine(const Model& model, const DeviceOptions& options, const Opening& opening,
              std::function<void()> on_readable)
      : name_(options.stream),
        sides_(options.cluster->stored(name_), name_.name),
        producer_(open_producer(model, options, opening)),
        consumer_(options.cluster->open_consumer_handle(name_, {}, on_readable, {}, &*producer_)) {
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
      sides_.note_use(*named_, batch.extent.end().round);
    }
    producer_->take(noted, 0, has_switched_ ? ProducerCore::Code::kExactApart : ProducerCore::Code::kExact);
    has_switched_ = false;
  }
  std::function<void()> prepare(const Model& model) override {
    const std::optional<NamedModel> named = sides_.keep(
        model,
        {producer_->model(), named_, consumer_->saved().progress.first_needed, [this] { prove_unfenced(); }});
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
    cursor_ = cursor_of(saved);
    Past past{cursor_, producer_->last()};
    for (const Blob& note : producer_->read_notes(saved.progress.first_needed)) {
      const std::optional<NamedModel> named = named_model(note.view());
      if (!named) {
        past.notes.push_back(note);
      } else if (!past.notes.empty()) {
        sides_.recall(*named, unpack<Note>(past.notes.back().view()).end);  // That of the same batch.
      }
    }
    return past;
  }
  std::optional<Extent> last() override { return producer_->last(); }
  Position acknowledged_until() override { return producer_->acknowledged_until(); }
  bool recheck_room(Duration timeout) override { return producer_->recheck_room(timeout); }
  bool abandoned(bool and_close) override { return producer_->abandoned(and_close); }
  bool may_yet_abandon() override { return producer_->may_yet_abandon(); }
  bool drop_unsaved() override { return producer_->drop_unsaved(); }
  bool has_saved_seal(const Position& end) override {
    try {
      return end <= producer_->acknowledged_until() || producer_->flush(Duration::zero());
    } catch (const ShotLacksRoom&) {
      throw ShotLacksRoom(
          "{}: the shot can't be sealed, since nodes of release 0.4.0 have no room for the last rounds of "
          "its "
          "acknowledged blocks. Have the limit raised, or upgrade those nodes, and seal again",
          producer_->title());
    }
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
  std::shared_ptr<ProducerHandle> open_producer(const Model& model, const DeviceOptions& options,
                                                const Opening& opening) {
    const StoredStream stream = options.cluster->stored(name_);
    std::vector<Blob> notes;
    const bool exists = stream.check([&](const wire::Glance& glance) {
      Past past{cursor_of(glance.cursor), glance.last};
      std::optional<std::vector<Blob>> all = stream.notes_up_to(glance);
      if (!all && glance.last)  // A running device is ahead of this one, which makes do with the last batch.
        past.first_noted = glance.notes ? glance.last->first.round : glance.last->end().round;
      notes = all ? *std::move(all) : glance.notes.value_or(std::vector<Blob>());
      std::ranges::copy_if(notes, std::back_inserter(past.notes), is_device_note);
      opening.check(past);
    });
    const auto before_fencing = [&](const Model& stored) {
      if (!is_form_of(stored, model))
        throw Error("stream \"{}\" has an earlier release's model, so it is no device's", name_.name);
      if (exists && opening.first_noise) sides_.reserve(opening.first_noise(stored), stored, notes);
    };
    return options.cluster->open_producer_handle(
        name_, model, {.rule = options.rule, .low_latency = options.low_latency, .substreams = 1},
        before_fencing);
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
  NoiseSides sides_;
  OwnedHandle<ProducerHandle> producer_;
  OwnedHandle<ConsumerHandle> consumer_;

  std::optional<CorrectionBatch> unvouched_;  ///< The reader's.

  // The writer's.
  std::optional<NamedModel> named_;
  bool has_switched_ = true;  ///< The next batch mustn't be joined to the last.

  std::mutex mutex_;
  Cursor cursor_;  ///< The last that was confirmed. Guarded by it.
};

}  // namespace

std::unique_ptr<Line> open_cluster_line(const Model& model, const DeviceOptions& options,
                                        const Opening& opening, std::function<void()> on_readable) {
  return std::make_unique<ClusterLine>(model, options, opening, std::move(on_readable));
}

}  // namespace seamgrid::device
