#include "catalog/recovered_stripes.h"

#include <algorithm>
#include <deque>
#include <ranges>

#include "base/hash.h"
#include "base/pack.h"
#include "catalog/stripe_sets.h"

namespace seamgrid {
namespace {

const SubstreamPlace& place_of(const StripeSet& set) { return *set.front().place; }

/// Adds a stream that no node has yet. Its token goes by `seed`, so each examination gives the same.
StreamRecord& add_empty(RebuiltCatalog& rebuilt, StreamRecord stream, uint64_t seed) {
  stream.id = stream.placement = unused_id(rebuilt.catalog, rebuilt.catalog.revision);
  stream.token = checksum(pack(stream.id), seed) | 1;
  stream.moving_to.clear();
  rebuilt.ids[stream.token] = stream.id;
  return rebuilt.catalog.streams[stream.id] = stream;
}

/// Takes the first of `sets` out of them, with those before and after it in its history.
std::deque<StripeSet> take_chain(std::vector<StripeSet>& sets) {
  std::deque<StripeSet> chain;
  for (auto next = sets.begin(); next != sets.end();) {
    const bool is_later = chain.empty() || place_of(*next).previous == place_of(chain.back()).set_id;
    chain.insert(is_later ? chain.end() : chain.begin(), std::move(*next));
    sets.erase(next);
    next = std::ranges::find_if(sets, [&](const StripeSet& set) {
      return place_of(set).previous == place_of(chain.back()).set_id ||
             place_of(set).set_id == place_of(chain.front()).previous;
    });
  }
  return chain;
}

const StreamRecord& add_head(RebuiltCatalog& rebuilt, StreamRecord like) {
  const SubstreamPlace place = *std::exchange(like.place, std::nullopt);
  like.substreams = place.striping.substreams;
  StreamRecord& head = add_empty(rebuilt, like, place.set_id);
  const bool is_taken = std::ranges::any_of(
      rebuilt.catalog.streams | std::views::values,
      [&](const auto& each) { return each.user == head.user && each.name == place.head_name; });
  head.name = is_taken ? fmt::format("recovered-{}", head.id) : place.head_name;
  if (is_taken) rebuilt.renamed[head.id] = place.head_name;
  return head;
}

void join(RebuiltCatalog& rebuilt, const StripeSet& set, const StreamRecord& head) {
  std::map<uint32_t, StreamRecord*> by_index;
  for (const StreamRecord& record : set) {
    StreamRecord& kept = rebuilt.catalog.streams.at(record.id);
    rebuilt.renamed.erase(kept.id);
    if (by_index.emplace(kept.place->index, &kept).second) continue;
    // An earlier recovery made it, while the first one's nodes were away.
    kept.name = fmt::format("recovered-{}", kept.id);
    kept.place.reset();
  }
  SubstreamPlace place = place_of(set);
  std::tie(place.head_name, place.head_token) = std::tie(head.name, head.token);
  for (place.index = 0; place.index < size_of_set(place); ++place.index) {
    StreamRecord& substream = by_index.contains(place.index) ? *by_index.at(place.index)
                                                             : add_empty(rebuilt, set.front(), place.set_id);
    substream.place = place;
    substream.name = substream_name(place);
  }
}

}  // namespace

void mend_striped_streams(RebuiltCatalog& rebuilt, const Catalog& newest) {
  // A set's id is its owner's choice, so it counts only within her streams.
  std::map<std::pair<std::string, uint64_t>, StripeSet> by_id;
  std::map<std::pair<std::string, uint64_t>, const StreamRecord*> heads;
  for (const auto& [id, stream] : rebuilt.catalog.streams) {
    if (stream.place) by_id[{stream.user, stream.place->set_id}].push_back(stream);
    if (stream.substreams != 0) heads[{stream.user, stream.token}] = &stream;
  }
  std::map<std::pair<std::string, uint64_t>, std::vector<StripeSet>> by_head;
  for (const auto& [key, set] : by_id) by_head[{key.first, place_of(set).head_token}].push_back(set);
  for (auto& [key, sets] : by_head) {
    std::ranges::sort(sets, std::greater(), [&](const StripeSet& set) {
      return std::pair(newest.streams.contains(set.front().id), place_of(set).set);
    });
    for (const StreamRecord* head = heads[key]; !sets.empty(); head = nullptr) {
      const std::deque<StripeSet> chain = take_chain(sets);
      if (head == nullptr) head = &add_head(rebuilt, chain.front().front());
      for (const StripeSet& set : chain) join(rebuilt, set, *head);
    }
  }
}

}  // namespace seamgrid
