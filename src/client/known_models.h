#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "base/clock.h"
#include "control/cluster_file.h"
#include "model/model.h"

namespace seamgrid {

/// The models of a client's open streams, so that each is hashed, uploaded and downloaded once. Thread-safe.
class KnownModels {
 public:
  struct Upload {
    Time ended;
    bool worked = false;
  };
  struct Entry {
    explicit Entry(Model model) : model(std::move(model)) {}

    const std::string& id();

    const Model model;
    std::mutex uploading;              ///< Guards `uploads`.
    std::map<NodeId, Upload> uploads;  ///< The last to each node.

   private:
    std::once_flag hashed_;
    std::string id_;
  };

  /// The entry for these very bytes in memory, made if need be.
  std::shared_ptr<Entry> of(const Model& model);
  /// Null if no open stream has it.
  std::shared_ptr<Entry> find(const std::string& id);

 private:
  std::mutex mutex_;
  /// By the address of the bytes, which a live entry keeps from being reused.
  std::map<const uint8_t*, std::weak_ptr<Entry>> entries_;
};

}  // namespace seamgrid
