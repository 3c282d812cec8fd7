#include "offline/engine.h"

#include <nanobind/stl/filesystem.h>
#include <nanobind/stl/optional.h>
#include <nanobind/stl/string_view.h>
#include <nanobind/stl/tuple.h>
#include <nanobind/stl/vector.h>

#include <algorithm>

#include "base/error.h"
#include "offline/edge_sums.h"
#include "python/bindings.h"
#include "rounds/samples/bits.h"
#include "rounds/samples/splitter.h"

namespace seamgrid {
namespace {

using Events = nb::ndarray<const uint8_t, nb::ndim<1>, nb::c_contig, nb::device::cpu>;
using Packing = BitRows::Packing;

/// An `Engine` for arrays. Python gives it to one thread at a time.
class ArrayEngine {
 public:
  ArrayEngine(const Model& model, std::string_view rule, const std::optional<Path>& cluster_file,
              bool finds_gaps)
      : model_(model),
        detectors_(whole_shot_detectors(model)),
        engine_(make_engine(model, {.rule = parse_rule(rule),
                                    .finds_gaps = finds_gaps,
                                    .cluster_file = cluster_file.value_or(Path()),
                                    .check_interrupt = check_interrupt})) {}

  /// The predictions, all their gaps in a row if the engine finds any, and their weights if there are `sums`.
  /// Any faults of those take the place of the observables.
  auto predict(const ByteRows& detectors, Packing given, Packing wanted, const EdgeSums* sums) {
    const size_t count = predicted_bits(sums);
    const size_t width = wanted == Packing::kOneBitAByte ? count : (count + 7) / 8;
    auto [bits, gaps, weights] = predictions(BitRows(detectors, given, detectors_), wanted, sums);
    return std::tuple(to_array<uint8_t>(std::move(bits), {detectors.shape(0), width}),
                      to_array<double>(std::move(gaps)), to_array<double>(std::move(weights)));
  }

  auto predict_one(const Events& events) {
    const BitRows row(events.data(), 1, events.size(), Packing::kOneBitAByte, detectors_);
    return to_array<uint8_t>(predictions(row, Packing::kOneBitAByte, nullptr).bits);
  }

  nb::list edges(const ByteRows& detectors, Packing given) {
    std::vector<std::vector<DetectorPair>> of_shots;
    decode(BitRows(detectors, given, detectors_), true, [&](const Shot& shot) {
      append_detector_pairs(model_, model_.source_length(), 0, shot.corrections, of_shots.emplace_back());
    });
    nb::list arrays;
    for (auto& pairs : of_shots) arrays.append(to_array(std::move(pairs)));
    return arrays;
  }

 private:
  struct Predictions {
    Bytes bits;
    std::vector<double> gaps;
    std::vector<double> weights;
  };

  static bool has_faults(const EdgeSums* sums) { return sums != nullptr && sums->fault_count() != 0; }
  size_t predicted_bits(const EdgeSums* sums) const {
    return has_faults(sums) ? sums->fault_count() : model_.observable_count();
  }

  Predictions predictions(const BitRows& rows, Packing packing, const EdgeSums* sums) {
    const size_t count = predicted_bits(sums);
    Predictions out;
    std::vector<DetectorPair> pairs;
    Bytes faults;
    decode(rows, sums != nullptr, [&](const Shot& shot) {
      std::ranges::transform(shot.gaps, std::back_inserter(out.gaps), to_number);
      if (sums != nullptr) {
        pairs.clear();
        append_detector_pairs(model_, model_.source_length(), 0, shot.corrections, pairs);
        out.weights.push_back(sums->sum(pairs, faults));
      }
      const ByteView bits = has_faults(sums) ? faults : bits_of(shot.observables).first((count + 7) / 8);
      packing == Packing::kOneBitAByte ? append_bits(bits, count, out.bits)
                                       : void(out.bits.insert(out.bits.end(), bits.begin(), bits.end()));
    });
    return out;
  }

  template <class OnShot>
  void decode(const BitRows& rows, bool wants_edges, const OnShot& on_shot) {
    const GilReleased released;
    const size_t most = std::min(engine_->batch_size(), rows.size());
    shots_.resize(std::max(shots_.size(), most));
    scratch_.resize(shots_.size());
    for (size_t first = 0; first < rows.size(); first += most) {
      const std::span<Shot> shots = std::span(shots_).first(std::min(most, rows.size() - first));
      for (size_t at = 0; at < shots.size(); at++) {
        shots[at].detectors = rows.row(first + at, scratch_[at]);
        shots[at].wants_edges = wants_edges;
      }
      engine_->decode(shots);
      for (size_t at = 0; at < shots.size(); at++) {
        if (!shots[at].is_explained) throw Error("row {}: {}", first + at, kUnexplained);
        on_shot(shots[at]);
      }
      check_interrupt();
    }
  }

  const Model model_;
  const uint64_t detectors_;
  const std::unique_ptr<Engine> engine_;
  std::vector<Shot> shots_;  ///< These two are kept for their memory.
  std::vector<Bytes> scratch_;
};

}  // namespace

void bind_engine(nb::module_& module) {
  nb::class_<EdgeSums>(module, "EdgeSums")
      .def(nb::init<const std::vector<EdgeSums::Row>&, uint32_t, const std::vector<uint32_t>&>());
  nb::class_<ArrayEngine>(module, "Engine")
      .def(nb::init<const Model&, std::string_view, const std::optional<Path>&, bool>(), nb::arg(), nb::arg(),
           nb::arg().none(), nb::arg(), WithoutGil())
      .def("predict", &ArrayEngine::predict, nb::arg(), nb::arg(), nb::arg(), nb::arg().none())
      .def("predict_one", &ArrayEngine::predict_one)
      .def("edges", &ArrayEngine::edges);
}

}  // namespace seamgrid
