#include "device/soft_decoder.h"

#include <nanobind/stl/string_view.h>

#include "base/error.h"
#include "offline/engine.h"
#include "python/device.h"
#include "rounds/samples/bits.h"
#include "rounds/samples/splitter.h"

namespace seamgrid {
namespace {

template <class Number>
using ChanceRows = nb::ndarray<const Number, nb::ndim<2>, nb::c_contig, nb::device::cpu>;

/// Shots, and their chances of wrong readout.
template <class Number>
class SoftRows {
 public:
  SoftRows(SoftDecoder& decoder, const ByteRows& events, BitRows::Packing packing,
           const ChanceRows<Number>& chances)
      : decoder_(decoder),
        events_(events, packing, whole_shot_detectors(decoder.model())),
        chances_(chances.data()) {
    if (chances.shape(0) == events_.size() && chances.shape(1) == decoder.measurements()) return;
    throw Error("the flip probabilities have shape ({}, {}), but there are {} shots of {} measurements",
                chances.shape(0), chances.shape(1), events_.size(), decoder.measurements());
  }

  void add(size_t row) {
    const ByteView events = events_.row(row, scratch_[row % scratch_.size()]);
    try {
      decoder_.add_shot(events, std::span(chances_ + row * decoder_.measurements(), decoder_.measurements()));
    } catch (const Error& error) {
      throw Error("row {}: {}", row, error.what());
    }
  }

 private:
  SoftDecoder& decoder_;
  const BitRows events_;
  const Number* chances_;
  std::vector<Bytes> scratch_{decoder_.batch_size()};
};

template <class Number>
auto predict(SoftDecoder& self, const ByteRows& events, BitRows::Packing packing,
             const ChanceRows<Number>& chances) {
  SoftRows<Number> rows(self, events, packing, chances);
  const size_t shots = events.shape(0);
  const size_t count = self.model().observable_count();
  const size_t words = self.model().observables(0).size();
  std::vector<uint64_t> observables(self.batch_size() * words);
  Bytes out;
  {
    const GilReleased released;
    for (size_t first = 0; first < shots; first += self.batch_size()) {
      const size_t size = std::min(self.batch_size(), shots - first);
      for (size_t at = 0; at < size; at++) rows.add(first + at);
      if (const size_t explained = self.predict(observables); explained < size)
        throw Error("row {}: {}", first + explained, kUnexplained);
      for (size_t at = 0; at < size; at++)
        append_bits(bits_of(observables).subspan(8 * words * at), count, out);
      check_interrupt();
    }
  }
  return to_array<uint8_t>(std::move(out), {shots, count});
}

PairArray edges(SoftDecoder& self, const ByteRows& events, const ChanceRows<float>& chances) {
  SoftRows<float> rows(self, events, BitRows::Packing::kOneBitAByte, chances);
  if (events.shape(0) != 1) throw Error("edges are found for one shot at a time");
  std::vector<DetectorPair> pairs;
  {
    const GilReleased released;
    rows.add(0);
    const std::optional<RoundLists> correction = self.correct();
    if (!correction) throw Error("{}", kUnexplained);
    append_detector_pairs(self.model(), self.model().source_length(), 0, *correction, pairs);
  }
  return to_array(std::move(pairs));
}

}  // namespace

void bind_soft_decoder(nb::module_& module) {
  nb::class_<SoftDecoder>(module, "SoftDecoder")
      .def(
          "__init__",
          [](SoftDecoder* self, std::string_view text, std::string_view dem, const Model& model,
             std::string_view rule) {
            new (self) SoftDecoder(circuit::parse_circuit(text, "the circuit"), dem, model, parse_rule(rule));
          },
          WithoutGil())
      .def("predict", &predict<float>)
      .def("predict", &predict<double>)
      .def("edges", &edges);
}

}  // namespace seamgrid
