#include <nanobind/stl/filesystem.h>
#include <nanobind/stl/optional.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/string_view.h>
#include <nanobind/stl/tuple.h>
#include <nanobind/stl/unique_ptr.h>
#include <nanobind/stl/vector.h>

#include <algorithm>

#include "base/error.h"
#include "client/client.h"
#include "offline/batch_cutter.h"
#include "offline/shot_tracker.h"
#include "python/bindings.h"
#include "rounds/samples/bits.h"
#include "rounds/samples/splitter.h"

namespace seamgrid {
namespace {

/// A producer that takes arrays, and holds their batches until the cluster accepts them.
class ArrayProducer {
 public:
  ArrayProducer(Client& client, const StreamName& name, const Model& model, std::string_view rule,
                bool background)
      : model_(model),
        producer_(client.open_producer(name, model, {.rule = parse_rule(rule), .background = background})),
        cutter_(producer_->next()) {}

  Producer& producer() { return *producer_; }
  Position next() const { return cutter_.next(); }

  /// Each row holds `count` rounds: the next ones of a shot, or whole shots. It takes all rows or none.
  void add(const ByteRows& detectors, BitRows::Packing packing, Round count, Round shot_length) {
    const Round first = next().round_in_shot;
    const bool fits_shot = shot_length == kEndless || first + count <= shot_length;
    if (!model_.allows_length(shot_length) || !fits_shot ||
        (detectors.shape(0) > 1 && count != shot_length)) {
      throw Error("{} rounds from round {} don't fit this model's shots of {} rounds", count, first,
                  shot_length);
    }
    const uint64_t bits =
        model_.first_detector(first + count, shot_length) - model_.first_detector(first, shot_length);
    const BitRows rows(detectors, packing, bits);
    BatchCutter extended = cutter_;
    Bytes scratch;
    for (size_t row = 0; row < rows.size(); row++) {
      extended.add(shot_length, splitter_.split(model_, shot_length, first, count, rows.row(row, scratch)));
    }
    extended.cut();
    cutter_ = std::move(extended);
  }

  /// Offers the batches that wait, until one is refused.
  std::optional<Refusal> offer() {
    for (std::deque<RoundBatch>& batches = cutter_.batches(); !batches.empty(); batches.pop_front()) {
      if (std::optional<Refusal> refusal = producer_->offer(batches.front())) return refusal;
    }
    return std::nullopt;
  }

  /// Takes `Producer::seal` or `close`. Batches that wait are dropped.
  template <std::optional<Position> (Producer::*kEnd)(Duration)>
  bool end(double seconds) {
    const std::optional<Position> end = (*producer_.*kEnd)(from_seconds(seconds));
    if (end) cutter_ = BatchCutter(*end);
    return end.has_value();
  }

 private:
  Model model_;
  std::unique_ptr<Producer> producer_;
  RoundSplitter splitter_;
  BatchCutter cutter_;
};

/// A `ShotPart` that owns its data.
struct Part {
  Extent extent;
  std::vector<DetectorPair> edges;
  std::vector<uint32_t> round_starts;  ///< In `edges`.
  ShotTotal total;
};

/// A consumer that reads corrections shot by shot.
class PartConsumer {
 public:
  PartConsumer(Client& client, const StreamName& name)
      : consumer_(client.open_consumer(name)), tracker_(consumer_->model()) {}

  Consumer& consumer() { return *consumer_; }

  /// Gives the total of the shot in which reading resumes.
  void resume(const nb::bytes& observables, bool failed) {
    ShotTotal total{std::vector<uint64_t>((observables.size() + 7) / 8), failed};
    std::copy_n(observables.c_str(), observables.size(), reinterpret_cast<char*>(total.observables.data()));
    tracker_ = ShotTracker(consumer_->model(), std::move(total));
  }

