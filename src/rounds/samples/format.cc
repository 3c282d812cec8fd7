#include "rounds/samples/format.h"

#include <algorithm>
#include <array>
#include <cctype>

#include "base/error.h"

namespace seamgrid {

SampleFormat parse_sample_format(std::string_view name) {
  constexpr std::array<std::string_view, 6> kNames{"01", "b8", "r8", "ptb64", "hits", "dets"};
  const auto lower = [](unsigned char c) { return std::tolower(c); };
  for (size_t index = 0; index < kNames.size(); index++) {
    if (std::ranges::equal(name, kNames[index], {}, lower)) return static_cast<SampleFormat>(index);
  }
  throw Error("unknown sample format '{}'; expected 01, b8, r8, ptb64, hits or dets", name);
}

}  // namespace seamgrid
