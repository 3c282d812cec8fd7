#include "sweep/workload.h"

#include <charconv>

#include "base/error.h"
#include "base/toml_table.h"
#include "control/catalog.h"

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

/// Gives `parse`'s complaint the value's line.
template <class Parse>
auto parse_text(const TomlValue& value, Parse parse) {
  const std::string text = value.text();
  try {
    return parse(text);
  } catch (const Error& error) {
    value.fail(fmt::format("is wrong: {}", error.what()));
  }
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

/// A number of rounds, or a multiple of the distance such as "3d".
Round read_shot_length(const TomlValue& value, uint32_t distance) {
  if (!value.is_text()) return value.integer(0, kMaxShotLength);
  const std::string text = value.text();
  uint32_t multiple = 1;
  const char* rest = std::from_chars(text.data(), text.data() + text.size(), multiple).ptr;
  const std::string_view unit = text.c_str() + (rest - text.data());
  if ((unit != "d" && unit != "D") || multiple == 0 || text.size() > 9) {
    value.fail(fmt::format("is {}; expected a number of rounds without quotes, or a multiple such as \"3d\"",
                           toml_quoted(text)));
  }
  return Round{multiple} * distance;
}

void read_modules(ModularCircuit& circuit, const TomlValue& value) {
  if (!value.is_list() || value.list().size() != 2) value.fail("must be [columns, rows], such as [2, 1]");
  circuit.columns = value.list()[0].integer(1, 1000);
  circuit.rows = value.list()[1].integer(1, 1000);
}

void read_basis(ModularCircuit& circuit, const TomlValue& value) {
  const std::string text = value.text();
  circuit.basis = text.size() == 1 ? static_cast<char>(std::toupper(static_cast<uint8_t>(text[0]))) : '?';
  if (circuit.basis != 'X' && circuit.basis != 'Z') {
    value.fail(fmt::format(R"(is {}; expected "X" or "Z")", toml_quoted(text)));
  }
}

void multiply_by_circuits(std::vector<StreamEntry>& entries, const TomlTable& table) {
  const auto vary = [&](const std::vector<TomlValue>& values, auto read) {
    multiply(entries, values, [&](StreamEntry& entry, const TomlValue& value) {
      read(std::get<ModularCircuit>(entry.source), value);
    });
  };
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
  vary(choices(table.at("rounds_per_shot")), [](ModularCircuit& circuit, const TomlValue& value) {
    circuit.shot_length = read_shot_length(value, circuit.distance);
  });
}

void multiply_by_files(std::vector<StreamEntry>& entries, const TomlTable& table, const Path& folder) {
  const bool is_circuit = table.find("circuit").has_value();
  for (const char* key :
       {"distance", "modules", "p_bulk", "p_seam", "basis", is_circuit ? "dem" : "circuit"}) {
    if (const auto value = table.find(key)) value->fail("can't go with a Stim file, which fixes the model");
  }
  multiply(entries, choices(table.at(is_circuit ? "circuit" : "dem")),
           [&](StreamEntry& entry, const TomlValue& value) {
             const Path path = folder / value.text();
             if (!std::filesystem::is_regular_file(path)) {
               value.fail(fmt::format("names {}, which is no file; paths start at the workload's folder",
                                      path.string()));
             }
             entry.source = StimFile{is_circuit ? StimFile::Kind::kCircuit : StimFile::Kind::kDem, path};
             if (const auto length = table.find("rounds_per_shot")) {
               entry.stated_length = length->integer(0, kMaxShotLength);
             }
           });
}

/// The keys that take no lists.
StreamEntry read_timing(const TomlTable& table, double scale) {
  StreamEntry entry;
  if (const auto user = table.find("user")) entry.user = parse_text(*user, checked_user);
  if (const auto count = table.find("count")) entry.count = count->integer(1, kMaxSweepStreams);
  if (const auto rate = table.find("rate")) {
    entry.rate = rate->number(kLeastRate, kMostRate) * scale;
    if (*entry.rate < kLeastRate || *entry.rate > kMostRate) {
      rate->fail(fmt::format("is {} once scaled; expected {} to {}", *entry.rate, kLeastRate, kMostRate));
    }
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

std::vector<StreamEntry> read_entries(const TomlTable& table, const Path& folder, double scale) {
  std::vector<StreamEntry> entries{read_timing(table, scale)};
  if (table.find("circuit") || table.find("dem")) {
    multiply_by_files(entries, table, folder);
  } else {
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
  return entry.stop_s || (has_shots && (entry.stop_rules.max_shots || entry.stop_rules.max_errors));
}

}  // namespace

Workload read_workload(const Path& file, const WorkloadChanges& changes) {
  if (changes.seconds && !(*changes.seconds > 0 && *changes.seconds <= kMaxSweepSeconds)) {
    throw Error("--seconds is {}; expected more than 0 and at most {}", *changes.seconds, kMaxSweepSeconds);
  }
  if (!(changes.scale > 0)) throw Error("--scale is {}; expected more than 0", changes.scale);
  const TomlTable top = TomlTable::read(file, {"name", "seconds", "seed", "streams"});
  Workload workload{.name = file.stem(), .text = std::string(text_of(read_file(file)))};
  if (const auto name = top.find("name")) workload.name = name->text();
  if (const auto seconds = top.find("seconds")) workload.seconds = seconds->number(1e-3, kMaxSweepSeconds);
  if (const auto seed = top.find("seed")) workload.seed = seed->integer(0, INT64_MAX);
  if (changes.seconds) workload.seconds = changes.seconds;
  if (changes.seed) workload.seed = changes.seed;

  size_t streams = 0;
  for (const TomlValue& value : choices(top.at("streams"))) {
    const TomlTable table = value.table({"user",   "count",   "distance", "modules",   "p_bulk",
                                         "p_seam", "basis",   "circuit",  "dem",       "rounds_per_shot",
                                         "rate",   "start_s", "stop_s",   "max_shots", "max_errors",
                                         "rule",   "core",    "buffer",   "burst",     "consumer_stall"});
    for (StreamEntry& entry : read_entries(table, file.parent_path(), changes.scale)) {
      if (!workload.seconds && !stops_by_itself(entry)) {
        table.fail(
            "these streams would never stop; give the workload `seconds`, or give them `stop_s`, or shots "
            "that end and `max_shots` or `max_errors`");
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
