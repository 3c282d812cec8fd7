#include "rounds/samples/reader.h"

#include <fcntl.h>

#include "base/error.h"

/// The first two bytes choose the format and the shape.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace seamgrid;
  if (size < 2) return 0;
  static const TemporaryDirectory folder;
  const Path path = folder.path() / "shots";
  write_all(open_file(path, O_WRONLY | O_CREAT | O_TRUNC), {data + 2, size - 2}, path);
  const SampleShape shape{.detectors = data[1], .observables = data[0] / 6U};
  SampleReader reader(path, static_cast<SampleFormat>(data[0] % 6), shape);
  try {
    while (const auto shot = reader.next()) SG_CHECK(shot->size() == shape.bytes());
  } catch (const Error&) {
    // Most files are refused.
  }
  return 0;
}
