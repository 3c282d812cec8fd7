#include "sweep/results/out_directory.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/file.h>

#include "sweep/results/stats_file.h"

namespace seamgrid {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class Out : public testing::Test {
 protected:
  void write(const char* name, const std::string& text) const { replace_file(path / name, bytes_of(text)); }
  std::string read(const char* name) const { return std::string(text_of(read_file(path / name))); }

  /// Runs as a sweep does that adds `shots` to the point "a", and returns its total.
  uint64_t extend(uint64_t shots) const {
    OutDirectory out(path);
    Tallies tallies = out.read_tallies();
    return extend(out, tallies, shots);
  }
  uint64_t extend(OutDirectory& out, Tallies& tallies, uint64_t shots) const {
    tallies.add_points({point});
    tallies.points.at("a").tally += {.shots = shots, .errors = shots / 10};
    out.write_tallies(tallies);
    return tallies.points.at("a").tally.shots;
  }
  Tallies job_with(uint64_t shots) const {
    Tallies job;
    if (shots > 0) (job.points["a"] = point).tally = {.shots = shots, .seconds = shots / 7.0};
    return job;
  }
  std::string file_of(const std::vector<Tally>& rows) const {
    std::string text = fmt::format("{}\n", kStatsHeader);
    for (const Tally& row : rows) text += stats_row(point, row);
    return text;
  }
  void overwrite(const std::string& text) const {
    write_all(open_file(path / "stats.csv", O_WRONLY | O_TRUNC), bytes_of(text), path);
  }
  bool has_file_aside() const { return std::filesystem::exists(path / "unread-stats.csv"); }
  StatsRows stats() const { return parse_stats(read("stats.csv"), {{"a", point}}).value(); }

