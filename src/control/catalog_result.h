#pragma once

#include <optional>

#include "catalog/catalog.h"

namespace seamgrid {

/// The end of a call on the catalog.
struct CatalogResult {
  enum class Outcome : uint8_t {
    kDone,
    kRefused,      ///< For good: tell the client.
    kUnavailable,  ///< It may or may not have taken effect. Try again, here or on another node.
  };
  Outcome outcome = Outcome::kDone;
  std::string reason;
  /// The stream that was created or found, if there was one.
  std::optional<StreamRecord> stream;
};

}  // namespace seamgrid
