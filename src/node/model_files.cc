#include "node/model_files.h"

#include <algorithm>

#include "base/error.h"
#include "base/hash.h"
#include "base/log.h"
#include "model/stored_form.h"

namespace seamgrid {
namespace {

constexpr size_t kDigits = 64;

/// Whether this file is a model, or the start of one whose saving was cut short. Its name alone doesn't tell,
/// since other programs name files by their hashes too.
bool is_ours(const Files& files, const std::string& name) {
  const std::string id = name.substr(0, kDigits);
  if (!is_model_id(id)) return false;
  const Blob bytes = files.map(name);
  return text_of(bytes.view()).starts_with({kModelMagic.data(), kModelMagic.size()}) &&
         (name == id || content_id(bytes.view()) != id);
}

}  // namespace

Model checked_model(const std::string& id, const Blob& bytes) {
  if (content_id(bytes.view()) != id) throw Error("the bytes of model {} don't match its name", id);
  return Model(bytes);
}

bool is_model_id(std::string_view id) {
  return id.size() == kDigits && id.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

void check_model_id(std::string_view id) {
  if (!is_model_id(id))
    throw Error("a model's name must be its SHA-256, in {} lower-case hexadecimal digits", kDigits);
}

void ModelFiles::save(const std::string& id, const Model& model) {
  note_use(id);
  const std::lock_guard lock(writing_);
  files_->replace(id, model.bytes().view());
  note_damage(id, false);
}

void ModelFiles::restore(const std::string& id, const Model& model) {
  log_warning("the file of model {} is gone or damaged; saving it again", id);
  files_->make_directory();
  save(id, model);
}

std::optional<Model> ModelFiles::load(const std::string& id) {
  note_use(id);
  try {
    if (!files_->exists(id)) return std::nullopt;
    Model model = checked_model(id, files_->read(id));
    note_damage(id, false);
    return model;
  } catch (const Error& error) {
    log_warning("ignoring {}: {}", (files_->path() / id).string(), error.what());
    note_damage(id, true);
    return std::nullopt;
  }
}

void ModelFiles::scrub(const std::set<std::string>& ids) {
  constexpr size_t kBytesAtOnce = size_t{8} << 20;
  constexpr size_t kCostOfAFile = size_t{64} << 10;
  for (size_t bytes = 0, files = 0; bytes < kBytesAtOnce && files < ids.size(); ++files) {
    std::unique_lock lock(mutex_);
    const auto next = ids.upper_bound(last_scrubbed_);
    const std::string id = last_scrubbed_ = next != ids.end() ? *next : *ids.begin();
    lock.unlock();
    try {
      if (!files_->exists(id)) continue;
      bytes += files_->map(id).size() + kCostOfAFile;
      note_damage(id, files_->id_of(id) != id);
    } catch (const Error&) {
      note_damage(id, true);
    }
  }
}

void ModelFiles::note_damage(const std::string& id, bool is_damaged) {
  const std::lock_guard lock(mutex_);
  is_damaged ? void(damaged_.insert(id)) : void(damaged_.erase(id));
}

void ModelFiles::remove_unused(const std::set<std::string>& in_use, Time idle_since) {
  if (idle_since < started_) return;
  const std::scoped_lock lock(writing_, mutex_);
  std::erase_if(last_used_, [&](const auto& entry) { return entry.second <= idle_since; });
  for (const std::string& name : files_->names()) {
    if (!in_use.contains(name) && !last_used_.contains(name) && is_ours(*files_, name)) files_->remove(name);
  }
}

std::set<std::string> ModelFiles::missing(std::set<std::string> ids) const {
  std::unique_lock lock(mutex_);
  const std::set<std::string> damaged = damaged_;
  lock.unlock();
  std::erase_if(ids, [&](const std::string& id) { return !damaged.contains(id) && files_->exists(id); });
  return ids;
}

void ModelFiles::note_use(const std::string& id) {
  check_model_id(id);
  const std::lock_guard lock(mutex_);
  last_used_[id] = clock_.now();
}

}  // namespace seamgrid
