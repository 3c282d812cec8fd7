#include "catalog/stripe_sets.h"

#include <algorithm>

#include "base/error.h"

namespace seamgrid {
namespace {

std::string prefix_of(uint64_t head_token) { return fmt::format("substream-{:016x}-", head_token); }

const StreamRecord* head_of(const IndexedCatalog& catalog, const StreamRecord& substream) {
  if (!substream.place || substream.name != substream_name(*substream.place)) return nullptr;
  const StreamRecord* const head = catalog.stream(substream.user, substream.place->head_name);
  return head != nullptr && head->substreams != 0 && head->token == substream.place->head_token ? head
                                                                                                : nullptr;
}

}  // namespace

std::string substream_name(const SubstreamPlace& place) {
  return fmt::format("{}{}-{}", prefix_of(place.head_token), place.set, place.index);
}

std::vector<StripeSet> sets_of(const IndexedCatalog& catalog, const StreamRecord& part) {
  std::map<std::pair<uint64_t, uint32_t>, const StreamRecord*> sorted;
  for (const StreamId id :
       catalog.streams_of(part.user, prefix_of(part.place ? part.place->head_token : part.token))) {
    if (const StreamRecord* const stream = catalog->stream(id); stream->place)
      sorted[{stream->place->set, stream->place->index}] = stream;
  }
  std::vector<StripeSet> sets;
  for (const auto& [key, stream] : sorted) {
    if (sets.empty() || sets.back().front().place->set != key.first) sets.emplace_back();
    sets.back().push_back(*stream);
  }
  return sets;
}

void check_striped_creation(const StreamRecord& wanted, const IndexedCatalog& catalog, size_t allowed) {
  if (catalog->version < ClusterVersion::k6) throw Error("{}", kStripesNeedUpgrade);
  if (wanted.temporary) throw Error("a temporary stream can't be striped");
  if (!wanted.place) {
    // A successor adds its set before anyone may delete the last.
    if (const size_t needed = 1 + 2 * size_t{wanted.substreams}; needed > allowed) {
      throw Error("a stream of {} substreams needs room for {} streams, and user {} may have {}",
                  wanted.substreams, needed, wanted.user, allowed);
    }
    return;
  }
  const SubstreamPlace& place = *wanted.place;
  const StreamRecord* const head = head_of(catalog, wanted);
  if (head == nullptr) throw Error("the stream was deleted");
  if (head->model_id != wanted.model_id || head->rule != wanted.rule || wanted.substreams != 0 ||
      head->substreams != place.striping.substreams || place.index != 0)
    throw Error("a set of substreams doesn't fit its stream");
  const std::vector<StripeSet> sets = sets_of(catalog, *head);
  const SubstreamPlace* const last = sets.empty() ? nullptr : &*sets.back().front().place;
  if (last != nullptr ? last->is_end || last->set + 1 != place.set || last->set_id != place.previous
                      : place.set != 0)
    throw Error("a newer producer has opened the stream");
  if (!catalog.streams_of(wanted.user, prefix_of(head->token) + fmt::format("{}-", place.set)).empty())
    throw Error("user {} has a stream with the name of a substream", wanted.user);
}

void create_set(const StreamRecord& wanted, const PlanContext& context, CatalogEdit& edit) {
  if (edit.writes_wanted() != 0) return edit.defer();
  CatalogEdit trial = edit.blank();
  for (StreamRecord stream = wanted; stream.place->index < size_of_set(*wanted.place);
       ++stream.place->index) {
    stream.name = substream_name(*stream.place);
    stream.moving_to.clear();
    stream.replicas = choose_replicas(stream, context, trial);
    trial.create(stream);
  }
  for (const StreamRecord& stream : trial.created_records()) edit.create(stream);
  edit.hold_stream(*head_of(edit.catalog(), wanted));
}

void plan_striped_deletion(const StreamRecord& stream, const std::map<StreamId, uint64_t>& acknowledged,
                           CatalogEdit& edit) {
  const auto erase = [&](const StreamRecord& substream) {
    const SubstreamPlace& place = *substream.place;
    const Round rounds = acknowledged.contains(substream.id) ? acknowledged.at(substream.id) : 0;
    edit.erase(substream, place.striping.own_rounds(place.index, rounds));
  };
  const StreamRecord* const head = stream.place ? head_of(edit.catalog(), stream) : &stream;
  if (head == nullptr) return erase(stream);
  if (edit.writes_wanted() != 0) return edit.defer();
  // A transaction takes one set, the oldest, so what is left has no gap.
  const std::vector<StripeSet> sets = sets_of(edit.catalog(), *head);
  if (stream.place && stream.place->set == sets.back().front().place->set)
    throw Error("the last substreams of stream {} go only with it", head->name);
  if (!sets.empty()) std::ranges::for_each(sets.front(), erase);
  if (sets.size() > 1) return;
  edit.erase(*head, 0);
  edit.hold_names(head->user, prefix_of(head->token));
}

}  // namespace seamgrid
