#include "offline/engine.h"

#include <nanobind/stl/filesystem.h>
#include <nanobind/stl/optional.h>
#include <nanobind/stl/string_view.h>

#include <algorithm>

#include "base/error.h"
#include "python/bindings.h"
#include "rounds/samples/bits.h"
#include "rounds/samples/splitter.h"

namespace seamgrid {
namespace {

using PredictionRows = nb::ndarray<uint8_t, nb::ndim<2>, nb::c_contig, nb::device::cpu>;

/// An `Engine` for arrays. Python gives it to one thread at a time.
class ArrayEngine {
 public:
  ArrayEngine(const Model& model, std::string_view rule, const std::optional<Path>& cluster_file)
      : model_(model),
        engine_(make_engine(model, {.rule = parse_rule(rule),
                                    .cluster_file = cluster_file.value_or(Path()),
                                    .check_interrupt = check_interrupt})) {}

  /// Fills `predictions` with packed observables.
  void predict(const ByteRows& detectors, BitRows::Packing packing, const PredictionRows& predictions) {
    const size_t width = (model_.observable_count() + 7) / 8;
    SG_CHECK(predictions.shape(0) == detectors.shape(0) && predictions.shape(1) == width);
    decode(detectors, packing, {}, [&](size_t row, const Shot& shot) {
      std::copy_n(bits_of(shot.observables).begin(), width, predictions.data() + row * width);
    });
  }

  PairArray edges(const ByteRows& detectors) {
    std::vector<DetectorPair> pairs;
    decode(detectors, BitRows::Packing::kOneBitAByte, {.wants_edges = true}, [&](size_t, const Shot& shot) {
      append_detector_pairs(model_, model_.source_length(), 0, shot.corrections, pairs);
    });
    return to_array(std::move(pairs));
  }

 private:
  template <class OnShot>
  void decode(const ByteRows& detectors, BitRows::Packing packing, const Shot& blank, const OnShot& on_shot) {
    const BitRows rows(detectors, packing, whole_shot_detectors(model_));
    const GilReleased released;
    std::vector<Shot> shots(std::min(engine_->batch_size(), rows.size()), blank);
    std::vector<Bytes> scratch(shots.size());
    for (size_t first = 0; first < rows.size(); first += shots.size()) {
      shots.resize(std::min(shots.size(), rows.size() - first));
      for (size_t at = 0; at < shots.size(); at++) shots[at].detectors = rows.row(first + at, scratch[at]);
      engine_->decode(shots);
      for (size_t at = 0; at < shots.size(); at++) {
        if (!shots[at].is_explained) throw Error("row {}: {}", first + at, kUnexplained);
        on_shot(first + at, shots[at]);
      }
      check_interrupt();
    }
  }

  Model model_;
  std::unique_ptr<Engine> engine_;
};

}  // namespace

void bind_engine(nb::module_& module) {
  nb::class_<ArrayEngine>(module, "Engine")
      .def(nb::init<const Model&, std::string_view, const std::optional<Path>&>(), nb::arg(), nb::arg(),
           nb::arg().none(), WithoutGil())
      .def("predict", &ArrayEngine::predict, nb::arg(), nb::arg(), nb::arg().noconvert())
      .def("edges", &ArrayEngine::edges);
}

}  // namespace seamgrid
