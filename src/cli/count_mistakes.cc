#include <fmt/core.h>

#include "cli/command.h"
#include "cli/file_flags.h"
#include "offline/commands.h"

namespace seamgrid {
namespace {

struct Flags {
  Path observables_in;
  std::string observables_format = "01";
  bool prints_time = false;
};

int run(const FileFlags& files, const Flags& flags) {
  const MistakeCount count = count_mistakes(files.options(flags.observables_in), flags.observables_in,
                                            parse_sample_format(flags.observables_format));
  OutputFile out(files.out());
  out.write(fmt::format("{} / {}\n", count.mistakes, count.shots));
  out.flush();
  if (flags.prints_time) {
    const double microseconds = to_seconds(count.elapsed) * 1e6;
    fmt::print(stderr, "Total decoding time: {:.0f}us\nDecoding time per shot: {:g}us\n", microseconds,
               count.shots == 0 ? 0 : microseconds / count.shots);
  }
  return 0;
}

Command::Action configure(CLI::App& app) {
  auto files = std::make_shared<FileFlags>(app, "01");
  auto flags = std::make_shared<Flags>();
  app.add_option("--obs_in", flags->observables_in, "The shots' true observables, unless they are appended");
  app.add_option("--obs_in_format", flags->observables_format, kSampleFormats)->capture_default_str();
  app.add_flag("--time", flags->prints_time, "Print the time spent reading and decoding the shots");
  app.footer(
      "Example:\n  seamgrid count_mistakes --dem model.dem --in shots.b8 --in_format b8 "
      "--in_includes_appended_observables --time");
  return [files, flags] { return run(*files, *flags); };
}

const Command kCountMistakes("count_mistakes", "Count the shots in a file that are predicted wrongly",
                             configure);

}  // namespace
}  // namespace seamgrid
