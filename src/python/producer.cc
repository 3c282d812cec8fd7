#include "client/producer.h"

#include <nanobind/stl/optional.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/string_view.h>
#include <nanobind/stl/tuple.h>

#include "offline/event_cutter.h"
#include "python/streams.h"

namespace seamgrid {
namespace {

/// Bytes in any shape, each a detection event.
using Events = nb::ndarray<const uint8_t, nb::c_contig, nb::device::cpu>;

/// Smaller arrays are encoded with the GIL held, in less time than handing it over could take.
constexpr size_t kLargeArray = 64 << 10;

/// A producer that takes arrays. Each call takes all of its array, or nothing.
class ArrayProducer {
 public:
  struct Options {
    StreamOptions stream;
    std::optional<Round> rounds_per_shot;
    bool blocks;            ///< While there is no room. Otherwise the call gives a refusal.
    bool saves_each_call;   ///< No call that appends returns before its rounds are acknowledged.
    uint64_t measurements;  ///< In a shot, or 0 if that isn't known.
  };

  ArrayProducer(Client& client, const StreamName& name, const Model& model, const Options& options)
      : producer_(client.open_producer_handle(name, model, options.stream)),
        cutter_(handle().model(), shot_length(model, options.rounds_per_shot)),
        blocks_(options.blocks),
        saves_each_call_(options.saves_each_call),
        measurements_(options.measurements) {
    if (saves_each_call_ && !blocks_) handle().refuse_ahead();
  }
  ArrayProducer(const ArrayProducer&) = delete;
  ArrayProducer& operator=(const ArrayProducer&) = delete;
  ~ArrayProducer() {
    wait_without_raising([this] { producer_.reset(); });
  }

  ProducerHandle& handle() const { return **producer_; }
  const EventCutter& cutter() const { return cutter_; }
  /// A seal that timed out is still under way, and the next event goes after it.
  std::pair<Position, uint64_t> next() const {
    const bool is_sealing = handle().is_sealing();
    if (is_sealing && handle().abandoned()) {
      throw Error("{}: the position isn't known until the seal is acknowledged; call seal again",
                  handle().title());
    }
    std::optional<Extent> last = handle().last();
    if (is_sealing && last) last->sealed = true;
    return cutter_.next(last, held_.size());
  }

  std::optional<Refusal> append(const Events& events) {
    check_width(events);
    return add(bytes_in(events),
               [&](const auto& last) { return cutter_.cut_events(last, after_held(events)); });
  }

  std::optional<Refusal> end_shot(const Events& events) {
    return add(bytes_in(events),
               [&](const auto& last) { return cutter_.cut_end_of_shot(last, after_held(events)); });
  }

  std::optional<Refusal> append_shots(const ByteRows& shots, BitRows::Packing packing) {
    const Round length = cutter_.shot_length();
    if (length == kEndless) throw Error("this stream's shots are endless; use append and end_shot");
    if (shots.shape(0) == 0) return std::nullopt;
    const BitRows rows(shots, packing, cutter_.model().first_detector(length, length));
    const auto row = [&](size_t index) {
      if (index % 1024 == 0) check_interrupt();
      return rows.row(index, scratch_);
    };
    return add(bytes_in(shots), [&](const auto& last) { return cutter_.cut_shots(last, rows.size(), row); });
  }

  bool flush(Seconds timeout) const {
    return recheck(timeout) && wait_for(timeout, [&](Duration time) { return handle().flush(time); });
  }

  bool seal(Seconds timeout, bool and_close) {
    ProducerHandle& stream = handle();
    const Exclusive exclusive(busy_, stream);
    if (!recheck(timeout)) return false;
    if (!held_.empty() && !stream.abandoned(and_close)) take(cutter_.cut_before_seal(stream.last(), held_));
    held_.clear();
    return wait_for(timeout, [&](Duration time) { return stream.seal(and_close, time).has_value(); });
  }

 private:
  static ByteView bytes_in(const auto& array) { return {array.data(), array.size()}; }

