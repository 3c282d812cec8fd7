#pragma once

// Whether one catalog can have become another. Nodes discard the rounds of a stream that their catalog lacks,
// so they take no catalog that doesn't come from the one that they have.

#include "catalog/catalog.h"

namespace seamgrid {

enum class Ancestry : uint8_t {
  kDescendant,  ///< It has every change that the copy has seen. Anything descends from revision 0.
  kDiverged,    ///< It is older, went another way, or is too much later to tell.
  kRecovered,   ///< An operator has rebuilt the catalog since the copy was made.
  kForeign,     ///< It is another cluster's.
};

/// What `offered` is to `copy`. Only their revisions and metadata are read.
Ancestry ancestry(const Catalog& copy, const Catalog& offered);

/// For two whole catalogs, one of which descends from the other. Throws `Error` if their records contradict
/// that, which shows damage that no checksum covers, such as a record that has gone.
void check_records_agree(const Catalog& one, const Catalog& other);

/// Whether each stream of `copy` is either in `offered`, for the same run, or deleted there.
bool accounts_for_streams(const Catalog& copy, const Catalog& offered);

}  // namespace seamgrid
