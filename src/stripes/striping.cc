#include "stripes/striping.h"

#include <algorithm>
#include <numeric>

#include "base/error.h"
#include "model/limits.h"
#include "rounds/codec.h"

namespace seamgrid {
namespace {

/// Wider stripes repeat less, and narrower ones queue less. journal/decisions/striped-streams.md.
constexpr Round kSegmentsOfStripe = 8;
constexpr Round kLeastRoundsOfWholeShots = 2048;

Round round_up(Round rounds, Round step) { return (rounds + step - 1) / step * step; }

Round alignment(const Model& model) {
  return std::lcm<Round>(model.windowing().core, model.folding().period);
}

/// A segment's window starts a buffer before its core, which starts after its junction.
Round repeat_of(const Model& model) { return Round{model.windowing().core} + model.windowing().buffer - 1; }

/// The pad holds the shot's head, and leaves room for a tail.
Round shift_of(const Model& model) {
  return round_up(repeat_of(model) + model.folding().head + model.folding().tail + 1, alignment(model));
}

}  // namespace

std::string why_not_striped(const Model& model, Round shot_length) {
  if (model.version() == 1) return "its model is of the first release";
  if (model.steering() != Steering::kNone) return "it has soft input, or is a program";
  if (!model.allows_length(shot_length)) {
    return shot_length == kEndless ? "its model's shots can't be endless"
                                   : fmt::format("its model has no shots of {} rounds", shot_length);
  }
  if (shot_length == kEndless && shift_of(model) > kMaxBatchRounds)
    return fmt::format("its windows and its period line up only every {} rounds", alignment(model));
  return {};
}

Striping Striping::of(const Model& model, Round shot_length, uint32_t substreams, const Position& start,
                      Round least_width) {
  if (const std::string cause = why_not_striped(model, shot_length); !cause.empty())
    throw Error("the stream can't be striped, since {}", cause);
  Striping striping{.substreams = substreams, .start = start, .shot_length = shot_length};
  if (striping.cuts_shots()) {
    striping.stub_rounds = model.windowing().buffer;
    striping.repeat_rounds = repeat_of(model);
    striping.shift_rounds = shift_of(model);
    const Round wanted = least_width != 0 ? least_width : kSegmentsOfStripe * model.windowing().core;
    striping.width =
        round_up(std::max(wanted, striping.shift_rounds + striping.stub_rounds), alignment(model));
    for (const RoundKind& kind : model.kinds()) striping.filler = std::max(striping.filler, kind.detectors);
  } else {
    striping.width = round_up(least_width != 0 ? least_width : kLeastRoundsOfWholeShots, shot_length);
  }
  striping.check();
  return striping;
}

void Striping::check() const {
  if (substreams < 2 || substreams > kMostSubstreams)
    throw Error("a striped stream has 2 to {} substreams, not {}", kMostSubstreams, substreams);
  // So a stripe's pad and lead-in lie within the own rounds of the one before.
  const bool fits = cuts_shots() ? repeat_rounds < shift_rounds && shift_rounds <= kMaxBatchRounds &&
                                       stub_rounds <= shift_rounds && shift_rounds + stub_rounds <= width
                                 : (stub_rounds | repeat_rounds | shift_rounds | width % shot_length) == 0;
  if (!fits || width == 0 || width > kMaxShotLength || start.round_in_shot != 0)
    throw Error("a stream's stripes are malformed");
}

uint64_t Striping::owner(Round round) const {
  return (std::max(round - start.round, stub_rounds) - stub_rounds) / width;
}

uint64_t Striping::stripe_after(uint32_t substream, Round round) const {
  const uint64_t first = owner(round);
  return first + (substream + substreams - substream_of(first)) % substreams;
}

// The first stripe has no pad and no lead-in, so substream 0 is that much shorter.

uint64_t Striping::stripe_at(uint32_t substream, Round local) const {
  return (local + (substream == 0 ? shift_rounds : 0)) / local_length() * substreams + substream;
}

Round Striping::local_start(uint64_t stripe) const {
  return stripe / substreams * local_length() - (stripe != 0 && substream_of(stripe) == 0 ? shift_rounds : 0);
}

Round Striping::whole_round(uint32_t substream, Round local) const {
  const uint64_t stripe = stripe_at(substream, local);
  return shift(stripe) + local - local_start(stripe);
}

Position Striping::local(uint64_t stripe, Round round) const {
  SG_CHECK(round >= shift(stripe) && round < end(stripe));
  const Round offset = round - shift(stripe);
  const Round local = local_start(stripe) + offset;
  return cuts_shots() ? Position{local, stripe / substreams, offset}
                      : Position{local, local / shot_length, local % shot_length};
}

Extent Striping::local(uint64_t stripe, const Extent& extent) const {
  const Round until = extent.first.round + extent.rounds;
  SG_CHECK(until <= end(stripe));
  Extent result = extent;
  result.first = local(stripe, extent.first.round);
  if (cuts_shots() && extent.shot_length != kEndless) result.shot_length -= shift(stripe) - start.round;
  result.sealed = (extent.sealed || until == end(stripe)) && result.at(result.rounds).round_in_shot != 0;
  // The nodes must never seal a stripe by themselves, since the next one would then seem to follow it.
  result.resumable = true;
  return result;
}

RoundBatch Striping::pad(uint64_t stripe, Round declared_length) const {
  SG_CHECK(cuts_shots() && stripe != 0);
  const auto rounds = static_cast<uint32_t>(shift_rounds - repeat_rounds);
  RoundLists defects;
  defects.starts.resize(rounds);
  defects.add_round({&filler, 1});
  Bytes code;
  encode_rounds(defects, code);
  return {local(stripe, {position(shift(stripe)), rounds, declared_length}), Blob(std::move(code))};
}

Round Striping::first_missing(uint32_t substream, Round local_rounds) const {
  return std::max(own_begin(stripe_at(substream, local_rounds)), whole_round(substream, local_rounds));
}

Round Striping::own_rounds(uint32_t substream, Round local_rounds) const {
  const uint64_t stripe = stripe_at(substream, local_rounds);
  return stripe / substreams * width + (substream == 0 && stripe != 0 ? stub_rounds : 0) +
         first_missing(substream, local_rounds) - own_begin(stripe);
}

Round Striping::joint_end(std::span<const Round> local_rounds) const {
  Round joint = UINT64_MAX;
  for (uint32_t i = 0; i < substreams; ++i) joint = std::min(joint, first_missing(i, local_rounds[i]));
  return joint;
}

Position Striping::trim_point(uint32_t substream, Round cursor) const {
  const uint64_t stripe = stripe_after(substream, cursor);
  return local(stripe, std::max(cursor, shift(stripe)));
}

}  // namespace seamgrid