  /// Leaves in `timeout` what remains of it.
  bool recheck(Seconds& timeout) const {
    const Time start = Clock::now();
    const bool is_known = wait_for(timeout, [&](Duration time) { return handle().recheck_room(time); });
    if (timeout) *timeout -= to_seconds(Clock::now() - start);
    return is_known;
  }

  Round shot_length(const Model& given, std::optional<Round> wanted) const {
    const Round stored = handle().model().source_length();
    if (!wanted) return length_under_way().value_or(stored);
    if (*wanted == given.source_length()) return stored;
    if (stored != given.source_length()) {
      throw Error("{} counts {} rounds where this model has {}, so its shots can have no other length",
                  handle().title(), stored, given.source_length());
    }
    return *wanted;
  }

  std::optional<Round> length_under_way() const {
    const std::optional<Extent> last = handle().last();
    return last && last->end().round_in_shot != 0 ? std::optional(last->shot_length) : std::nullopt;
  }

  /// Stim also gives rows with the observables appended, and rows of measurements. Taken as events, they
  /// would shift all later shots.
  void check_width(const Events& events) const {
    const Model& model = cutter_.model();
    const Round length = cutter_.shot_length();
    if (length == kEndless || events.ndim() == 0) return;
    const uint64_t detectors = model.first_detector(length, length);
    const uint64_t width = events.shape(events.ndim() - 1);
    if (width == detectors || events.size() == 0) return;
    if (events.ndim() == 1 && next().second != 0) return;  // A piece that only happens to be as long.
    if (width == detectors + model.observable_count()) {
      throw Error(
          "a row has {} bits, as many as a shot's {} detectors and {} observables together. Leave the "
          "observables out, as `separate_observables=True` does",
          width, detectors, model.observable_count());
    }
    if (width == measurements_) {
      throw Error(
          "a row has {} bits, as many as the circuit's measurements, but a shot has {} detectors. Give "
          "measurements to `append_measurements`",
          width, detectors);
    }
    if (events.ndim() == 2 && events.shape(0) == detectors && next().second == 0 && !is_whole_piece(width)) {
      throw Error(
          "the array has {} rows of {} bits, and a shot has {} detectors. Transpose it if its columns are "
          "shots, "
          "and otherwise flatten it",
          detectors, width, detectors);
    }
    if (events.ndim() > 1 && detectors != 0 && width > detectors && width % detectors != 0) {
      throw Error(
          "a row has {} bits, but a shot has {} detectors. Give measurements to `append_measurements`, and "
          "flatten detection events whose rows aren't shots",
          width, detectors);
    }
  }

  /// Whether so many events are whole shots, a round or a single one.
  bool is_whole_piece(uint64_t width) const {
    const Model& model = cutter_.model();
    return width % model.first_detector(cutter_.shot_length(), cutter_.shot_length()) == 0 || width == 1 ||
           std::ranges::count(model.kinds(), width, &RoundKind::detectors) != 0;
  }

  ByteView after_held(const Events& events) {
    const ByteView given = bytes_in(events);
    if (held_.empty()) return given;
    scratch_ = held_;
    scratch_.insert(scratch_.end(), given.begin(), given.end());
    return scratch_;
  }

  /// Waiting for room before taking keeps what waits in memory to one call's rounds.
  template <class MakeCut>
  std::optional<Refusal> add(ByteView array, const MakeCut& make_cut) {
    ProducerHandle& stream = handle();
    const Exclusive exclusive(busy_, stream);
    std::optional<Refusal> refusal;
    const auto has_room = [&](Duration time) { return !(refusal = stream.wait_for_room(time)); };
    if (!wait_for(blocks_ ? Seconds() : 0.0, has_room)) return refusal;
    std::optional<GilReleased> released;
    if (array.size() >= kLargeArray) released.emplace();
    EventCutter::Cut cut = make_cut(stream.last());
    if (saves_each_call_ && !blocks_) {
      if (!released) released.emplace();
      refusal = stream.reserve_room(cut.batches);
    }
    released.reset();
    if (refusal) return refusal;
    take(std::move(cut));
    if (scratch_.capacity() > kLargeArray) scratch_ = Bytes();
    if (saves_each_call_) {
      save_call();
    } else if (blocks_) {
      wait_for(Seconds(), has_room);
    }
    return std::nullopt;
  }

