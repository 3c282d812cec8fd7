#include "protocol/frames.h"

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

}  // namespace
}  // namespace seamgrid::wire

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  seamgrid::wire::check<seamgrid::wire::ToNode>({data, size});
  seamgrid::wire::check<seamgrid::wire::FromNode>({data, size});
  return 0;
}
