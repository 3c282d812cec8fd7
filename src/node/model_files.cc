#include "node/model_files.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/error.h"
#include "base/hash.h"
#include "model/stored_form.h"

namespace seamgrid {
namespace {

constexpr size_t kDigits = 64;

bool is_model_id(std::string_view id) {
  return id.size() == kDigits && id.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

/// Whether this file is a model, or the start of one whose saving was cut short. Its name alone doesn't tell,
/// since other programs name files by their hashes too.
bool is_ours(const std::filesystem::directory_entry& file) {
  const std::string name = file.path().filename();
  const std::string id = name.substr(0, kDigits);
  if (!is_model_id(id) || file.is_symlink() || !file.is_regular_file()) return false;
  const Blob bytes = map_file(file.path());
  return text_of(bytes.view()).starts_with({kModelMagic.data(), kModelMagic.size()}) &&
         (name == id || content_id(bytes.view()) != id);
}

}  // namespace

Model checked_model(const std::string& id, const Blob& bytes) {
  if (content_id(bytes.view()) != id) throw Error("the bytes of model {} don't match its name", id);
  return Model(bytes);
}

void check_model_id(std::string_view id) {
  if (!is_model_id(id))
    throw Error("a model's name must be its SHA-256, in {} lower-case hexadecimal digits", kDigits);
}

ModelFiles::ModelFiles(Path directory) : directory_(std::move(directory)) {
  std::filesystem::create_directories(directory_);
  // A killed process may have left names that can be read now, but wouldn't survive a power loss.
  sync_directory(directory_);
  sync_directory(directory_.parent_path());
}

void ModelFiles::save(const std::string& id, const Model& model) {
  const Path path = use(id);
  const std::lock_guard lock(writing_);
  replace_file(path, model.bytes().view());
}

void ModelFiles::restore(const std::string& id, const Model& model) {
  spdlog::warn("the file of model {} has been removed; saving it again", id);
  make_directories(directory_);
  save(id, model);
}

std::optional<Model> ModelFiles::load(const std::string& id) {
  const Path path = use(id);
  if (std::error_code unreadable; !std::filesystem::exists(path, unreadable)) return std::nullopt;
  try {
    return checked_model(id, Blob(read_file(path)));
  } catch (const Error& error) {
    spdlog::warn("ignoring {}: {}", path.string(), error.what());
    return std::nullopt;
  }
}

void ModelFiles::remove_unused(const std::set<std::string>& in_use, Time idle_since) {
  if (idle_since < started_) return;
  const std::scoped_lock lock(writing_, mutex_);
  std::erase_if(last_used_, [&](const auto& entry) { return entry.second <= idle_since; });
  for (const auto& file : std::filesystem::directory_iterator(directory_)) {
    const std::string id = file.path().filename();
    if (!in_use.contains(id) && !last_used_.contains(id) && is_ours(file))
      std::filesystem::remove(file.path());
  }
}

std::set<std::string> ModelFiles::missing(std::set<std::string> ids) const {
  std::erase_if(ids, [&](const std::string& id) { return std::filesystem::exists(directory_ / id); });
  return ids;
}

Path ModelFiles::use(const std::string& id) {
  check_model_id(id);
  const std::lock_guard lock(mutex_);
  last_used_[id] = Clock::now();
  return directory_ / id;
}

}  // namespace seamgrid