  void save_call() const {
    if (wait_for(blocks_ ? Seconds() : 0.0, [&](Duration time) { return handle().flush(time); })) return;
    save_unless_stuck([&] { return handle().flush_unless_stuck(); });
  }

  void take(EventCutter::Cut cut) {
    handle().take(cut.batches, cut.held.size());
    held_ = std::move(cut.held);
  }

  std::optional<OwnedHandle<ProducerHandle>> producer_;
  EventCutter cutter_;
  const bool blocks_;
  const bool saves_each_call_;
  const uint64_t measurements_;
  Bytes held_;  ///< Invariant: these events follow the handle's last batch.
  Bytes scratch_;
  bool busy_ = false;
};

}  // namespace

void bind_producer(nb::module_& module) {
  nb::class_<Refusal>(module, "Refusal")
      .def_ro("first_round", &Refusal::first_round)
      .def_ro("bound", &Refusal::bound)
      .def_prop_ro("retry_after", [](const Refusal& refusal) { return to_seconds(refusal.retry_after); });
  nb::class_<ArrayProducer>(module, "Producer")
      .def(
          "__init__",
          [](ArrayProducer* self, Client& client, const StreamName& name, const Model& model,
             std::optional<std::string_view> rule, bool background, std::optional<Round> rounds_per_shot,
             bool blocks, bool saves_each_call, uint64_t measurements, bool low_latency,
             std::optional<uint32_t> substreams) {
            const StreamOptions stream{.rule = rule ? std::optional(parse_rule(*rule)) : std::nullopt,
                                       .background = background,
                                       .low_latency = low_latency,
                                       .substreams = substreams,
                                       .shot_length = rounds_per_shot.value_or(model.source_length())};
            new (self) ArrayProducer(client, name, model,
                                     {stream, rounds_per_shot, blocks, saves_each_call, measurements});
          },
          nb::arg(), nb::arg(), nb::arg(), nb::arg().none(), nb::arg(), nb::arg().none(), nb::arg("blocks"),
          nb::arg("saves_each_call"), nb::arg("measurements"), nb::arg("low_latency"),
          nb::arg("substreams").none(), WithoutGil())
      .def_prop_ro("position",
                   [](const ArrayProducer& self) {
                     self.handle().next();  // It throws if the stream has failed.
                     const Position next = self.next().first;
                     return std::tuple(next.shot, next.round_in_shot, next.round);
                   })
      .def_prop_ro("next_detector", [](const ArrayProducer& self) { return self.next().second; })
      .def_prop_ro("rounds_per_shot", [](const ArrayProducer& self) { return self.cutter().shot_length(); })
      .def_prop_ro("lookahead", [](const ArrayProducer& self) { return self.cutter().lookahead(); })
      .def_prop_ro("acknowledged", [](const ArrayProducer& self) { return self.handle().acknowledged(); })
      .def_prop_ro("taken", [](const ArrayProducer& self) { return self.handle().next().round; })
      .def("model", [](const ArrayProducer& self) { return self.cutter().model(); })
      .def("append", &ArrayProducer::append)
      .def("append_shots", &ArrayProducer::append_shots)
      .def("end_shot", &ArrayProducer::end_shot)
      .def("flush", &ArrayProducer::flush, nb::arg().none())
      .def("seal", &ArrayProducer::seal, nb::arg().none(), nb::arg("and_close"))
      .def(
          "save",
          [](const ArrayProducer& self, bool already_raising) {
            save_streams({self.handle().shared_from_this()}, already_raising);
          },
          nb::arg("already_raising"));
}

}  // namespace seamgrid
