#include "rounds/codec.h"

#include "base/error.h"

/// Whatever decodes must survive being encoded again.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace seamgrid;
  if (size < 2) return 0;
  RoundLists lists;
  try {
    const CodeSlice slice = slice_code({data + 2, size - 2}, data[0], data[1]);
    decode_rounds(slice.blocks, slice.skip, data[1], lists);
  } catch (const Error&) {
    return 0;
  }
  Bytes code;
  RoundLists again;
  encode_rounds(lists, code);
  decode_rounds(code, 0, lists.rounds(), again);
  SG_CHECK(again == lists);
  return 0;
}
