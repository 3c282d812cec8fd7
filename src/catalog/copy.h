#pragma once

#include <functional>
#include <mutex>

#include "catalog/index.h"

namespace seamgrid {

/// A node's copy of the catalog, for the control plane's threads.
class CatalogCopy {
 public:
  /// Called in the order of the changes, with the copy locked, and before it changes.
  struct Listener {
    std::function<void(const Catalog& before, const CatalogUpdate&)> on_update;
    std::function<void(const Catalog& before, const Catalog& after)> on_replace;
  };

  CatalogCopy(Catalog start, Listener listener)
      : catalog_(std::move(start)), listener_(std::move(listener)) {}

  /// Calls `reader` with the `IndexedCatalog`, which stays locked meanwhile.
  template <class Reader>
  auto read(const Reader& reader) const {
    const std::lock_guard lock(mutex_);
    return reader(catalog_);
  }
  Catalog head() const {
    return read([](const IndexedCatalog& catalog) { return head_of(*catalog); });
  }
  uint64_t revision() const {
    return read([](const IndexedCatalog& catalog) { return catalog->revision; });
  }

  // Each does nothing, and returns false, if another thread has taken the copy past the revision `from`.

  bool apply(uint64_t from, const CatalogUpdate& update) {
    const std::lock_guard lock(mutex_);
    if (catalog_->revision != from) return false;
    listener_.on_update(*catalog_, update);
    catalog_.apply(update);
    return true;
  }
  bool replace(uint64_t from, Catalog catalog) {
    const std::lock_guard lock(mutex_);
    if (catalog_->revision != from) return false;
    listener_.on_replace(*catalog_, catalog);
    catalog_ = IndexedCatalog(std::move(catalog));
    return true;
  }

 private:
  mutable std::mutex mutex_;
  IndexedCatalog catalog_;
  const Listener listener_;
};

}  // namespace seamgrid
