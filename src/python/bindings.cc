#include "python/bindings.h"

#include <nanobind/stl/string_view.h>

#include <array>
#include <bit>

#include "base/error.h"
#include "base/log_queue.h"
#include "client/client.h"
#include "decode/rule.h"
#include "rounds/samples/bits.h"

namespace seamgrid {

BitRows::BitRows(const uint8_t* data, size_t rows, size_t width, Packing packing, uint64_t bits)
    : data_(data), rows_(rows), width_(width), packing_(packing) {
  if (packing == Packing::kOneBitAByte && width != bits) {
    throw Error(
        "a shot has {} bits, but the model has {} detectors; is it bit-packed, or are observables appended?",
        width, bits);
  }
  if (packing == Packing::kEightBitsAByte && width != (bits + 7) / 8) {
    throw Error("a bit-packed shot has {} bytes, but the model's {} detectors take {}", width, bits,
                (bits + 7) / 8);
  }
}

ByteView BitRows::row(size_t index, Bytes& scratch) const {
  const ByteView bytes(data_ + index * width_, width_);
  if (packing_ == Packing::kEightBitsAByte) return bytes;
  scratch.resize((bytes.size() + 7) / 8);
  if (!pack_bits(bytes, 0, scratch))
    throw Error("row {} has values other than 0 and 1; is it bit-packed?", index);
  return scratch;
}

void append_bits(ByteView bits, size_t count, Bytes& out) {
  size_t bit = 0;
  for (; bit + 8 <= count; bit += 8) {
    constexpr uint64_t kEachByte = 0x0101010101010101;
    const uint64_t own_bits = bits[bit / 8] * kEachByte & 0x8040201008040201;
    const auto bytes = std::bit_cast<std::array<uint8_t, 8>>((own_bits + 0x7F * kEachByte) >> 7 & kEachByte);
    out.insert(out.end(), bytes.begin(), bytes.end());
  }
  for (; bit < count; bit++) out.push_back(bit_at(bits, bit));
}

}  // namespace seamgrid

// NOLINTNEXTLINE(performance-unnecessary-value-param): the signature is nanobind's.
NB_MODULE(_core, module) {
  using namespace seamgrid;
  // Objects that a daemon thread or a traceback holds at exit are no leaks of ours.
  nb::set_leak_warnings(false);
  log_through_queue();
  std::ignore = std::atexit([] { flush_log(kLogPatience); });
  const nb::exception<Error> error(module, "Error", PyExc_ValueError);
  const nb::exception<ShotSealed> shot_sealed(module, "ShotSealed", error);
  nb::register_exception_translator([](const std::exception_ptr& thrown, void*) {
    try {
      std::rethrow_exception(thrown);
    } catch (const Interrupted&) {  // The signal handler's exception is already set.
    }
  });

  module.attr("__version__") = SEAMGRID_VERSION;
  module.attr("RULE_VERSION") = kRuleVersion;
  nb::list rules;
  for (const Rule rule : kRules) rules.append(rule_name(rule));
  module.attr("RULES") = rules;
  module.attr("DEFAULT_RULE") = rule_name(kDefaultRule);
  nb::enum_<BitRows::Packing>(module, "Packing")
      .value("ONE_BIT_A_BYTE", BitRows::Packing::kOneBitAByte)
      .value("EIGHT_BITS_A_BYTE", BitRows::Packing::kEightBitsAByte);
  bind_model(module);
  bind_grouped_errors(module);
  bind_ratios(module);
  bind_engine(module);
  bind_rates(module);
  bind_streams(module);
}
