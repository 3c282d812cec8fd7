#include <fmt/core.h>

#include "cli/command.h"
#include "cli/file_flags.h"
#include "offline/commands.h"

namespace seamgrid {
namespace {

struct Flags {
  Path observables_in;
  std::string observables_format = "01";
};

int run(const FileFlags& files, const Flags& flags) {
  const MistakeCount count = count_mistakes(files.options(flags.observables_in), flags.observables_in,
                                            parse_sample_format(flags.observables_format));
  OutputFile out(files.out());
  out.write(fmt::format("{} / {}\n", count.mistakes, count.shots));
  out.flush();
  files.print_time_if_asked(count);
  return 0;
}

Command::Action configure(CLI::App& app) {
  auto files = std::make_shared<FileFlags>(app, "01");
  auto flags = std::make_shared<Flags>();
  app.add_option("--obs_in", flags->observables_in, "The shots' true observables, unless they are appended");
  app.add_option("--obs_in_format", flags->observables_format, kSampleFormats)->capture_default_str();
  app.footer(
      "Example:\n  seamgrid count_mistakes --dem model.dem --in shots.b8 --in_format b8 "
      "--in_includes_appended_observables --time");
  return [files, flags] { return run(*files, *flags); };
}

const Command kCountMistakes("count_mistakes", "Count the shots in a file that are predicted wrongly",
                             configure);

}  // namespace
}  // namespace seamgrid
