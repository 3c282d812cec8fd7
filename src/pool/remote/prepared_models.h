#pragma once

#include <map>
#include <mutex>

#include "pool/pool_model.h"

namespace seamgrid::pool {

/// Finds a pool's models by their ids, and keeps none alive. Safe to use from any thread.
class PreparedModels {
 public:
  std::shared_ptr<const PoolModel> add(std::shared_ptr<const PoolModel> model) {
    const std::lock_guard lock(mutex_);
    std::erase_if(models_, [](const auto& each) { return each.second.expired(); });
    models_.emplace(model->id(), model);
    return model;
  }

  std::shared_ptr<const PoolModel> find(const std::string& id) const {
    const std::lock_guard lock(mutex_);
    for (auto [each, end] = models_.equal_range(id); each != end; ++each) {
      if (auto model = each->second.lock()) return model;
    }
    return nullptr;
  }

 private:
  mutable std::mutex mutex_;
  std::multimap<std::string, std::weak_ptr<const PoolModel>> models_;
};

}  // namespace seamgrid::pool
