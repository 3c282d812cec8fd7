#include "decode/rule.h"

#include <strings.h>

#include <string>

#include "base/error.h"

namespace seamgrid {

std::string_view rule_name(Rule rule) { return rule == Rule::kPlain ? "plain" : "correlated"; }

Rule parse_rule(std::string_view name) {
  for (const Rule rule : {Rule::kPlain, Rule::kCorrelated}) {
    const std::string_view known = rule_name(rule);
    if (name.size() == known.size() && strncasecmp(name.data(), known.data(), known.size()) == 0) return rule;
  }
  throw Error("unknown rule \"{}\": use \"plain\" or \"correlated\"", name);
}

}  // namespace seamgrid
