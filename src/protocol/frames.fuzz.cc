#include "protocol/envelope.h"

namespace seamgrid::wire {
namespace {

/// Whatever can be read can be written, and then reads the same.
template <class Variant>
void check(ByteView frame) {
  Bytes written;
  try {
    written = pack(decode<Variant>(frame));
  } catch (const Error&) {
    return;
  }
  SG_CHECK(pack(decode<Variant>(written)) == written);
}

void check_envelope(ByteView frame) {
  try {
    read_frame_to_node(frame, [](const ToNode& message, size_t) { check<ToNode>(pack(message)); });
  } catch (const Error&) {  // It may be one of answers.
  }
  try {
    read_frame_from_node(frame, [](const FromNode& message) { check<FromNode>(pack(message)); });
  } catch (const Error&) {  // As most inputs are.
  }
}

}  // namespace
}  // namespace seamgrid::wire

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  seamgrid::wire::check<seamgrid::wire::ToNode>({data, size});
  seamgrid::wire::check<seamgrid::wire::FromNode>({data, size});
  if (seamgrid::wire::is_envelope({data, size})) seamgrid::wire::check_envelope({data, size});
  return 0;
}
