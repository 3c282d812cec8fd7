#pragma once

#include <array>
#include <compare>
#include <string_view>

#include "base/fields.h"
#include "model/model.h"

namespace seamgrid {

/// The decode rules of docs/rule.md.
enum class Rule : uint8_t { kPlain, kCorrelated };

inline constexpr std::array kRules{Rule::kPlain, Rule::kCorrelated};
constexpr Rule kDefaultRule = Rule::kPlain;

/// Recorded with each stream. Any change to a rule's edges raises it.
constexpr uint32_t kRuleVersion = 1;

std::string_view rule_name(Rule rule);
/// Ignores letter case. Throws `Error` for an unknown name.
Rule parse_rule(std::string_view name);

/// What becomes of the edges that leave a slab in time.
enum class Sides : uint8_t {
  kOpen,    ///< Their outer ends count as the boundary.
  kClosed,  ///< They are absent.
};

/// The part of a shot's graph that one run of the rule works on: rounds `begin` up to `end`.
struct Slab {
  Round shot_length = kEndless;
  Round begin = 0;
  Round end = 0;
  Sides sides = Sides::kOpen;
  SG_FIELDS(shot_length, begin, end, sides)
  bool operator==(const Slab&) const = default;

  size_t rounds() const { return end - begin; }
};

/// An edge whose earlier end is in a slab. Edges that enter from before the slab are never reported.
struct SlabEdge {
  uint32_t round;  ///< From the slab's `begin`.
  EdgeIndex edge;
  auto operator<=>(const SlabEdge&) const = default;
};

}  // namespace seamgrid
