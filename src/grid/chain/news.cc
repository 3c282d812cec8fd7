#include "grid/chain/news.h"

#include <algorithm>

namespace seamgrid::chain {

void NewsWriter::write(std::span<const Border> borders, const uint32_t* defects, std::span<const Link> own,
                       std::span<const Link> heard) {
  Set* const sets = sets_.room(borders.size());
  const auto for_each_link = [&](const auto& visit) {
    for (const std::span<const Link> links : {own, heard}) std::ranges::for_each(links, visit);
  };
  const auto find = [&](uint32_t owner) {
    for (owner = sets[owner].parent; sets[owner].parent != owner;)
      owner = sets[owner].parent = sets[sets[owner].parent].parent;
    return owner;
  };
  for_each_link([&](const Link& link) {
    for (const uint32_t owner : {link.a, link.b}) {
      const auto& [names, known] = borders[owner];
      const auto untold = [&](Side side) { return defects[owner] - (names[side] != kNoName ? known : 0); };
      sets[owner] = {owner, names, {untold(kEarlier), untold(kLater)}};
    }
  });

  std::array<Link*, 2> next{};
  for (const Side side : kSides) next[side] = news_[side].items.room(2 * (own.size() + heard.size()));
  for_each_link([&](const Link& link) {
    const uint32_t a = find(link.a);
    const uint32_t b = find(link.b);
    const uint32_t root = std::min(a, b);
    Set& kept = sets[root];
    Set& absorbed = sets[a ^ b ^ root];
    const bool are_apart = a != b;
    for (const Side side : kSides) {
      const bool are_named = std::min(kept.names[side], absorbed.names[side]) != kNoName;
      *next[side] = {kept.names[side], absorbed.names[side], 0};
      next[side] += are_apart & are_named;
      kept.names[side] = std::max(kept.names[side], absorbed.names[side]);
      kept.untold[side] += link.defects + (are_apart ? absorbed.untold[side] : 0);
    }
    absorbed.parent = root;
  });

  bool spans = false;
  for_each_link([&](const Link& link) {
    const uint32_t root = find(link.a);
    Set& set = sets[root];
    const Name lesser = std::min(set.names[kEarlier], set.names[kLater]);
    spans |= (root != 0) & (lesser != kNoName);
    for (const Side side : kSides) {
      *next[side] = {set.names[side], set.names[side], set.untold[side]};
      next[side] += std::min({root, set.names[side], set.untold[side]}) != 0 ? 1 : 0;
      set.untold[side] = 0;
    }
  });
  spans_ = spans;
  for (const Side side : kSides) news_[side].size = next[side] - news_[side].items.data();
}

}  // namespace seamgrid::chain
