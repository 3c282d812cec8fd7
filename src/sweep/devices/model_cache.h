#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "base/file.h"
#include "noise/simulated_device.h"
#include "sweep/devices/model_source.h"

namespace seamgrid {

/// Turns circuits into devices, and keeps them on disk, since Stim takes seconds over a large circuit. Any
/// number of threads and processes may share the directory, and it is safe to delete.
class ModelCache {
 public:
  /// $XDG_CACHE_HOME/seamgrid/models, or that under ~/.cache. Empty if there is no home.
  static Path default_directory();

  /// If the directory can't be written, devices are kept only for as long as this lasts.
  explicit ModelCache(Path directory = default_directory());

  /// A device that allows the source's shot length. Sources that differ only in that length share one.
  /// A file is read only once, however many sources name it.
  std::shared_ptr<const SimulatedDevice> load(const ModelSource& source);
  /// The same for many sources, on as many cores as memory allows. `on_progress` gets the number done.
  std::vector<std::shared_ptr<const SimulatedDevice>> load_all(
      const std::vector<ModelSource>& sources, const std::function<void(size_t)>& on_progress = {});

  /// What `measure` gave when it was last called under this key, in any process. It is called if that isn't
  /// known.
  std::optional<double> remembered(std::string_view key,
                                   const std::function<std::optional<double>()>& measure) const;

  /// The version of Stim that made the models, or "" if none needed it.
  const std::string& stim_version() const { return stim_version_; }

 private:
  struct Entry {
    std::mutex mutex;
    std::shared_ptr<const SimulatedDevice> device;
  };

  std::shared_ptr<const SimulatedDevice> from_file(const StimFile& file);
  /// The device that `seamgrid.circuits` describes, given these arguments and `content` as its input.
  std::shared_ptr<const SimulatedDevice> from_stim(const std::vector<std::string>& arguments,
                                                   const std::string& name, ByteView content = {});
  std::shared_ptr<const SimulatedDevice> once(
      const std::string& key, const std::function<std::shared_ptr<const SimulatedDevice>()>& make);
  std::shared_ptr<const SimulatedDevice> share(SimulatedDevice device);
  const std::string& toolchain();

  Path directory_;  ///< Empty if it can't be written.
  std::mutex toolchain_mutex_;
  std::string toolchain_;
  std::string stim_version_;
  SharedTables tables_;
  std::mutex entries_mutex_;
  std::map<std::string, Entry> entries_;
};

}  // namespace seamgrid
