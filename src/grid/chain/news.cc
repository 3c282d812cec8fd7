#include "grid/chain/news.h"

namespace seamgrid::chain {

std::span<const Link> Relay::pass_on(Sets sets, size_t owners, std::span<const Link> heard,
                                     std::span<const Link> own, Side to) {
  const Sets copies{parents_.room(owners), defects_.room(owners), borders_.room(owners)};
  const auto copy = [&](uint32_t owner) {
    const uint32_t root = sets.find(owner);
    copies.parents[root] = root;
    copies.defects[root] = sets.defects[root];
    copies.borders[root] = sets.borders[root];
    return root;
  };
  links_.size = heard.size() + own.size();
  Link* next = links_.items.room(links_.size);
  for (const std::span<const Link> links : {own, heard}) {
    for (const Link& link : links) *next++ = {copy(link.a), copy(link.b), link.defects};
  }

  NewsWriter writer(copies, news_, 2 * links_.size);
  for (const Link& link : links_.all()) {
    writer.join(link.a, link.b);
    writer.gain(link.a, link.defects);
  }
  writer.finish();
  return news_.links[to].all();
}

}  // namespace seamgrid::chain
