#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "client/change_signal.h"
#include "model/model.h"

namespace seamgrid {

/// The models of a client's open streams, so that each is hashed and downloaded once. Thread-safe.
class KnownModels {
 public:
  struct Entry {
    explicit Entry(Model model) : model(std::move(model)) {}

    const std::string& id();

    const Model model;

   private:
    std::once_flag hashed_;
    std::string id_;
  };

  /// The entry for these very bytes in memory, made if need be.
  std::shared_ptr<Entry> of(const Model& model);
  /// Calls `fetch` unless an open stream has the model. One thread fetches at a time, and the others wait.
  std::shared_ptr<Entry> find_or_fetch(const std::string& id, const std::function<Model()>& fetch,
                                       const std::function<void()>& check_interrupt);

 private:
  /// Null if no open stream has it.
  std::shared_ptr<Entry> find(const std::string& id);

  std::atomic<bool> fetching_ = false;
  ChangeSignal fetched_;
  std::mutex mutex_;
  /// By the address of the bytes, which a live entry keeps from being reused.
  std::map<const uint8_t*, std::weak_ptr<Entry>> entries_;
};

}  // namespace seamgrid
