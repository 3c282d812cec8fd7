#include "device/program/progress.h"

#include "base/pack.h"
#include "device/stream.h"

namespace seamgrid::device {
namespace {

/// The order of fields is the format: only append.
struct Packed {
  std::vector<Use> whole_uses;  ///< Only c689fd7a wrote these, and nothing from `latest` on.
  uint64_t forgotten_uses = 0;
  uint32_t slot = 0;
  uint64_t detectors = 0;
  Words observables;
  Words prediction;
  LatestOutcomes latest;
  Bytes blocks;    ///< By use.
  Bytes own_bits;  ///< By use and own observable: a bit of each of kOwnBits.
  Round first_round = 0;
  BlockBits last_flips{};
  SG_FIELDS(whole_uses, forgotten_uses, slot, detectors, observables, prediction, latest, blocks, own_bits,
            first_round, last_flips)
};

constexpr std::array kOwnBits{&Use::parities, &Use::flips, &Use::given};

/// Of `blocks` and `own_bits`.
constexpr size_t kMaxUseBytes = 1750;
static_assert(kMaxUseBytes + 5 * (kMaxProgramObservables / 64 * 9) + 100 + DeviceStream::kMaxState <=
              kMaxCursorState);

void require(bool condition) {
  if (!condition) throw Error("its cursor is malformed");
}

void set(Words& words, uint32_t bit, bool value) {
  words[bit / 64] &= ~(uint64_t{1} << bit % 64);
  flip(words, bit, value);
}

}  // namespace

void Progress::note_latest(const Frames& frames) {
  for (const Use& use : uses) {
    const std::span<const uint32_t> own = frames.own_observables(use.block);
    for (size_t bit = 0; bit < own.size(); bit++) {
      set(latest.included, own[bit], true);
      set(latest.final, own[bit], has_bit(use.given, bit));
      set(latest.values, own[bit], has_bit(use.parities, bit) != has_bit(use.flips, bit));
    }
  }
}

void Progress::lose_latest(uint32_t observable, bool is_sure) {
  set(latest.included, observable, is_sure);
  set(latest.final, observable, !is_sure);
}

Bytes pack_progress(const Progress& progress, const CompiledProgram& program) {
  Packed packed{{},
                progress.forgotten_uses,
                progress.slot,
                progress.detectors,
                progress.observables,
                progress.prediction,
                progress.latest};
  size_t next = 0;
  for (const Use& use : progress.uses) {
    packed.blocks.push_back(use.block);
    for (size_t bit = 0; bit < program.frames.own_observables(use.block).size(); bit++) {
      for (const auto bits : kOwnBits) {
        if (next % 8 == 0) packed.own_bits.push_back(0);
        packed.own_bits.back() |= (has_bit(use.*bits, bit) ? 1 : 0) << next++ % 8;
      }
    }
  }
  if (!progress.uses.empty()) {
    packed.first_round = progress.uses.front().first_round;
    packed.last_flips = progress.uses.back().flips;
  }
  return pack(packed);
}

Progress unpack_progress(ByteView bytes, const CompiledProgram& program) {
  const std::vector<uint32_t>& rounds = program.cover.order.rounds;
  const Packed packed = unpack<Packed>(bytes);
  Progress progress{packed.whole_uses,  packed.forgotten_uses, packed.slot,  packed.detectors,
                    packed.observables, packed.prediction,     packed.latest};
  for (const Use& use : progress.uses) require(use.block < rounds.size());
  size_t next = 0;
  Round round = packed.first_round;
  for (const BlockId block : packed.blocks) {
    require(block < rounds.size());
    Use& use = progress.uses.emplace_back(Use{block, std::exchange(round, round + rounds[block])});
    for (size_t bit = 0; bit < program.frames.own_observables(block).size(); bit++) {
      for (const auto bits : kOwnBits) {
        require(next / 8 < packed.own_bits.size());
        if ((packed.own_bits[next / 8] >> next % 8 & 1) != 0) flip_bit(use.*bits, bit);
        next++;
      }
    }
  }
  if (!packed.blocks.empty()) progress.uses.back().flips = packed.last_flips;
  LatestOutcomes& latest = progress.latest;
  for (Words* each :
       {&progress.observables, &progress.prediction, &latest.included, &latest.final, &latest.values})
    each->resize((program.observables + 63) / 64);
  progress.note_latest(program.frames);
  return progress;
}

void check_progress_fits_cursor(const CompiledProgram& program) {
  const BlockGraph& order = program.cover.order;
  const auto bits_of = [&](BlockId block) {
    return 8 + kOwnBits.size() * program.frames.own_observables(block).size();
  };
  // The most bits of the uses after a block, if all but the last of them have at most so many rounds.
  std::map<std::pair<BlockId, uint32_t>, size_t> known;
  const std::function<size_t(BlockId, uint32_t)> most_after = [&](BlockId block, uint32_t rounds) {
    const auto [most, is_new] = known.try_emplace({block, rounds});
    for (const BlockId next : is_new ? order.next[block] : BlockPath()) {
      const size_t later = order.rounds[next] > rounds ? 0 : most_after(next, rounds - order.rounds[next]);
      most->second = std::max(most->second, bits_of(next) + later);
    }
    return most->second;
  };
  for (size_t block = 0; block < order.next.size(); block++) {
    const size_t bytes = (bits_of(block) + most_after(block, program.cover.reach.before) + 7) / 8;
    if (bytes <= kMaxUseBytes) continue;
    throw Error(
        "the program's blocks include so many observables within {} rounds that its cursor needs {} bytes "
        "for "
        "them, and a cluster has {}. Join blocks that have no detectors, or run it in process",
        program.cover.reach.before + 2, bytes, kMaxUseBytes);
  }
}

}  // namespace seamgrid::device
