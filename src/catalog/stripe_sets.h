#pragma once

// How the catalog holds a user's striped stream. Its head is a stream without rounds, which has the name and
// the consumer's cursor. Each producer adds a set of substreams, and another whenever a shot is sealed.
//
// No record is ever rewritten for this. A set's names follow from its number, so two producers that add the
// same one meet at one key, and the last set goes only with the head. docs/internals/stripes.md.

#include "catalog/placement.h"

namespace seamgrid {

/// The records of one set, by `SubstreamPlace::index`.
using StripeSet = std::vector<StreamRecord>;

/// How many records the set has.
inline uint32_t size_of_set(const SubstreamPlace& place) {
  return place.is_end ? 1 : place.striping.substreams;
}
/// The id of the set that has the round before `at`, which lies in this set or at its end.
inline uint64_t set_before(const SubstreamPlace& place, const Position& at) {
  return at == place.striping.start ? place.follows : place.set_id;
}

std::string substream_name(const SubstreamPlace& place);
/// Those of the striped stream whose head or substream this is, oldest first.
std::vector<StripeSet> sets_of(const IndexedCatalog& catalog, const StreamRecord& part);

/// Throws `Error` unless a new head or set may be created. `allowed` is its user's limit on streams.
void check_striped_creation(const StreamRecord& wanted, const IndexedCatalog& catalog, size_t allowed);
/// Creates all of the set whose first record is `wanted`, or none. It may throw `NoNews`.
void create_set(const StreamRecord& wanted, const PlanContext& context, CatalogEdit& edit);
/// A substream goes with its set, and a head with all of them. `acknowledged` has their local rounds, if
/// known.
void plan_striped_deletion(const StreamRecord& stream, const std::map<StreamId, uint64_t>& acknowledged,
                           CatalogEdit& edit);

}  // namespace seamgrid
