#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <tuple>

#include "base/clock.h"
#include "pool/shm/model_store.h"

namespace seamgrid::pool {

/// The models and box layouts that a worker used last.
class MappedModels {
 public:
  explicit MappedModels(const ModelStore& store) : store_(store) {}

  std::shared_ptr<const KernelModel> model(const ModelPlace& place) {
    return models_.get(place.key, [&] { return std::make_shared<const KernelModel>(store_.map(place)); });
  }

  std::shared_ptr<const BoxLayout> layout(const ModelPlace& place, const GridShape& shape, Cuts cuts) {
    return layouts_.get({place.key, shape.x, shape.y, shape.t, cuts}, [&] {
      return std::make_shared<const BoxLayout>(model(place)->model(), shape, cuts);
    });
  }

 private:
  static constexpr Duration kKeepUnused = std::chrono::minutes(1);

  template <class Key, class Value, size_t kCapacity>
  class Recent {
   public:
    template <class Make>
    std::shared_ptr<const Value> get(const Key& key, const Make& make) {
      const Time now = Clock::now();
      auto found = entries_.find(key);
      if (found == entries_.end()) {
        std::erase_if(entries_, [&](const auto& e) { return now - e.second.used > kKeepUnused; });
        if (entries_.size() == kCapacity) {
          entries_.erase(std::ranges::min_element(entries_, {}, [](const auto& e) { return e.second.used; }));
        }
        found = entries_.emplace(key, Entry{make()}).first;
      }
      found->second.used = now;
      return found->second.value;
    }

   private:
    struct Entry {
      std::shared_ptr<const Value> value;
      Time used;
    };
    std::map<Key, Entry> entries_;
  };

  const ModelStore& store_;
  /// A model here costs only its page tables, and the layout of a forced grid is this process's own memory.
  Recent<uint64_t, KernelModel, 512> models_;
  Recent<std::tuple<uint64_t, uint32_t, uint32_t, uint32_t, Cuts>, BoxLayout, 8> layouts_;
};

}  // namespace seamgrid::pool
