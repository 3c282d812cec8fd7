#include "sweep/workload.h"

#include <gmock/gmock.h>

#include "base/error.h"

namespace seamgrid {
namespace {

using testing::HasSubstr;

Workload read_text(const std::string& text, const WorkloadChanges& changes = {}) {
  const TemporaryDirectory directory;
  replace_file(directory.path() / "w.toml", bytes_of(text));
  replace_file(directory.path() / "m.dem", {});
  make_directories(directory.path() / "own");
  for (const char* name : {"d=3,p=1e-3,b=X.stim", "d=5,p=0.02,rounds=15.stim", "notes.txt"})
    replace_file(directory.path() / "own" / name, {});
  return read_workload(directory.path() / "w.toml", changes);
}

std::string complaint(const std::string& text, const WorkloadChanges& changes = {}) {
  try {
    read_text(text, changes);
  } catch (const Error& error) {
    return error.what();
  }
  return "no complaint";
}

/// A workload whose sixth line is `line`.
std::string with(const std::string& line) {
  return "seconds = 5\n[[streams]]\ndistance = 5\np_bulk = 0.001\nrounds_per_shot = 10\n" + line;
}

TEST(Workload, ListsMultiplyOutAndLengthsFollowTheDistance) {
  const Workload workload = read_text(R"(
    [[streams]]
    distance = [5, 8]
    modules = [[1, 1], [2, 2]]
    p_bulk = [0.001, 0.002, 0.003]
    rounds_per_shot = "3d"
    rule = ["plain", "correlated"]
    max_errors = 10)");
  ASSERT_EQ(workload.entries.size(), 24);
  EXPECT_EQ(std::get<ModularCircuit>(workload.entries.back().source),
            (ModularCircuit{8, 2, 2, 0.003, 0.1, 'Z', 24}));
  EXPECT_EQ(workload.entries.back().rule, Rule::kCorrelated);
  EXPECT_EQ(workload.entries.back().stop_rules.max_errors, 10);
}

TEST(Workload, TakesFilesAsEditorsSaveThem) {
  const Workload workload = read_text(
      "\xEF\xBB\xBFSeconds = 5\r\n[[Streams]]\r\nDISTANCE = 5\r\np_bulk = 1e-3\r\nBasis = 'x'\r\n"
      "rounds_per_shot = 'D'\r\nrule = 'Plain'\r\n");
  EXPECT_EQ(std::get<ModularCircuit>(workload.entries.at(0).source),
            (ModularCircuit{5, 2, 1, 0.001, 0.1, 'X', 5}));
}

TEST(Workload, TheCommandLineWins) {
  const Workload workload =
      read_text("seed = 1\n" + with("rate = 100"), {.seconds = 2, .seed = 7, .scale = 0.25});
  EXPECT_EQ(workload.seconds, 2);
  EXPECT_EQ(workload.seed, 7);
  EXPECT_EQ(workload.entries.at(0).rate, 25);
}

TEST(Workload, MistakesAreNamedWithTheirLine) {
  for (const char* line :
       {"rat = 5", "rate = 0", "rate = nan", "rate = 'fast'", "count = 0", "modules = [2]", "basis = 'Y'",
        "noise = 'sd6'", "seam = 1", "p_wait = 0.8", "p_seam = 10", "p_seam = []", "rule = 'mwpm'",
        "stop_s = 0", "burst = {every_s = 1, for_s = 1, factor = 2}", "consumer_stall = {at_s = 1}"}) {
    EXPECT_THAT(complaint(with(line)), HasSubstr("w.toml:6:")) << line;
  }
  EXPECT_THAT(complaint(with("dem = 'm.dem'")), HasSubstr("w.toml:3: `distance` can't go with a Stim file"));
  EXPECT_THAT(complaint("seconds = 1\n[[streams]]\ndem = 'gone.dem'"),
              HasSubstr("gone.dem, which is no file"));
  EXPECT_THAT(complaint(with("modules = [100, 100]")), HasSubstr("data qubits"));
  EXPECT_THAT(complaint(with("count = 20000\nbasis = ['X', 'Z']")), HasSubstr("more than 20000 streams"));
  EXPECT_THAT(complaint(with(""), {.scale = 0}), HasSubstr("--scale"));
}

TEST(Workload, AKeyOfTheWholeFileIsSentToItsTop) {
  EXPECT_THAT(complaint(with("Seed = 1")), HasSubstr("w.toml:6: `Seed` is for the whole file"));
}

TEST(Workload, RefusesShotLengthsItCannotRead) {
  for (const char* length : {"'3'", "'3x'", "'0d'", "'-1d'", "'1.5d'", "'99999999999d'", "-1", "2.5"}) {
    EXPECT_THAT(complaint("seconds = 1\n[[streams]]\ndistance = 5\np_bulk = 0.1\nrounds_per_shot = " +
                          std::string(length)),
                HasSubstr("w.toml:5:"))
        << length;
  }
}

TEST(Workload, GlobsFindFilesAndTheirNamesGiveMetadata) {
  const std::string entry = "seconds = 1\n[[streams]]\ncircuit = './own/*.stim'\n";
  const Workload workload = read_text(entry + "metadata = 'auto'");
  ASSERT_EQ(workload.entries.size(), 2);
  EXPECT_EQ(workload.entries[0].file_label, "own/d=3,p=1e-3,b=X.stim");
  EXPECT_EQ(workload.entries[0].metadata, R"({"b":"X","d":3,"p":0.001})");
  EXPECT_EQ(workload.entries[0].stated_rounds, std::nullopt);
  EXPECT_EQ(workload.entries[1].stated_rounds, 15);
  EXPECT_EQ(read_text(entry + "metadata = 'auto'\nrounds_per_shot = '3d'").entries[0].stated_rounds, 9);
  EXPECT_EQ(read_text(with("metadata = {Lab = 'B', t = [0.1, 2]}")).entries[0].metadata,
            R"({"Lab":"B","t":[0.1,2]})");

  EXPECT_THAT(complaint(entry + "metadata = 'auto'\nrounds_per_shot = 9"), HasSubstr("has rounds = 15"));
  EXPECT_THAT(complaint(entry + "rounds_per_shot = '3d'"),
              HasSubstr("w.toml:4: `rounds_per_shot` needs the file's distance"));
  EXPECT_THAT(complaint(entry + "rounds_per_shot = 0"), HasSubstr("w.toml:4:"));
  EXPECT_THAT(complaint("seconds = 1\n[[streams]]\ndem = 'm.dem'\nmetadata = 'auto'"),
              HasSubstr("not of the form"));
  for (const char* line :
       {"metadata = 'auto'", "metadata = {d = 3}", "metadata = {shots = 1}", "metadata = 5"})
    EXPECT_THAT(complaint(with(line)), HasSubstr("w.toml:6:")) << line;
}

TEST(Workload, RefusesToRunForever) {
  const std::string entry = "[[streams]]\ndistance = 5\np_bulk = 0.001\n";
  EXPECT_THAT(complaint(entry + "rounds_per_shot = 5"), HasSubstr("never stop"));
  EXPECT_THAT(complaint(entry + "rounds_per_shot = 0\nmax_shots = 1"), HasSubstr("never stop"));
  EXPECT_EQ(complaint(entry + "rounds_per_shot = 0\nstop_s = 1"), "no complaint");
}

}  // namespace
}  // namespace seamgrid
