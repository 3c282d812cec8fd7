#include "cli/file_flags.h"

#include "base/error.h"

namespace seamgrid {
namespace {

void refuse_overwrite(const Path& output, const Path& other) {
  if (output.empty() || other.empty()) return;
  std::error_code missing;
  const bool is_same = std::filesystem::exists(output)
                           ? is_regular_file(output) && std::filesystem::equivalent(output, other, missing)
                           : weakly_canonical(absolute(output)) == weakly_canonical(absolute(other), missing);
  if (is_same)
    throw Error("writing {} would overwrite {}; choose another file", output.string(), other.string());
}

}  // namespace

FileFlags::FileFlags(CLI::App& app, std::string default_format) : format_(std::move(default_format)) {
  constexpr uint32_t kMaxThreads = 1024;
  EngineOptions& engine = options_.engine;
  app.add_option("--dem", options_.dem, "The Stim detector error model")->required();
  app.add_option("--in", options_.shots, "The shots' detection events (default: standard input)");
  app.add_option("--in_format", format_, kSampleFormats)->capture_default_str();
  app.add_flag("--in_includes_appended_observables", options_.has_observables,
               "Each shot ends with its observables");
  app.add_option("--out", out_, "Where the result goes (default: standard output)");
  app.add_option("--rule", rule_, "plain, correlated (the default), accurate, ensemble or matching");
  app.add_flag("--enable_correlations", is_correlated_, "PyMatching's name for the correlated rule");
  app.add_option("--core", options_.windows.core,
                 "The rounds that each window corrects, or 0 for whole shots (default: from the model)");
  app.add_option("--buffer", options_.windows.buffer,
                 "The rounds read on either side of a core (default: adds at most about 2% to the errors)");
  app.add_option("--edges_out", options_.edges_out,
                 "Write each shot's correction as a line of u:v detector pairs");
  app.add_option("--gaps_out", options_.gaps_out,
                 "Write each shot's confidence as a line, with the cluster gap of each observable");
  app.add_flag("--time", prints_time_, "Print the time spent reading and decoding the shots");
  auto* threads = app.add_option("--threads", engine.threads, "Decode this many shots at once")
                      ->check(CLI::Range(1U, kMaxThreads))
                      ->capture_default_str();
  auto* reference = app.add_flag("--reference", engine.use_reference, "Use the slow reference decoder");
  auto* grid = app.add_option("--grid", grid_, "Use a grid of unit processes, such as 2x2x1")
                   ->excludes(threads, reference);
  auto* protocol =
      app.add_option("--protocol", protocol_, "How the grid settles a window: chain or settle-alone")
          ->needs(grid);
  app.add_option("--cluster", engine.cluster_file, "Decode on the running cluster that this file describes")
      ->excludes(threads, reference, protocol);
}

FileOptions FileFlags::options(const Path& other_input) const {
  // The shell may have opened either of these on a file.
  const Path shots = options_.shots.empty() ? "/dev/stdin" : options_.shots;
  const Path out = out_.empty() ? "/dev/stdout" : out_;
  for (const Path& input : {options_.dem, shots, other_input, options_.engine.cluster_file}) {
    refuse_overwrite(out, input);
    refuse_overwrite(options_.edges_out, input);
    refuse_overwrite(options_.gaps_out, input);
  }
  refuse_overwrite(out_, options_.edges_out);
  refuse_overwrite(out_, options_.gaps_out);
  refuse_overwrite(options_.edges_out, options_.gaps_out);
  FileOptions options = options_;
  options.engine.finds_gaps = !options.gaps_out.empty();
  options.format = parse_sample_format(format_);
  if (is_correlated_) options.engine.rule = Rule::kCorrelated;
  if (!rule_.empty()) options.engine.rule = parse_rule(rule_);
  if (is_correlated_ && options.engine.rule == Rule::kPlain)
    throw Error("the plain rule uses no correlations: give --rule plain or --enable_correlations, not both");
  if (!grid_.empty()) options.engine.grid = parse_grid_shape(grid_);
  if (!protocol_.empty()) options.engine.protocol = parse_grid_protocol(protocol_);
  return options;
}

void FileFlags::print_time_if_asked(const FileTiming& timing) const {
  if (!prints_time_) return;
  const double microseconds = to_seconds(timing.elapsed) * 1e6;
  fmt::print(stderr, "Total decoding time: {:.0f}us\nDecoding time per shot: {:g}us\n", microseconds,
             timing.shots == 0 ? 0 : microseconds / timing.shots);
}

}  // namespace seamgrid
