#include "decode/ensemble/policy.h"

#include "model/portable_math.h"

namespace seamgrid::ensemble {
namespace {

const auto kGains = [] {
  std::array<uint8_t, 320> gains{};
  for (int i = 0; uint8_t & gain : gains) gain = std::lround(64 * logarithm(1 + exponential(-i++ / 64.0)));
  return gains;
}();

}  // namespace

std::vector<HalfPass> last_half_passes(const PartTraits& parts) {
  std::vector<HalfPass> last;
  for (const HalfPass& pass : half_passes(parts, Rule::kEnsemble)) {
    std::erase_if(last, [&](const HalfPass& earlier) { return earlier.part == pass.part; });
    last.insert(pass.part == Part::kFirst ? last.begin() : last.end(), pass);
  }
  return last;
}

std::vector<HalfPass> trial_half_passes(const PartTraits& parts, int trial) {
  std::vector<HalfPass> last = last_half_passes(parts);
  if (last.empty() || (last.size() == 1 && (last[0].guides & bit_of(last[0].part)) == 0)) return last;
  std::vector<HalfPass> passes(4);
  for (size_t i = 0; i < passes.size(); i++) passes[i] = last[(trial / 2 + i + 1) % last.size()];
  return passes;
}

int gain_of_both(Cost difference) { return kGains[std::min<Cost>(std::abs(difference), kGains.size() - 1)]; }

int worth_of_votes(int votes) { return static_cast<int>(std::lround(148 * logarithm(votes + 1))); }

}  // namespace seamgrid::ensemble
