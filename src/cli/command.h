#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <vector>

namespace seamgrid {

/// One command of the program. Defining a `const Command` in its own file adds it.
struct Command {
  /// Runs after parsing, and returns the exit status. An `Error` is printed and gives status 1.
  using Action = std::function<int()>;
  /// Declares the command's options.
  using Configure = Action (*)(CLI::App&);

  /// An empty summary hides the command from `--help`.
  Command(const char* name, const char* summary, Configure configure) noexcept
      : name(name), summary(summary), configure(configure) {
    all().push_back(this);
  }

  static std::vector<const Command*>& all() {
    static std::vector<const Command*> commands;
    return commands;
  }

  const char* name;
  const char* summary;
  Configure configure;
};

}  // namespace seamgrid
