#include "rounds/samples/splitter.h"

#include "base/error.h"
#include "rounds/samples/bits.h"

namespace seamgrid {

RoundsView RoundSplitter::split(const Model& model, Round shot_length, Round first, Round count,
                                ByteView bits) {
  // Short rounds are listed together, since a listing costs some nanoseconds however few its bits.
  constexpr uint32_t kShortRound = 64;
  constexpr uint32_t kBitsTogether = 4096;
  lists_.starts.resize(count + 1);
  uint32_t* const starts = lists_.starts.data();
  uint64_t bit = 0;
  for (Round round = 0; round < count;) {
    // Until they are listed, each of these rounds' ends is in bits.
    Round end = round;
    uint32_t detectors = 0;
    for (uint32_t size = 0; end < count && size < kShortRound && detectors < kBitsTogether;) {
      size = model.kind(first + end, shot_length).detectors;
      starts[++end] = detectors += size;
    }
    uint32_t next = starts[round];
    SG_CHECK(bit + detectors <= 8 * bits.size());
    if (lists_.items.size() < size_t{next} + detectors + kListSlack)
      lists_.items.resize(size_t{next} + detectors + kListSlack);
    uint32_t* const items = lists_.items.data();
    const uint32_t listed = list_set_bits(bits, bit, detectors, items + next) - items;
    bit += detectors;
    if (end == round + 1) {
      starts[++round] = listed;
      continue;
    }
    items[listed] = UINT32_MAX;
    for (uint32_t round_start = 0; round < end; round++) {
      const uint32_t round_end = starts[round + 1];
      while (items[next] < round_end) items[next++] -= round_start;
      starts[round + 1] = next;
      round_start = round_end;
    }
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