  std::vector<Part> read(double seconds) {
    std::vector<Part> parts;
    const std::optional<CorrectionBatch> batch = consumer_->read(from_seconds(seconds));
    if (!batch) return parts;
    tracker_.add(*batch, [&](const ShotPart& shot_part) {
      const Extent& extent = shot_part.extent;
      Part& part = parts.emplace_back(Part{.extent = extent, .total = shot_part.total});
      append_detector_pairs(consumer_->model(), extent.shot_length, extent.first.round_in_shot,
                            shot_part.edges, part.edges);
      for (const uint32_t start : shot_part.edges.starts)
        part.round_starts.push_back(start - shot_part.edges.starts[0]);
    });
    return parts;
  }

 private:
  std::unique_ptr<Consumer> consumer_;
  ShotTracker tracker_;
};

void bind_values(nb::module_& module) {
  module.attr("MAX_CURSOR_STATE") = kMaxCursorState;
  nb::class_<StreamName>(module, "StreamName").def(nb::init<std::string, std::string>());
  nb::class_<Position>(module, "Position")
      .def(nb::init<Round, uint64_t, Round>())
      .def_ro("round", &Position::round)
      .def_ro("shot", &Position::shot)
      .def_ro("round_in_shot", &Position::round_in_shot);
  nb::class_<Refusal>(module, "Refusal")
      .def_ro("first_round", &Refusal::first_round)
      .def_ro("bound", &Refusal::bound)
      .def_prop_ro("retry_after", [](const Refusal& refusal) { return to_seconds(refusal.retry_after); });
  nb::class_<Part>(module, "Part")
      .def_prop_ro("first", [](const Part& part) { return part.extent.first; })
      .def_prop_ro("end", [](const Part& part) { return part.extent.end(); })
      .def_prop_ro("sealed", [](const Part& part) { return part.extent.sealed; })
      .def_prop_ro("failed", [](const Part& part) { return part.total.failed; })
      .def_prop_ro("observables", [](const Part& part) { return to_python(bits_of(part.total.observables)); })
      .def_ro("round_starts", &Part::round_starts)
      .def("edges", [](const Part& part) { return to_array(part.edges); });
}

void bind_producer(nb::module_& module) {
  nb::class_<ArrayProducer>(module, "Producer")
      .def(nb::init<Client&, const StreamName&, const Model&, std::string_view, bool>(),
           nb::keep_alive<1, 2>(), WithoutGil())
      .def_prop_ro("next", &ArrayProducer::next)
      .def_prop_ro("acknowledged", [](ArrayProducer& self) { return self.producer().acknowledged(); })
      .def("add", &ArrayProducer::add, WithoutGil())
      .def("offer", &ArrayProducer::offer, WithoutGil())
      .def(
          "flush",
          [](ArrayProducer& self, double seconds) { return self.producer().flush(from_seconds(seconds)); },
          WithoutGil())
      .def("seal", &ArrayProducer::end<&Producer::seal>, WithoutGil())
      .def("close", &ArrayProducer::end<&Producer::close>, WithoutGil());
}

void bind_consumer(nb::module_& module) {
  nb::class_<PartConsumer>(module, "Consumer")
      .def(nb::init<Client&, const StreamName&>(), nb::keep_alive<1, 2>(), WithoutGil())
      .def("model", [](PartConsumer& self) { return self.consumer().model(); })
      .def("finished", [](PartConsumer& self) { return self.consumer().finished(); })
      .def("saved",
           [](PartConsumer& self) {
             const Cursor cursor = self.consumer().saved();
             return std::tuple(cursor.position, to_python(cursor.state));
           })
      .def("resume", &PartConsumer::resume)
      .def("read", &PartConsumer::read, WithoutGil())
      .def("confirm",
           [](PartConsumer& self, const Position& position, const nb::bytes& state) {
             const ByteView view = view_of(state);
             self.consumer().confirm({position, Bytes(view.begin(), view.end())});
           })
      .def(
          "flush",
          [](PartConsumer& self, double seconds) { return self.consumer().flush(from_seconds(seconds)); },
          WithoutGil());
}

}  // namespace

void bind_streams(nb::module_& module) {
  bind_values(module);
  nb::class_<Client>(module, "Client")
      .def(nb::init<const Path&>(), WithoutGil())
      .def("delete_stream", &Client::delete_stream, WithoutGil());
  bind_producer(module);
  bind_consumer(module);
}

}  // namespace seamgrid
