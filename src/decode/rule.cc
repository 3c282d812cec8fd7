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
  for (int more = 0; (rule == Rule::kAccurate || rule == Rule::kEnsemble) && more < 2; more++)
    turns.push_back(turns.back() == Part::kFirst ? Part::kSecond : Part::kFirst);
  return turns;
}

}  // namespace

std::string_view rule_name(Rule rule) {
  constexpr std::array<std::string_view, kRules.size()> kNames{"plain", "correlated", "accurate", "ensemble",
                                                               "matching"};
  return kNames.at(static_cast<size_t>(rule));
}

Rule parse_rule(std::string_view name) {
  for (const Rule rule : kRules) {
    const std::string_view known = rule_name(rule);
    if (name.size() == known.size() && strncasecmp(name.data(), known.data(), known.size()) == 0) return rule;
  }
  throw Error(R"(unknown rule "{}": use "plain", "correlated", "accurate", "ensemble" or "matching")", name);
}

void check_has_rule(const Model& model, Rule rule) {
  if (has_rule(model, rule)) return;
  throw Error("this model doesn't have the rule {}, since {}", rule_name(rule),
              model.has_ratios()     ? "its weights lie too far apart: give the edges' error probabilities"
              : model.version() == 1 ? "it has version 1: compile it again"
                                     : "it is for soft readout or for a program");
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
