#include "base/error.h"
#include "base/printable.h"
#include "cli/command.h"
#include "sweep/python.h"

namespace seamgrid {
namespace {

constexpr const char* kExamples = R"(Examples:
  seamgrid analyze results
      Prints the rates, the threshold and the suppression factor, even of a sweep that is still running.
  seamgrid analyze ada/results bob/results pymatching.csv --x p_seam --out figures
      Adds up two users' shots, and shows another decoder's beside them.

See docs/analysis.md.)";

struct Arguments {
  std::vector<std::string> results;
  std::string x;
  std::string out;
  bool json = false;
  bool trust_rounds = false;
};

int run(const Arguments& arguments) {
  std::vector<std::string> words;
  if (!arguments.x.empty()) words.push_back("--x=" + arguments.x);
  if (!arguments.out.empty()) words.push_back("--out=" + arguments.out);
  if (arguments.json) words.emplace_back("--json");
  if (arguments.trust_rounds) words.emplace_back("--trust_rounds");
  words.emplace_back("--");
  words.insert(words.end(), arguments.results.begin(), arguments.results.end());
  fmt::print("{}", printable(run_python("seamgrid.analysis", words)));
  return 0;
}

Command::Action configure(CLI::App& app) {
  auto arguments = std::make_shared<Arguments>();
  app.add_option("results", arguments->results, "Sweeps' directories, or CSV files in sinter's format")
      ->required()
      ->type_name("DIR");
  app.add_option("--x", arguments->x, "The metadata's key for the noise. Default: the one that varies most")
      ->type_name("KEY");
  app.add_option("--out", arguments->out,
                 "Where the plots go. Default: DIR/analysis, or ./analysis for several")
      ->type_name("DIR");
  app.add_flag("--json", arguments->json, "Print JSON");
  app.add_flag("--trust_rounds", arguments->trust_rounds, "Give rates per round for unchecked_rounds too");
  app.footer(kExamples);
  return [arguments] { return run(*arguments); };
}

const Command kAnalyze("analyze", "Fit thresholds and the suppression of errors to sweeps' results",
                       configure);

}  // namespace
}  // namespace seamgrid
