#include "sweep/workload.h"

#include <glob.h>
#include <strings.h>

#include <charconv>
#include <cmath>
#include <regex>
#include <set>

#include "base/error.h"
#include "base/toml_table.h"
#include "catalog/catalog.h"
#include "stripes/striping.h"
#include "sweep/metadata.h"
#include "sweep/splitting/policy.h"

namespace seamgrid {
namespace {

constexpr int64_t kMaxDataQubits = 100000;
constexpr int64_t kMaxShotLength = int64_t{1} << 40;
constexpr double kLeastRate = 1e-3;
constexpr double kMostRate = 1e10;

/// A value, or each of a list of them.
std::vector<TomlValue> choices(const TomlValue& value) {
  if (!value.is_list()) return {value};
  if (value.list().empty()) value.fail("is an empty list; give it a value");
  return value.list();
}

/// Gives `step`'s complaint the value's line.
template <class Step>
auto blaming(const TomlValue& value, Step step) {
  try {
    return step();
  } catch (const Error& error) {
    value.fail(fmt::format("is wrong: {}", error.what()));
  }
}

template <class Parse>
auto parse_text(const TomlValue& value, Parse parse) {
  return blaming(value, [&, text = value.text()] { return parse(text); });
}

std::string checked_user(const std::string& name) {
  check_name("name", name);
  return name;
}

/// Replaces each entry by one for each of `values`.
template <class Apply>
void multiply(std::vector<StreamEntry>& entries, const std::vector<TomlValue>& values, Apply apply) {
  if (entries.size() * values.size() > kMaxSweepStreams) {
    values[0].fail(fmt::format("multiplies out to more than {} streams", kMaxSweepStreams));
  }
  std::vector<StreamEntry> product;
  for (const StreamEntry& entry : entries) {
    for (const TomlValue& value : values) apply(product.emplace_back(entry), value);
  }
  entries = std::move(product);
}

/// A number of rounds, or a multiple of one of `known`, such as "3d".
Round read_shot_length(const TomlValue& value, const nlohmann::json& known) {
  if (!value.is_text()) return value.integer(0, kMaxShotLength);
  const std::string text = value.text();
  uint32_t multiple = 1;
  const auto [rest, failure] = std::from_chars(text.data(), text.data() + text.size(), multiple);
  const std::string key = text.substr(rest - text.data());
  const nlohmann::json unit = known.value(key == "D" && !known.contains(key) ? "d" : key, nlohmann::json());
  if (unit.is_null() && (key == "d" || key == "D")) {
    value.fail(
        "needs the file's distance; add it as `metadata = {d = 5}`, or as `metadata = \"auto\"` for names "
        "such "
        "as d=5,p=0.01.stim");
  }
  if (!unit.is_number_integer() || unit < 1 || multiple == 0 || unit > kMaxShotLength / multiple ||
      failure == std::errc::result_out_of_range) {
    value.fail(
        fmt::format("is {}; expected a number of rounds without quotes, or a multiple of the distance or of "
                    "a whole number in the metadata, such as \"3d\"",
                    toml_quoted(text)));
  }
  return multiple * unit.get<Round>();
}

/// `file` is empty for the built-in circuit.
nlohmann::json read_metadata(const TomlTable& table, const Path& file) {
  const std::optional<TomlValue> value = table.find("metadata");
  if (!value) return nlohmann::json::object();
  if (!value->is_table() &&
      (file.empty() || !value->is_text() || strcasecmp(value->text().c_str(), "auto") != 0))
    value->fail(R"(must be a table such as {p = 0.01}, or "auto" to read a Stim file's name)");
  return blaming(*value, [&] {
    nlohmann::json metadata =
        value->is_table() ? nlohmann::json::parse(value->json()) : metadata_in_name(file);
    check_metadata(metadata, file.empty());
    return metadata;
  });
}

void read_modules(ModularCircuit& circuit, const TomlValue& value) {
  if (!value.is_list() || value.list().size() != 2) value.fail("must be [columns, rows], such as [2, 1]");
  circuit.columns = value.list()[0].integer(1, 1000);
  circuit.rows = value.list()[1].integer(1, 1000);
}

/// One of two words, in any letter case.
std::string read_either(const TomlValue& value, const std::string& first, const std::string& second) {
  for (const std::string& word : {first, second}) {
    if (strcasecmp(value.text().c_str(), word.c_str()) == 0) return word;
  }
  value.fail(fmt::format(R"(is {}; expected "{}" or "{}")", toml_quoted(value.text()), first, second));
}

void read_basis(ModularCircuit& circuit, const TomlValue& value) {
  circuit.basis = read_either(value, "X", "Z")[0];
}

void read_noise(ModularCircuit& circuit, const TomlValue& value) {
  circuit.noise = read_either(value, "uniform", "si1000");
  if (circuit.noise == "si1000" && circuit.p_bulk > 0.1)
    value.fail("flips measurements with 5 times `p_bulk`, so that may be at most 0.1");
}

void multiply_by_circuits(std::vector<StreamEntry>& entries, const TomlTable& table) {
  const auto vary = [&](const std::vector<TomlValue>& values, auto read) {
    multiply(entries, values, [&](StreamEntry& entry, const TomlValue& value) {
      read(std::get<ModularCircuit>(entry.source), value);
    });
  };
  entries.at(0).metadata = read_metadata(table, {}).dump();
  if (const auto modules = table.find("modules")) {
    const bool several = choices(*modules)[0].is_list();
    vary(several ? modules->list() : std::vector{*modules}, read_modules);
  }
  vary(choices(table.at("distance")), [](ModularCircuit& circuit, const TomlValue& value) {
    circuit.distance = value.integer(2, 1000);
    const int64_t qubits = int64_t{circuit.distance} * circuit.distance * circuit.columns * circuit.rows;
    if (qubits > kMaxDataQubits) {
      value.fail(fmt::format("makes {} data qubits; the most is {}", qubits, kMaxDataQubits));
    }
  });
  vary(choices(table.at("p_bulk")),
       [](ModularCircuit& circuit, const TomlValue& value) { circuit.p_bulk = value.number(0, 0.5); });
  if (const auto p_seam = table.find("p_seam")) {
    vary(choices(*p_seam),
         [](ModularCircuit& circuit, const TomlValue& value) { circuit.p_seam = value.number(0, 0.9); });
  }
  if (const auto basis = table.find("basis")) vary(choices(*basis), read_basis);
  if (const auto noise = table.find("noise")) vary(choices(*noise), read_noise);
  if (const auto seam = table.find("seam")) {
    vary(choices(*seam), [](ModularCircuit& circuit, const TomlValue& value) {
      circuit.seam = read_either(value, "direct", "teleported");
    });
  }
  if (const auto p_wait = table.find("p_wait")) {
    vary(choices(*p_wait),
         [](ModularCircuit& circuit, const TomlValue& value) { circuit.p_wait = value.number(0, 0.75); });
  }
  if (const auto every = table.find("link_every")) {
    vary(choices(*every),
         [](ModularCircuit& circuit, const TomlValue& value) { circuit.link_every = value.integer(1, 100); });
  }
  if (const auto loss = table.find("p_link_loss")) {
    vary(choices(*loss),
         [](ModularCircuit& circuit, const TomlValue& value) { circuit.p_link_loss = value.number(0, 0.9); });
  }
  vary(choices(table.at("rounds_per_shot")), [](ModularCircuit& circuit, const TomlValue& value) {
    circuit.shot_length = read_shot_length(value, {{"d", circuit.distance}});
    if (circuit.shot_length == kEndless && circuit.period() != 1)
      value.fail("can't be 0 with slow links; give the shots a length, which may be millions of rounds");
  });
}

/// The file that `value` names, or else those that it matches as a glob.
std::vector<Path> files_named(const TomlValue& value, const Path& folder) {
  const Path path = folder / value.text();
  if (std::filesystem::is_regular_file(path)) return {path};
  const Path pattern =
      Path(std::regex_replace(folder.string(), std::regex(R"([*?[\\])"), R"(\$&)")) / value.text();
  glob_t matches{};
  glob(pattern.c_str(), 0, nullptr, &matches);
  std::vector<Path> files(matches.gl_pathv, matches.gl_pathv + matches.gl_pathc);
  globfree(&matches);
  std::erase_if(files, [](const Path& file) { return !std::filesystem::is_regular_file(file); });
  if (files.empty())
    value.fail(
        fmt::format("names {}, which is no file; paths start at the workload's folder", path.string()));
  return files;
}

/// Puts `rounds_per_shot` in place of the metadata's `rounds`, with which it must agree.
std::optional<Round> take_stated_rounds(const TomlTable& table, nlohmann::json& metadata) {
  std::optional<Round> rounds;
  if (const auto value = table.find("rounds_per_shot")) {
    rounds = read_shot_length(*value, metadata);
    if (rounds == kEndless) value->fail("is 0, but a Stim file's shot ends; say how many rounds it has");
  }
  const nlohmann::json named = metadata.value("rounds", nlohmann::json());
  if (named.is_null()) return rounds;
  if (!named.is_number_integer() || named < 1 || (rounds && named != *rounds)) {
    table.at("metadata")
        .fail(fmt::format("has rounds = {}; expected 1 or more, and the same as any `rounds_per_shot`",
                          named.dump()));
  }
  metadata.erase("rounds");
  return named.get<Round>();
}

/// Sorted, without repeats.
std::vector<uint64_t> read_numbers(const TomlTable& table, const char* key) {
  std::set<uint64_t> numbers;
  if (const auto list = table.find(key)) {
    for (const TomlValue& value : choices(*list)) numbers.insert(value.integer(0, INT64_MAX));
  }
  return {numbers.begin(), numbers.end()};
}

Path read_decoder_dem(const TomlTable& table, const Path& folder) {
  const auto value = table.find("decoder_dem");
  if (!value) return {};
  const std::vector<Path> files = files_named(*value, folder);
  if (files.size() > 1)
    value->fail(fmt::format("names {} files; give each circuit an entry with its own", files.size()));
  return files[0];
}

void multiply_by_files(std::vector<StreamEntry>& entries, const TomlTable& table, const Path& folder) {
  const bool is_circuit = table.find("circuit").has_value();
  for (const char* key : {"distance", "modules", "p_bulk", "p_seam", "basis", "noise", "seam", "p_wait",
                          "link_every", "p_link_loss", is_circuit ? "dem" : "circuit"}) {
    if (const auto value = table.find(key)) value->fail("can't go with a Stim file, which fixes the model");
  }
  const StreamEntry common = entries.at(0);
  const Path decoder_dem = read_decoder_dem(table, folder);
  entries.clear();
  for (const TomlValue& value : choices(table.at(is_circuit ? "circuit" : "dem"))) {
    for (const Path& path : files_named(value, folder)) {
      StreamEntry& entry = entries.emplace_back(common);
      entry.source =
          StimFile{is_circuit ? StimFile::Kind::kCircuit : StimFile::Kind::kDem, path, decoder_dem};
      entry.file_label = path.lexically_normal().lexically_proximate(folder.lexically_normal());
      if (const auto label = table.find("file_label")) entry.file_label = label->text();
      nlohmann::json metadata = read_metadata(table, path);
      entry.stated_rounds = take_stated_rounds(table, metadata);
      if (const auto trust = table.find("trust_rounds")) entry.trusts_rounds = trust->flag();
      entry.metadata = metadata.dump();
    }
  }
}

/// The keys that take no lists.
StreamEntry read_timing(const TomlTable& table, double scale) {
  StreamEntry entry;
  if (const auto user = table.find("user")) entry.user = parse_text(*user, checked_user);
  if (const auto count = table.find("count")) entry.count = count->integer(1, kMaxSweepStreams);
  if (const auto logged = table.find("logged")) entry.logged = logged->flag();
  if (const auto gaps = table.find("gaps")) entry.gaps = gaps->flag();
  if (const auto rate = table.find("rate")) {
    entry.rate = rate->number(kLeastRate, kMostRate) * scale;
    if (*entry.rate < kLeastRate || *entry.rate > kMostRate) {
      rate->fail(fmt::format("is {} once scaled; expected {} to {}", *entry.rate, kLeastRate, kMostRate));
    }
  }
  if (const auto low = table.find("low_latency")) {
    entry.low_latency = low->flag();
    if (entry.low_latency && !entry.rate) low->fail("needs a `rate`");
  }
  if (const auto substreams = table.find("substreams")) {
    if (!substreams->is_text()) {
      entry.substreams = substreams->integer(1, kMostSubstreams);
    } else if (strcasecmp(substreams->text().c_str(), "auto") != 0) {
      substreams->fail(fmt::format(R"(must be "auto", or 1 to {} without quotes)", kMostSubstreams));
    }
    if (entry.substreams > 1 && !entry.rate) substreams->fail("needs a `rate`");
  }
  if (const auto start = table.find("start_s")) entry.start_s = start->number(0, kMaxSweepSeconds);
  if (const auto stop = table.find("stop_s")) {
    entry.stop_s = stop->number(0, kMaxSweepSeconds);
    if (*entry.stop_s <= entry.start_s) stop->fail("must be after `start_s`");
  }
  if (const auto core = table.find("core")) entry.windows.core = core->integer(0, kMaxWindowRounds);
  if (const auto buffer = table.find("buffer")) entry.windows.buffer = buffer->integer(0, kMaxWindowRounds);
  if (const auto shots = table.find("max_shots")) entry.stop_rules.max_shots = shots->integer(1, INT64_MAX);
  if (const auto errors = table.find("max_errors"))
    entry.stop_rules.max_errors = errors->integer(1, INT64_MAX);
  if (const auto value = table.find("burst")) {
    if (!entry.rate) value->fail("speeds up a clock, so it needs a `rate`");
    const TomlTable burst = value->table({"every_s", "for_s", "factor"});
    entry.burst.every_s = burst.at("every_s").number(1e-3, kMaxSweepSeconds);
    entry.burst.for_s = burst.at("for_s").number(0, entry.burst.every_s);
    entry.burst.factor = burst.at("factor").number(1e-3, 1e4);
  }
  if (const auto value = table.find("consumer_stall")) {
    const TomlTable stall = value->table({"at_s", "for_s"});
    entry.consumer_stall = {stall.at("at_s").number(0, kMaxSweepSeconds),
                            stall.at("for_s").number(0, 10 * kMaxSweepSeconds)};
  }
  return entry;
}

void read_estimator(const TomlTable& table, StreamEntry& entry) {
  constexpr double kLeastRelativeError = 1e-6;
  const auto estimator = table.find("estimator");
  const auto precision = table.find("max_relative_error");
  if (!estimator || read_either(*estimator, "counting", "splitting") == "counting") {
    if (!precision) return;
    // The relative error of a count of n errors is below 1 / sqrt(n).
    const double errors = std::ceil(std::pow(precision->number(kLeastRelativeError, 1), -2) - 1e-6);
    std::optional<uint64_t>& max_errors = entry.stop_rules.max_errors;
    max_errors = std::min<uint64_t>(errors, max_errors.value_or(UINT64_MAX));
    return;
  }
  entry.estimator = Estimator::kSplitting;
  if (precision)
    entry.max_relative_error = precision->number(kLeastRelativeError, splitting::Policy::kMostRelativeError);
  for (const char* key : {"max_shots", "max_errors"}) {
    if (const auto value = table.find(key))
      value->fail("can't go with splitting, which counts no shots; stop it by `max_relative_error`");
  }
  for (const char* key : {"rate", "start_s", "stop_s", "consumer_stall", "logged", "gaps",
                          "postselected_detectors", "postselected_observables", "compare_with"}) {
    if (const auto value = table.find(key))
      value->fail("can't go with splitting, which has no streams and counts no shots");
  }
}

std::vector<StreamEntry> read_entries(const TomlTable& table, const Path& folder, double scale) {
  std::vector<StreamEntry> entries{read_timing(table, scale)};
  read_estimator(table, entries[0]);
  entries[0].postselection = {read_numbers(table, "postselected_detectors"),
                              read_numbers(table, "postselected_observables")};
  if (const auto others = table.find("compare_with")) {
    if (table.find("postselected_observables"))
      others->fail("can't go with `postselected_observables`, for which each rule would discard other shots");
    std::set<Rule> rules;
    for (const TomlValue& value : choices(*others)) rules.insert(parse_text(value, parse_rule));
    entries[0].compare_with.assign(rules.begin(), rules.end());
  }
  if (const auto dem = table.find("decoder_dem"); dem && !table.find("circuit"))
    dem->fail("needs a `circuit`, from which the noise is drawn");
  if (table.find("circuit") || table.find("dem")) {
    multiply_by_files(entries, table, folder);
  } else {
    for (const char* key : {"file_label", "trust_rounds"}) {
      if (const auto value = table.find(key)) value->fail("needs a `circuit` or a `dem`");
    }
    multiply_by_circuits(entries, table);
  }
  if (const auto rules = table.find("rule")) {
    multiply(entries, choices(*rules),
             [](StreamEntry& entry, const TomlValue& value) { entry.rule = parse_text(value, parse_rule); });
  }
  return entries;
}

bool stops_by_itself(const StreamEntry& entry) {
  const auto* circuit = std::get_if<ModularCircuit>(&entry.source);
  const bool has_shots = circuit == nullptr || circuit->shot_length != kEndless;
  return entry.stop_s || entry.max_relative_error != 0 ||
         (has_shots && (entry.stop_rules.max_shots || entry.stop_rules.max_errors));
}

}  // namespace

Workload read_workload(const Path& file, const WorkloadChanges& changes) {
  if (changes.seconds && !(*changes.seconds > 0 && *changes.seconds <= kMaxSweepSeconds)) {
    throw Error("--seconds is {}; expected more than 0 and at most {}", *changes.seconds, kMaxSweepSeconds);
  }
  if (!(changes.scale > 0)) throw Error("--scale is {}; expected more than 0", changes.scale);
  const TomlTable top = TomlTable::read(file, {"name", "seconds", "seed", "streams"});
  Workload workload{.name = file.stem(), .text = top.file_text()};
  if (const auto name = top.find("name")) workload.name = name->text();
  if (const auto seconds = top.find("seconds")) workload.seconds = seconds->number(1e-3, kMaxSweepSeconds);
  if (const auto seed = top.find("seed")) workload.seed = seed->integer(0, INT64_MAX);
  if (changes.seconds) workload.seconds = changes.seconds;
  if (changes.seed) workload.seed = changes.seed;

  const Path folder = changes.folder.value_or(std::filesystem::absolute(file).parent_path());
  size_t streams = 0;
  for (const TomlValue& value : choices(top.at("streams"))) {
    const TomlTable table = value.table({"user",
                                         "count",
                                         "distance",
                                         "modules",
                                         "p_bulk",
                                         "p_seam",
                                         "basis",
                                         "circuit",
                                         "dem",
                                         "rounds_per_shot",
                                         "trust_rounds",
                                         "rate",
                                         "start_s",
                                         "stop_s",
                                         "max_shots",
                                         "max_errors",
                                         "rule",
                                         "core",
                                         "buffer",
                                         "burst",
                                         "consumer_stall",
                                         "metadata",
                                         "noise",
                                         "seam",
                                         "p_wait",
                                         "link_every",
                                         "p_link_loss",
                                         "logged",
                                         "gaps",
                                         "estimator",
                                         "max_relative_error",
                                         "decoder_dem",
                                         "file_label",
                                         "postselected_detectors",
                                         "postselected_observables",
                                         "low_latency",
                                         "substreams",
                                         "compare_with"});
    for (StreamEntry& entry : read_entries(table, folder, changes.scale)) {
      if (!workload.seconds && !stops_by_itself(entry)) {
        table.fail(
            "these streams would never stop; give the workload `seconds`, or give them `stop_s`, or shots "
            "that end and `max_shots`, `max_errors` or `max_relative_error`");
      }
      streams += entry.count;
      if (streams > kMaxSweepStreams) {
        table.fail(fmt::format("this makes more than {} streams; split the workload", kMaxSweepStreams));
      }
      workload.entries.push_back(std::move(entry));
    }
  }
  return workload;
}

}  // namespace seamgrid
