#include "decode/rule.h"

#include <strings.h>

#include "base/error.h"

namespace seamgrid {
namespace {

/// The parts that a rule takes in turn, empty ones included.
std::vector<Part> turns_of(const PartTraits& parts, Rule rule) {
  std::vector<Part> turns{Part::kFirst, Part::kSecond};
  if (rule == Rule::kPlain) return turns;
  if ((parts.observed & bit_of(Part::kFirst)) != 0) turns.push_back(Part::kFirst);
  if ((parts.tangled & bit_of(Part::kSecond)) != 0) turns.push_back(Part::kSecond);
  for (int more = 0; rule != Rule::kCorrelated && more < 2; more++)
    turns.push_back(turns.back() == Part::kFirst ? Part::kSecond : Part::kFirst);
  return turns;
}

}  // namespace

std::string_view rule_name(Rule rule) {
  constexpr std::array<std::string_view, kRules.size()> kNames{"plain", "correlated", "accurate", "ensemble"};
  return kNames.at(static_cast<size_t>(rule));
}

Rule parse_rule(std::string_view name) {
  for (const Rule rule : kRules) {
    const std::string_view known = rule_name(rule);
    if (name.size() == known.size() && strncasecmp(name.data(), known.data(), known.size()) == 0) return rule;
  }
  throw Error(R"(unknown rule "{}": use "plain", "correlated", "accurate" or "ensemble")", name);
}

std::vector<HalfPass> half_passes(const PartTraits& parts, Rule rule) {
  std::vector<HalfPass> passes;
  PartSet decoded = parts.present & bit_of(Part::kHeralds);
  for (const Part part : turns_of(parts, rule)) {
    if ((parts.present & bit_of(part)) == 0) continue;
    const PartSet may_guide = rule == Rule::kPlain ? 0 : ~bit_of(part) | parts.tangled;
    const HalfPass pass{part, static_cast<PartSet>(decoded & may_guide)};
    // Unless it guides itself, a half-pass that directly follows its like would only repeat its result.
    const bool repeats = !passes.empty() && passes.back() == pass && (pass.guides & bit_of(part)) == 0;
    if (!repeats) passes.push_back(pass);
    decoded |= bit_of(part);
  }
  return passes;
}

}  // namespace seamgrid
