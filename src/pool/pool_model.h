#pragma once

#include <memory>

#include "pool/planner.h"
#include "pool/shm/model_store.h"

namespace seamgrid {

/// A model in the store that units map. It keeps its place for as long as this or any copy of `model` lives.
class PoolModel {
 public:
  PoolModel(const std::shared_ptr<pool::ModelStore>& store, const Model& model)
      : id_(model.id()),
        planner_(model),
        place_(store->add(model)),
        model_(pool::ModelStore::own(store, place_)) {}

  /// As `Model::id`, which is slow.
  const std::string& id() const { return id_; }
  const Model& model() const { return model_; }
  const Planner& planner() const { return planner_; }
  const pool::ModelPlace& place() const { return place_; }

 private:
  std::string id_;
  Planner planner_;
  pool::ModelPlace place_;
  Model model_;
};

}  // namespace seamgrid
