#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <map>

#include "base/error.h"
#include "base/log_queue.h"
#include "base/printable.h"
#include "cli/command.h"

namespace seamgrid {
namespace {

/// Else a file of ours would get a closed one's number. Using them still fails, as if they were closed.
void hold_standard_descriptors() {
  for (const int number : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(number, F_GETFD) < 0) open("/dev/null", number == STDIN_FILENO ? O_WRONLY : O_RDONLY);
  }
}

void flush_output() {
  struct stat output {};
  const bool is_device = fstat(STDOUT_FILENO, &output) == 0 && S_ISCHR(output.st_mode);
  // A reader or a terminal that has gone wants nothing more.
  if (std::fflush(stdout) != 0 && errno != EPIPE && (errno != EIO || !is_device))
    throw_errno("can't write to standard output");
}

/// CLI11 takes a number with a leading 0 for octal.
void read_numbers_as_decimal(CLI::App& app) {
  for (CLI::Option* option : app.get_options()) {
    const std::string name = option->get_type_name();
    const std::string type = name.substr(0, name.find(':'));
    if (type != "INT" && type != "UINT" && type != "N") continue;
    option->transform([](std::string text) {
      while (text.size() > 1 && text[0] == '0' && text[1] >= '0' && text[1] <= '9') text.erase(0, 1);
      return text;
    });
  }
  for (CLI::App* command : app.get_subcommands({})) read_numbers_as_decimal(*command);
}

/// A service must end though nobody reads its log. Any other command's last lines are its answer, and wait
/// for their reader, who may have a pager.
Duration patience_with_log(std::string_view command) {
  return command == "node" || command == "generator" || command == "unit" ? kLogPatience : Duration::max();
}

int run(int argc, char** argv) {
  hold_standard_descriptors();
  log_through_queue();
  flush_log_on_crash();
  CLI::App app("Seamgrid: a distributed union-find decoder for modular surface codes.", "seamgrid");
  app.set_version_flag("--version", SEAMGRID_VERSION);
  app.require_subcommand(1);
  std::map<const CLI::App*, Command::Action> actions;
  for (const Command* command : Command::all()) {
    CLI::App* options = app.add_subcommand(command->name, command->summary);
    if (*command->summary == '\0') options->group("");
    actions[options] = command->configure(*options);
  }
  read_numbers_as_decimal(app);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    if (error.get_exit_code() != 0 && app.get_subcommands().empty()) {
      if (argc > 1) fmt::print(stderr, "seamgrid: \"{}\" is not a command\n\n", argv[1]);
      fmt::print(stderr, "{}", app.help());
      return 2;
    }
    return app.exit(error) == 0 ? 0 : 2;
  }
  const int status = actions.at(app.get_subcommands().front())();
  flush_output();
  return status;
}

}  // namespace
}  // namespace seamgrid

int main(int argc, char** argv) {
  int status = 1;
  try {
    status = seamgrid::run(argc, argv);
  } catch (const std::exception& error) {
    seamgrid::queue_for_log(fmt::format("seamgrid: {}\n", seamgrid::printable(error.what())));
  }
  seamgrid::flush_log(seamgrid::patience_with_log(argc > 1 ? argv[1] : ""));
  return status;
}
