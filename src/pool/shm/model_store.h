#pragma once

#include <mutex>

#include "base/file.h"
#include "decode/kernel.h"
#include "pool/messages.h"
#include "pool/shm/file_space.h"

namespace seamgrid::pool {

/// The models of a pool, with their tables, in one sparse file in memory that all its units map. A released
/// model's memory is freed at once, whoever still maps it. Safe to use from any thread.
class ModelStore {
 public:
  /// For the pool.
  ModelStore();
  /// For a unit.
  explicit ModelStore(Fd file) : file_(std::move(file)) {}

  const Fd& file() const { return file_; }

  /// Builds the kernel's tables.
  ModelPlace add(const Model& model);
  /// Maps the model without its tables. The place is released with the last reference to its bytes, when no
  /// unit may still have an order that names it.
  static Model own(const std::shared_ptr<const ModelStore>& store, const ModelPlace& place);
  KernelModel map(const ModelPlace& place) const;

 private:
  void release(const ModelPlace& place) const;

  Fd file_;
  mutable std::mutex mutex_;  ///< Guards all below.
  mutable FileSpace space_{0};
  uint64_t last_key_ = 0;
};

}  // namespace seamgrid::pool
