#include "grid/chain/news.h"

namespace seamgrid::chain {

void Relay::start() {
  for (const Copy& copy : copies_.all()) copy_of_[copy.owner] = 0;
  if (copy_of_.empty()) copy_of_.resize(1);
  copies_.size = news_.size = 0;
  copies_.push({0, kBoundaryName, 0});
  parents_.room(1)[0] = 0;
}

void Relay::add(Sets sets, size_t owners, std::span<const Link> links, Side to) {
  if (links.empty()) return;
  if (copy_of_.size() < owners) copy_of_.resize(2 * owners);
  uint32_t* const copy_of = copy_of_.data();
  uint32_t size = copies_.size;
  Copy* const copies = copies_.items.room(size + 2 * links.size());
  uint32_t* const parents = parents_.room(size + 2 * links.size());
  const auto find = [&](uint32_t owner) __attribute__((always_inline)) {
    const uint32_t root = sets.find(owner);
    const Border& border = sets.borders[root];
    copies[size] = {root, border.names[to], sets.defects[root] - border.told[to]};
    parents[size] = size;
    const uint32_t is_new = int{copy_of[root] == 0} & int{root != 0};
    copy_of[root] |= size & -is_new;
    size += is_new;
    return find_root(parents, copy_of[root]);
  };
  Link* next = news_.extend(links.size());
  for (const Link& link : links) {
    const uint32_t a = find(link.a);
    const uint32_t b = find(link.b);
    Copy& kept = copies[parents[std::max(a, b)] = std::min(a, b)];
    Copy& absorbed = copies[std::max(a, b)];
    *next = {kept.name, absorbed.name, 0};
    next += int{std::min(kept.name, absorbed.name) != kNoName} & int{a != b};
    const uint32_t moved = std::exchange(absorbed.untold, 0);
    kept.untold += moved + link.defects;
    kept.name = std::max(kept.name, absorbed.name);
  }
  copies_.size = size;
  news_.size = next - news_.items.data();
}

std::span<const Link> Relay::finish() {
  Link* next = news_.extend(copies_.size);
  for (const Copy& copy : copies_.all().subspan(1)) {
    *next = {copy.name, copy.name, copy.untold};
    next += std::min(copy.name, copy.untold) != 0 ? 1 : 0;
  }
  return {news_.items.data(), next};
}

}  // namespace seamgrid::chain