  const TemporaryDirectory top;
  const Path path = top.path() / "out";
  const SweepPoint point{"a", "plain", {{"rounds", 5}, {"note", "\"x\", y"}}, {}, "seamgrid-plain-9"};
  const std::string foreign = "       500,         7,         0,    1.50,pymatching,abc,\"{\"\"d\"\":3}\",\n";
};

TEST_F(Out, RefusesWhatItCannotExtend) {
  const auto open = [&] { OutDirectory(path).read_tallies(); };
  {
    const OutDirectory held(path);
    EXPECT_THAT(open, ThrowsMessage<Error>(HasSubstr("another sweep")));
  }
  write("report.json", "someone else's");
  EXPECT_THAT(open, ThrowsMessage<Error>(HasSubstr("has a report.json")));
  write("stats.csv", "someone else's");
  EXPECT_THAT(open, ThrowsMessage<Error>(HasSubstr("can't be extended")));
  write("tallies.json", R"({"version": 3})");
  EXPECT_THAT(open, ThrowsMessage<Error>(HasSubstr("repeat the noise")));
  write("run.json", "");
  EXPECT_THAT(open, ThrowsMessage<Error>(HasSubstr("version 3, and this program reads up to version 2")));
  write("tallies.json", R"({"version": 1)");
  EXPECT_THAT(open, ThrowsMessage<Error>(HasSubstr("damaged")));
}

TEST_F(Out, LeavesAHardLinkedSnapshotAsItWas) {
  extend(10);
  const std::string before = read("stats.csv");
  std::filesystem::create_hard_link(path / "stats.csv", path / "snapshot.csv");
  EXPECT_EQ(extend(10), 20);
  EXPECT_EQ(read("snapshot.csv"), before);
  EXPECT_EQ(stats().ours.at("a").shots, 20);
}

TEST_F(Out, TrimsNoFailedShotsOfAHardLinkedDirectory) {
  make_directories(path);
  write("original.b8", "saved, and later");
  std::filesystem::create_hard_link(path / "original.b8", path / "snapshot.b8");
  FailedShotsFile{.shots = 1, .bytes = 5}.trim(path / "snapshot.b8");
  EXPECT_EQ(read("snapshot.b8"), "saved");
  EXPECT_EQ(read("original.b8"), "saved, and later");
}

TEST_F(Out, AppendsToAPointUnderTheNameThatItsRowsHave) {
  {
    OutDirectory out(path);
    Tallies tallies;
    (tallies.points["a"] = point).decoder += "-superseded";
    tallies.points["a"].tally = {.shots = 10};
    out.write_tallies(tallies);
  }
  const Fd as_a_pager_does = open_file(path / "stats.csv", O_RDONLY);
  EXPECT_EQ(extend(10), 20);
  EXPECT_EQ(stats().running.at("a").size(), 2);
  EXPECT_THAT(read("stats.csv"), testing::Not(HasSubstr(point.decoder + ",")));
}

TEST_F(Out, ALockOnItsFileAloneKeepsASweepOut) {
  make_directories(path);
  const Fd as_from_another_machine = open_file(path / ".sweep-lock", O_RDWR | O_CREAT);
  ASSERT_EQ(flock(as_from_another_machine.get(), LOCK_EX), 0);
  EXPECT_THAT([&] { extend(1); }, ThrowsMessage<Error>(HasSubstr("another sweep")));
  EXPECT_TRUE(std::filesystem::exists(path / ".sweep-lock"));
}

TEST_F(Out, KeepsTheUsersOwnWorkloadAndEarlierReports) {
  const OutDirectory out(path);
  write("workload.toml", "mine");
  out.add_run({}, "this run's");
  EXPECT_EQ(read("workload.toml"), "mine");
  EXPECT_EQ(read("copy-of-workload.toml"), "this run's");
  out.write_report("first");
  out.add_run({}, "");
  EXPECT_THAT(read("report-1.json"), HasSubstr("first"));
  EXPECT_EQ(out.next_run(), 3);
}

TEST_F(Out, KeepsTheUsersOwnFiguresAndRunJson) {
  make_directories(path / "analysis");
  write("run.json", R"({"version": 1})");
  EXPECT_THAT([&] { OutDirectory{path}; }, ThrowsMessage<Error>(HasSubstr("another program")));
  std::filesystem::remove(path / "run.json");
  write("timeline.png", "mine");
  write("analysis/against_noise.pdf", "mine too");
  extend(10);
  for (int run = 0; run < 2; ++run) {
    OutDirectory(path).add_run({}, "");
    write("timeline.png", "the sweep's");
  }
  EXPECT_EQ(read("copy-of-timeline.png"), "mine");
  EXPECT_EQ(read("analysis/copy-of-against_noise.pdf"), "mine too");
  EXPECT_FALSE(std::filesystem::exists(path / "copy-of-copy-of-timeline.png"));
}

TEST_F(Out, ResultsFollowARenamedDirectory) {
  OutDirectory first(path);
  Tallies tallies;
  extend(first, tallies, 100);
  std::filesystem::rename(path, top.path() / "old");
  extend(7);
  extend(first, tallies, 100);
  EXPECT_EQ(extend(0), 7);
  EXPECT_THAT(text_of(read_file(top.path() / "old/stats.csv")), HasSubstr("\n200,20,"));
}

TEST_F(Out, KeepsOthersRowsAsASpreadsheetSavesThem) {
  extend(100);
  std::string saved = "\xEF\xBB\xBF";
  for (const char c : read("stats.csv") + foreign) saved += c == '\n' ? "\r\n" : std::string(1, c);
  write("stats.csv", saved.substr(0, saved.size() - 2));
  EXPECT_EQ(extend(100), 200);
  EXPECT_EQ(stats().others, foreign);
  EXPECT_EQ(stats().ours.at("a").shots, 200);
}

TEST_F(Out, AddsAColleaguesRowsOfTheSamePointOnce) {
  extend(100);
  const Tally theirs{.shots = 50, .errors = 9, .observable_errors = {4, 0, 6}};
  write("stats.csv", read("stats.csv") + stats_row(point, theirs));
  EXPECT_EQ(extend(0), 150);
  EXPECT_EQ(extend(0), 150);
  EXPECT_EQ(stats().ours.at("a"), (Tally{.shots = 150, .errors = 19, .observable_errors = {4, 0, 6}}));
}

TEST_F(Out, LosesNoRowOfAProgramThatHoldsTheFileOpen) {
  extend(100);
  {
    const Fd sinter = open_file(path / "stats.csv", O_WRONLY | O_APPEND);
    for (int turn = 0; turn < 2; ++turn) {
      extend(100);
      write_all(sinter, bytes_of(foreign), path);
    }
  }
  EXPECT_EQ(stats().ours.at("a").shots, 300);
  EXPECT_EQ(extend(100), 400);
  EXPECT_EQ(stats().others, foreign + foreign);
  EXPECT_EQ(std::ranges::count(read("stats.csv"), '\n'), 4);
}

TEST_F(Out, LosesNoRowOfAProgramThatFoundTheFileBeforeASave) {
  extend(100);
  // It stands for a program that has looked the name up, and opens the file only after the save.
  const Fd found = open_file(path / "stats.csv", O_PATH);
  extend(100);
  write_all(open_file(fmt::format("/proc/self/fd/{}", found.get()), O_WRONLY | O_APPEND), bytes_of(foreign),
            path);
  EXPECT_EQ(extend(100), 300);
  EXPECT_EQ(stats().others, foreign);
}

TEST_F(Out, MendsARewriteThatWasCutShortAtAnyByte) {
  extend(90);
  const std::string before = read("stats.csv");
  extend(910);
  const std::string after = read("stats.csv");
  const std::string padded = before + std::string(after.size() - before.size(), '\n');
  for (size_t torn = 0; torn <= after.size(); ++torn) {
    write(".stats.csv-rewrite", padded + after);
    write("stats.csv", after.substr(0, torn) + padded.substr(torn) + foreign);
    ASSERT_EQ(read_stats_file(path / "stats.csv"), after + foreign);
    ASSERT_EQ(OutDirectory(path).read_tallies().points.at("a").tally.shots, 1000);
    ASSERT_EQ(read("stats.csv"), after + foreign);
  }
  write(".stats.csv-rewrite", padded + after);
  const std::string saved_since = fmt::format("{}\n{}{}", kStatsHeader, foreign, foreign);
  write("stats.csv", saved_since);
  EXPECT_EQ(read_stats_file(path / "stats.csv"), saved_since);
}

TEST_F(Out, TakesInOthersRowsThoughOurLastSaveDidNotReachTheFile) {
  extend(100);
  const std::string before = read("stats.csv");
  extend(100);
  const std::string stale = before + stats_row(point, {.shots = 30});
  write_all(open_file(path / "stats.csv", O_WRONLY | O_TRUNC), bytes_of(stale), path);
  EXPECT_EQ(extend(0), 230);
}

TEST_F(Out, AFetchKeepsOthersRowsOfItsPoints) {
  const auto fetch = [&](uint64_t shots) {
    Tallies counted;
    counted.add_points({point});
    counted.points.at("a").tally.shots = shots;
    OutDirectory(path).replace_tallies(counted, counted);
    return stats().ours.at("a").shots;
  };
  fetch(1000);
  write("stats.csv", read("stats.csv") + stats_row(point, {.shots = 50}));
  EXPECT_EQ(fetch(1000), 1050);
  EXPECT_EQ(fetch(2000), 2050);
  const std::string text = read("stats.csv");
  const size_t rows = text.find('\n') + 1;
  const std::string sorted = text.substr(0, rows) + stats_row(point, {.shots = 1050}) + text.substr(rows);
  write_all(open_file(path / "stats.csv", O_WRONLY | O_TRUNC), bytes_of(sorted), path);
  EXPECT_EQ(fetch(2000), 3100) << "a row above ours is as long as ours was a save ago";
}

TEST_F(Out, AFetchKeepsWhatAnEarlierOneHadMoreOf) {
  Tallies counted;
  counted.add_points({point});
  for (const uint64_t shots : {1000, 10, 0, 2000}) {
    counted.points.at("a").tally.shots = shots;
    EXPECT_EQ(OutDirectory(path).replace_tallies(counted, counted), shots < 1000);
    EXPECT_EQ(stats().ours.at("a").shots, std::max<uint64_t>(shots, 1000));
  }
  EXPECT_TRUE(OutDirectory(path).replace_tallies({}, {}));
  EXPECT_EQ(stats().ours.at("a").shots, 2000);
}

TEST_F(Out, AFetchCountsTheRowsOfALaterFetchOnce) {
  const Tallies job = job_with(2000);
  for (const uint64_t first : {0, 1000}) {
    const Tally start = first == 0 ? Tally() : job_with(first).points.at("a").tally;
    const Tally whole = job.points.at("a").tally;
    for (const std::string& later : {file_of({whole}), file_of({start, whole.since(start)}),
                                     file_of({job_with(1500).points.at("a").tally})}) {
      for (const bool is_held_open : {false, true}) {
        std::filesystem::remove_all(path);
        OutDirectory(path).replace_tallies(job_with(first), job_with(first));
        overwrite(later);
        const Fd pager = is_held_open ? open_file(path / "stats.csv", O_RDONLY) : Fd();
        OutDirectory out(path);
        out.replace_tallies(job_with(first), job);  // Its first run, and then its second.
        EXPECT_FALSE(out.replace_tallies(job, job));
        EXPECT_EQ(stats().ours.at("a").shots, 2000) << first << later;
        EXPECT_EQ(out.read_tallies().points.at("a").tally.shots, 2000) << first << later;
        EXPECT_EQ(has_file_aside(), later.find("\n1500,") != std::string::npos) << first << later;
      }
    }
  }
}

TEST_F(Out, AFetchKnowsTheRowsThatAnotherAppended) {
  const Path other = top.path() / "other";
  for (const Path& each : {path, other}) OutDirectory(each).replace_tallies(job_with(1000), job_with(1000));
  const Fd pager = open_file(other / "stats.csv", O_RDONLY);
  OutDirectory(other).replace_tallies(job_with(1500), job_with(1500));
  overwrite(std::string(text_of(read_file(other / "stats.csv"))));
  ASSERT_EQ(stats().running.at("a").size(), 2);
  OutDirectory(path).replace_tallies(job_with(2000), job_with(2000));
  EXPECT_EQ(stats().ours.at("a").shots, 2000);

  overwrite(read("stats.csv") + stats_row(point, job_with(3000).points.at("a").tally));
  OutDirectory(path).replace_tallies(job_with(3000), job_with(3000));
  EXPECT_EQ(stats().ours.at("a").shots, 3000);
}

TEST_F(Out, AFetchTakesInOthersRowsBetweenThoseThatItAppends) {
  OutDirectory(path).replace_tallies(job_with(1000), job_with(1000));
  const Fd sinter = open_file(path / "stats.csv", O_WRONLY | O_APPEND);
  for (uint64_t turn = 1; turn <= 5; ++turn) {
    write_all(sinter, bytes_of(stats_row(point, {.shots = 10, .seconds = 0.25})), path);
    Tallies job = job_with(1000 + 500 * turn);
    OutDirectory(path).replace_tallies(job, job);
    job.points.at("a").tally.seconds += 1;
    OutDirectory(path).replace_tallies(job, job);
    EXPECT_EQ(stats().ours.at("a").shots, 1000 + 510 * turn);
  }
  EXPECT_FALSE(has_file_aside());
}

TEST_F(Out, AFetchKeepsARowThatOnlyHasTheCountsOfTheJobsGain) {
  OutDirectory(path).replace_tallies(job_with(1000), job_with(1000));
  overwrite(read("stats.csv") + stats_row(point, {.shots = 1000, .seconds = 3}));
  OutDirectory(path).replace_tallies(job_with(2000), job_with(2000));
  EXPECT_EQ(stats().ours.at("a").shots, 3000);
  EXPECT_FALSE(has_file_aside());
}

TEST_F(Out, KeepsAsideRowsThatWereAddedToAnOlderView) {
  for (const uint64_t theirs : {150, 300, 500}) {
    for (const bool is_running : {false, true}) {
      for (const bool is_held_open : {false, true}) {
        std::filesystem::remove_all(path);
        extend(100);
        const std::string edited = read("stats.csv") + stats_row(point, {.shots = theirs}) + foreign;
        extend(300);
        OutDirectory out(path);
        Tallies tallies = out.read_tallies();
        extend(out, tallies, 0);
        overwrite(edited);
        const Fd pager = is_held_open ? open_file(path / "stats.csv", O_RDONLY) : Fd();
        if (!is_running) tallies = out.read_tallies();
        EXPECT_EQ(extend(out, tallies, 0), 400);
        ASSERT_TRUE(has_file_aside());
        EXPECT_EQ(read("unread-stats.csv"), edited);
        EXPECT_EQ(read("stats.csv"), file_of({{.shots = 400, .errors = 40}}) + foreign);
      }
    }
  }
}

TEST_F(Out, KeepsAsideRowsThatOnlyHaveOurCounts) {
  for (const uint64_t theirs : {1000, 2000}) {
    std::filesystem::remove_all(path);
    OutDirectory(path).replace_tallies(job_with(1000), job_with(1000));
    const std::string edited = read("stats.csv") + stats_row(point, {.shots = theirs, .seconds = 3});
    OutDirectory(path).replace_tallies(job_with(2000), job_with(2000));
    overwrite(edited);
    EXPECT_EQ(extend(0), 2000);
    ASSERT_TRUE(has_file_aside());
    EXPECT_EQ(read("unread-stats.csv"), edited);
  }
}

TEST_F(Out, TakesInRowsThatAreSortedCombinedOrAppendedAmidASave) {
  const Tally first{.shots = 100, .errors = 10};
  const Tally gain{.shots = 300, .errors = 30};
  const Tally ours = Tally(first) += gain;
  const Tally theirs{.shots = 50, .errors = 1};
  for (const std::string& text : {file_of({theirs, ours}), file_of({Tally(ours) += theirs}),
                                  file_of({first, theirs, gain}), file_of({first, gain, theirs}),
                                  file_of({Tally(ours) += {.shots = 20}, theirs.since({.shots = 20})})}) {
    for (const bool is_running : {false, true}) {
      std::filesystem::remove_all(path);
      extend(100);
      OutDirectory out(path);
      Tallies tallies = out.read_tallies();
      extend(out, tallies, 300);
      overwrite(text);
      if (!is_running) tallies = out.read_tallies();
      EXPECT_EQ(extend(out, tallies, 0), 450) << text;
      EXPECT_FALSE(has_file_aside()) << text;
    }
  }
}

TEST_F(Out, KeepsOthersRowsWhateverTheColumns) {
  extend(100);
  const std::string saved =
      "note,errors,shots,discards,seconds,decoder,strong_id,json_metadata\n"
      "mine,10,100,0,0,seamgrid-plain-9,a,{}\n"
      "\"Bob's, from May\",1,50,0,0,seamgrid-plain-9,a,{}\n"
      ",,,,,,,\n"
      "a row that was cut,7\n"
      ",7,500,0,1.50,pymatching,abc,\"{\"\"d\"\": 3}\"\n";
  write("stats.csv", saved);
  EXPECT_EQ(extend(100), 250);
  EXPECT_EQ(stats().others, "500,7,0,1.50,pymatching,abc,\"{\"\"d\"\": 3}\",\n");
  EXPECT_EQ(read("unread-stats.csv"), saved);
}

TEST_F(Out, ReadsAppendedRowsByTheirOwnHeader) {
  extend(100);
  overwrite(read("stats.csv") +
            fmt::format("note,{}\nBob's,{}", kStatsHeader, stats_row(point, {.shots = 50})));
  EXPECT_EQ(extend(0), 150);
  EXPECT_EQ(read("stats.csv"), file_of({{.shots = 150, .errors = 10}}));
}

TEST_F(Out, TakesNoOthersRowForOursThatCannotBeRead) {
  extend(100);
  const std::string saved =
      file_of({{.shots = 500, .errors = 50}}) + "1.00E+02,10,0,0,seamgrid-plain-9,a,{},\n";
  overwrite(saved);
  EXPECT_EQ(extend(0), 100);
  EXPECT_EQ(read("unread-stats.csv"), saved);
}

TEST_F(Out, DropsASpreadsheetsEmptyRows) {
  extend(100);
  write("stats.csv", read("stats.csv") + ",,,,,,,\r\n");
  extend(100);
  EXPECT_EQ(read("stats.csv"), file_of({{.shots = 200, .errors = 20}}));
}

TEST_F(Out, SetsAsideAFileInAnotherFormat) {
  extend(100);
  write("stats.csv", "shots;errors\n100;10\n");
  EXPECT_EQ(extend(100), 200);
  EXPECT_EQ(read("unread-stats.csv"), "shots;errors\n100;10\n");
  EXPECT_EQ(stats().ours.at("a").shots, 200);
}

TEST_F(Out, APointSupersedesOnlyOtherExperimentsWithoutALength) {
  SweepPoint current = point;
  current.metadata["noise_id"] = "0123456789ab-7";
  current.experiment = R"({"core": 5})";
  const SweepPoint twin = current.without_length();
  SweepPoint other = twin;
  other.strong_id = "b";
  for (const bool is_other_later : {false, true}) {
    Tallies tallies;
    tallies.add_points({current});
    tallies.add_points({is_other_later ? twin : other});
    tallies.add_points({is_other_later ? other : twin});
    tallies.add_points({current});
    EXPECT_FALSE(tallies.points.at(twin.strong_id).superseded);
    EXPECT_EQ(tallies.points.at(twin.strong_id).decoder, point.decoder);
    EXPECT_TRUE(tallies.points.at("b").superseded);
  }
}

TEST_F(Out, APointOfOtherIdButTheSameLabelsIsSetApart) {
  SweepPoint later = point;
  later.strong_id = "b";
  Tallies tallies;
  tallies.add_points({point});
  tallies.points.at("a").tally.shots = 5;
  tallies.add_points({later});
  EXPECT_TRUE(tallies.points.at("a").superseded);
  EXPECT_NE(tallies.points.at("a").decoder, later.decoder);
  tallies.add_points({point});
  EXPECT_EQ(tallies.points.at("a").decoder, point.decoder);
  EXPECT_EQ(tallies.points.at("a").tally.shots, 5);
  EXPECT_TRUE(tallies.points.at("b").superseded);
}

}  // namespace
}  // namespace seamgrid
