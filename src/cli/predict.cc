#include "cli/command.h"
#include "cli/file_flags.h"
#include "offline/commands.h"

namespace seamgrid {
namespace {

Command::Action configure(CLI::App& app) {
  auto flags = std::make_shared<FileFlags>(app, "b8");
  auto out_format = std::make_shared<std::string>("01");
  app.add_option("--out_format", *out_format, kSampleFormats)->capture_default_str();
  app.footer("Example:\n  seamgrid predict --dem model.dem --in shots.b8 --out predictions.01");
  return [flags, out_format] {
    flags->print_time_if_asked(
        predict_file(flags->options(), flags->out(), parse_sample_format(*out_format)));
    return 0;
  };
}

const Command kPredict("predict", "Predict the observables of each shot in a file", configure);

}  // namespace
}  // namespace seamgrid
