#include "sweep/results/drafts.h"

#include "base/error.h"

namespace seamgrid {
namespace {

namespace fs = std::filesystem;

constexpr const char* kDraft = ".sweep-draft";

}  // namespace

void replace_result(const Path& path, std::string_view text) try {
  const Path draft = path.parent_path() / kDraft;
  replace_file(draft, bytes_of(text), 0666);
  fs::rename(draft, path);
  sync_directory(path.parent_path());
} catch (const std::runtime_error& error) {
  remove_drafts(path.parent_path());
  throw Error("can't save {}: {}", path.string(), error.what());
}

void remove_drafts(const Path& directory) {
  std::error_code left_for_later;
  for (const Path& path : std::vector<Path>(fs::directory_iterator(directory, left_for_later), {})) {
    if (path.filename().string().starts_with(kDraft)) fs::remove(path, left_for_later);
  }
}

}  // namespace seamgrid
