#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>

#include "model/model.h"
#include "runtime/files.h"
#include "runtime/loop.h"

namespace seamgrid {

/// Whether it has the form of `Model::id`.
bool is_model_id(std::string_view id);
/// Throws `Error` unless it has.
void check_model_id(std::string_view id);
/// Throws `Error` unless the bytes are the model of that name.
Model checked_model(const std::string& id, const Blob& bytes);

/// A node's models on disk, each in a file named by its content. Every call may block on the disk, and may
/// come from any thread.
class ModelFiles {
 public:
  ModelFiles(const Loop& clock, std::unique_ptr<Files> files) : clock_(clock), files_(std::move(files)) {}

  /// Saves it durably.
  void save(const std::string& id, const Model& model);
  /// The same, for one whose file has been removed, perhaps with the whole directory.
  void restore(const std::string& id, const Model& model);
  /// Nothing if the model is absent or its file is damaged.
  std::optional<Model> load(const std::string& id);
  /// Removes the models that aren't `in_use` and that nobody has saved or loaded after `idle_since`.
  /// Other files stay.
  void remove_unused(const std::set<std::string>& in_use, Time idle_since);
  /// Checks the next few megabytes of these models' files, in turn.
  void scrub(const std::set<std::string>& ids);
  /// Those of these models that have no file, or one whose last reading failed.
  std::set<std::string> missing(std::set<std::string> ids) const;

 private:
  void note_damage(const std::string& id, bool is_damaged);
  void note_use(const std::string& id);

  const Loop& clock_;
  const std::unique_ptr<Files> files_;
  const Time started_ = clock_.now();
  std::mutex writing_;        ///< Held while the directory changes.
  mutable std::mutex mutex_;  ///< Guards all below.
  std::set<std::string> damaged_;
  std::string last_scrubbed_;
  std::map<std::string, Time> last_used_;  ///< A model that isn't here hasn't been used lately.
};

}  // namespace seamgrid
