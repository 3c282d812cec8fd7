#include "system/directory.h"

#include "base/error.h"
#include "base/slow_remover.h"

namespace seamgrid {
namespace {

namespace fs = std::filesystem;

void check(const std::error_code& error, const char* verb, const Path& path) {
  if (error) throw Error("can't {} {}: {}", verb, path.string(), error.message());
}

}  // namespace

Directory::Directory(Path path) : path_(std::move(path)) {
  make_directories(path_);
  // A killed process may have left names that can be read now, but wouldn't survive a power loss.
  sync_directory(path_);
  sync_directory(path_.parent_path());
}

std::vector<std::string> Directory::names() const {
  std::vector<std::string> names;
  std::error_code error;
  for (const auto& file : fs::directory_iterator(path_, error)) {
    if (!file.is_symlink() && file.is_regular_file()) names.push_back(file.path().filename());
  }
  check(error, "list", path_);
  return names;
}

bool Directory::exists(const std::string& name) const {
  std::error_code error;
  const bool found = fs::exists(path_ / name, error);
  check(error, "look for", path_ / name);
  return found;
}

void Directory::remove(const std::string& name) {
  check(remove_slowly(path_ / name), "remove", path_ / name);
}

}  // namespace seamgrid
