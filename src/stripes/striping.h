#pragma once

// A striped stream is cut into stripes of time, which go in turn to several ordinary streams, its substreams.
// docs/internals/stripes.md has a picture. A stripe of an endless shot is one sealed shot of its substream:
//
//   shift      lead_in       begin      own_begin          next begin     end
//     |   pad    |   repeat    |           |                   |   stub    |
//                |        lead-in          |           own rounds          |
//                              |       corrections kept        |
//
// Finite shots are dealt whole, so their stripes have only own rounds.

#include <span>
#include <string>

#include "rounds/batch.h"

namespace seamgrid {

constexpr uint32_t kMostSubstreams = 64;

/// Why shots of this length can't be striped, or "" if they can.
std::string why_not_striped(const Model& model, Round shot_length);

/// Where each round of one set of substreams lies. Rounds have the whole stream's numbers, unless they are
/// called local: those are a substream's own.
struct Striping {
  uint32_t substreams = 0;
  Position start;  ///< Of the set, and so of a shot.
  /// kEndless for one shot whose length is declared later.
  Round shot_length = kEndless;
  Round width = 0;           ///< From one stripe's `begin` to the next one's.
  Round stub_rounds = 0;     ///< From `begin` to `own_begin`: a window's buffer.
  Round repeat_rounds = 0;   ///< From `lead_in` to `begin`.
  Round shift_rounds = 0;    ///< From `shift` to `begin`: a multiple of the core and of the model's period.
  DetectorIndex filler = 0;  ///< A detector that the model lacks.
  SG_FIELDS(substreams, start, shot_length, width, stub_rounds, repeat_rounds, shift_rounds, filler)
  bool operator==(const Striping&) const = default;

  /// Throws `Error` if such shots can't be striped. Only tests give a `least_width`.
  static Striping of(const Model& model, Round shot_length, uint32_t substreams, const Position& start = {},
                     Round least_width = 0);
  /// Throws `Error` unless the methods below are safe to call. It is for one that may come from anyone.
  void check() const;

  bool cuts_shots() const { return shot_length == kEndless; }
  uint32_t substream_of(uint64_t stripe) const { return stripe % substreams; }
  Position position(Round round) const { return Extent{start, 0, shot_length}.at(round - start.round); }

  /// The first round that the stripe corrects.
  Round begin(uint64_t stripe) const { return start.round + stripe * width; }
  /// The first round that it acknowledges.
  Round own_begin(uint64_t stripe) const { return begin(stripe) + (stripe != 0 ? stub_rounds : 0); }
  /// The first round that it is sent. From there on it has the whole window of the segment before `begin`.
  Round lead_in(uint64_t stripe) const { return begin(stripe) - (stripe != 0 ? repeat_rounds : 0); }
  /// The round for which the first of its pad stands.
  Round shift(uint64_t stripe) const { return begin(stripe) - (stripe != 0 ? shift_rounds : 0); }
  Round end(uint64_t stripe) const { return own_begin(stripe + 1); }

  /// The stripe that has this among its own rounds.
  uint64_t owner(Round round) const;
  /// The substream's first stripe that ends after this round.
  uint64_t stripe_after(uint32_t substream, Round round) const;
  /// The stripe that holds a local round.
  uint64_t stripe_at(uint32_t substream, Round local) const;
  /// The round for which a local one stands.
  Round whole_round(uint32_t substream, Round local) const;
  /// The local position of a round from the stripe's `shift` up to, but without, its `end`.
  Position local(uint64_t stripe, Round round) const;
  /// The local form of some rounds of the stripe. It is sealed if they end that in mid-shot.
  Extent local(uint64_t stripe, const Extent& extent) const;
  /// What goes before the lead-in, unless the stripe is the first or its shots are finite. It gives the
  /// stripe the whole stream's junctions and kinds of round. Its last round has the filler, so its windows
  /// fail at once, and cost nothing.
  RoundBatch pad(uint64_t stripe, Round declared_length) const;

  /// The first of a substream's own rounds that it lacks, if it holds so many local ones.
  Round first_missing(uint32_t substream, Round local_rounds) const;
  /// How many of those it has.
  Round own_rounds(uint32_t substream, Round local_rounds) const;
  /// The first round that is missing from the stripe that owns it, given each substream's local rounds.
  Round joint_end(std::span<const Round> local_rounds) const;
  /// How far a substream's cursor may go once the whole stream's is saved at `cursor`, which starts a
  /// segment. A stub is kept until the cursor has passed it, since the stream may yet end there.
  Position trim_point(uint32_t substream, Round cursor) const;

 private:
  /// The local round of the stripe's `shift`.
  Round local_start(uint64_t stripe) const;
  Round local_length() const { return shift_rounds + width + stub_rounds; }
};

}  // namespace seamgrid
