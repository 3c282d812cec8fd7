#include "rounds/samples/splitter.h"

#include "base/error.h"
#include "rounds/samples/bits.h"

namespace seamgrid {

RoundsView RoundSplitter::split(const Model& model, Round shot_length, Round first, Round count,
                                ByteView bits) {
  lists_.starts.resize(count + 1);
  uint64_t bit = 0;
  for (Round round = 0; round < count; round++) {
    const uint32_t detectors = model.kind(first + round, shot_length).detectors;
    const size_t listed = lists_.starts[round];
    SG_CHECK(bit + detectors <= 8 * bits.size());
    if (lists_.items.size() < listed + detectors + kListSlack)
      lists_.items.resize(listed + detectors + kListSlack);
    uint32_t* const items = lists_.items.data();
    lists_.starts[round + 1] = list_set_bits(bits, bit, detectors, items + listed) - items;
    bit += detectors;
  }
  return lists_;
}

uint64_t whole_shot_detectors(const Model& model) {
  constexpr uint64_t kMaxRounds = uint64_t{1} << 24;
  constexpr uint64_t kMaxDetectors = uint64_t{1} << 31;
  const Round rounds = model.source_length();
  const uint64_t detectors = model.first_detector(rounds, rounds);
  if (rounds > kMaxRounds || detectors > kMaxDetectors) {
    throw Error(
        "a shot has {} rounds and {} detectors, but one held whole may have at most {} and {}; stream it "
        "instead",
        rounds, detectors, kMaxRounds, kMaxDetectors);
  }
  return detectors;
}

}  // namespace seamgrid
