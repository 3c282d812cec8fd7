#include <fmt/format.h>

#include "base/file.h"
#include "cli/command.h"

namespace seamgrid {
namespace {

int copy_examples(const Path& to) {
  // They lie beside the program's folder, in a checkout as in the Python package.
  const Path from = std::filesystem::read_symlink("/proc/self/exe").parent_path().parent_path() / "examples";
  using std::filesystem::copy_options;
  if (!exists(to) || !equivalent(from, to))
    copy(from, to, copy_options::recursive | copy_options::skip_existing);
  fmt::print("The examples are in {}.\n", to.string());
  return 0;
}

Command::Action configure(CLI::App& app) {
  const auto directory = std::make_shared<Path>("examples");
  app.add_option("DIR", *directory, "Where they go. Files that are there already stay as they are")
      ->capture_default_str();
  app.footer("Example:\n  seamgrid examples\n  seamgrid sweep examples/threshold.toml --out results");
  return [directory] { return copy_examples(*directory); };
}

const Command kExamples("examples", "Copy the example workloads to a directory", configure);

}  // namespace
}  // namespace seamgrid
