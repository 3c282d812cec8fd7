#include "grid/chain/transcript.h"

#include "base/disjoint_sets.h"
#include "base/hash.h"

namespace seamgrid::chain {

void Saying::start(Topic topic) {
  topic_ = topic;
  woken_.clear();
  links_.clear();
  edges_.clear();
}

void Saying::add(ByteView letter) {
  if (topic_ == Topic::kEdges) return edges_.assign(letter.begin(), letter.end());
  if (letter.empty()) return;
  MessageReader reader(letter);
  const std::span<const Woken> woken = reader.view<Woken>(reader.get<uint32_t>());
  const std::span<const Link> links = reader.view_rest<Link>();
  woken_.insert(woken_.end(), woken.begin(), woken.end());
  links_.insert(links_.end(), links.begin(), links.end());
}

Bytes Saying::letter() const {
  Bytes letter = edges_;
  put_news(letter, woken_, links_);
  return letter;
}

uint64_t Saying::digest() const {
  std::vector<uint32_t> words;
  if (!woken_.empty()) describe_wakings(words);
  const size_t of_wakings = words.size();
  if (!links_.empty()) describe_links(words);
  if (!edges_.empty()) describe_edges(words);
  const ByteView bytes(reinterpret_cast<const uint8_t*>(words.data()), words.size() * sizeof(uint32_t));
  return words.empty() ? 0 : checksum(bytes, of_wakings);
}

/// A claimant without a name is known by the first vertex that it woke.
void Saying::describe_wakings(std::vector<uint32_t>& words) const {
  std::vector<Woken> woken = woken_;
  std::ranges::sort(woken, {}, [](const Woken& one) { return uint64_t{one.claimant} << 32 | one.name; });
  Woken first{};
  for (Woken& one : woken) {
    if (one.claimant != first.claimant) first = one;
    one.claimant = first.name;
  }
  std::ranges::sort(woken, {}, &Woken::name);
  for (const auto [name, claimant, claimant_name] : woken)
    words.insert(words.end(), {name, claimant, claimant_name});
}

/// The sets that they make of the names, and what each set but the boundary's gains.
void Saying::describe_links(std::vector<uint32_t>& words) const {
  std::vector<Name> names{kBoundaryName};
  for (const Link& link : links_) names.insert(names.end(), {link.a, link.b});
  std::ranges::sort(names, std::greater());
  names.erase(std::unique(names.begin(), names.end()), names.end());
  const auto place_of = [&](Name name) {
    return static_cast<uint32_t>(std::ranges::lower_bound(names, name, std::greater()) - names.begin());
  };
  DisjointSets sets(names.size());
  std::vector<uint32_t> gains(names.size());
  for (const Link& link : links_) gains[sets.join(place_of(link.a), place_of(link.b))] += link.defects;
  for (uint32_t place = names.size() - 1; place != 0; place--) {
    const uint32_t root = sets.root(place);
    if (root != place) gains[root] += std::exchange(gains[place], 0);
    const uint32_t gain = topic_ == Topic::kTrees ? gains[place] % 2 : gains[place];
    if (root != place || gain != 0) words.insert(words.end(), {names[place], names[root], gain});
  }
}

void Saying::describe_edges(std::vector<uint32_t>& words) const {
  MessageReader reader(edges_);
  const uint32_t cut = 16 * reader.get<uint32_t>();
  const std::span<const uint32_t> toggles = reader.view_rest<uint32_t>();
  std::vector<uint32_t> names(toggles.begin(), toggles.end());
  std::ranges::sort(names);
  for (const uint32_t name : names)
    !words.empty() && words.back() == name - cut ? words.pop_back() : words.push_back(name - cut);
}

void Transcript::add(Bytes& transcript, uint64_t turn, const Saying& earlier, const Saying& later) {
  const Bytes letter = earlier.letter();
  const uint64_t digest = later.digest();
  if (letter.empty() && digest == 0) return;
  put(transcript, std::array<uint64_t, 3>{turn, digest, letter.size()});
  put_all<uint8_t>(transcript, letter);
}

Transcript::Transcript(ByteView transcript) {
  for (MessageReader reader(transcript); !reader.at_end();) {
    const auto [turn, digest, size] = reader.get<std::array<uint64_t, 3>>();
    exchanges_[turn] = {reader.view<uint8_t>(size), digest};
  }
}

Transcript::Exchange Transcript::at(uint64_t turn) const {
  const auto found = exchanges_.find(turn);
  return found == exchanges_.end() ? Exchange{} : found->second;
}

}  // namespace seamgrid::chain
