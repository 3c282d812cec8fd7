#include "sweep/results/out_directory.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/file.h>

#include <numeric>
#include <random>

#include "sweep/results/stats_file.h"

namespace seamgrid {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;
using Rows = OutDirectory::Rows;

class Out : public testing::Test {
 protected:
  void write(const char* name, const std::string& text) const { replace_file(path / name, bytes_of(text)); }
  std::string read(const char* name) const { return std::string(text_of(read_file(path / name))); }

  /// Runs as a sweep does that adds `shots` to the point "a", and returns its total.
  uint64_t extend(uint64_t shots) {
    OutDirectory out(path);
    Tallies tallies = out.read_tallies();
    ++run.number;
    return extend(out, tallies, shots);
  }
  void count(Tallies& tallies, uint64_t shots) const {
    tallies.add_points({point});
    const Tally gain{.shots = shots, .errors = shots / 10};
    tallies.points.at("a").tally += gain;
    tallies.own["a"][run.label()].counted += gain;
  }
  uint64_t extend(OutDirectory& out, Tallies& tallies, uint64_t shots, Rows rows = Rows::kMerge) const {
    count(tallies, shots);
    out.write_stats(tallies, rows);
    return tallies.points.at("a").tally.shots;
  }
  /// Fetches a job whose runs had these totals, and says if the directory had more.
  bool fetch(const std::vector<uint64_t>& totals, const Path& into = {}) const {
    OutDirectory out(into.empty() ? path : into);
    Tallies tallies = out.read_tallies();
    bool had_more = false;
    for (uint32_t number = 1; number <= totals.size(); ++number) {
      Tallies job;
      const uint64_t shots = totals[number - 1];
      if (shots > 0) (job.points["a"] = point).tally = {.shots = shots, .errors = shots / 10};
      had_more = tallies.take_count({.seed = 7, .number = number}, job);
      out.write_tallies(tallies);
    }
    out.write_stats(tallies, Rows::kMerge);
    return had_more;
  }
  /// A row of the point from another directory's run, or without a label.
  std::string row_of(const std::string& label, uint64_t shots) const {
    std::vector<ShotLabel> labels;
    if (!label.empty()) labels.push_back(ShotLabel::of(label, 0, shots));
    return StatsRow::of(point, {.shots = shots, .errors = shots / 5}, labels).line();
  }
  /// As `sinter combine` does for the point's rows.
  std::string combined(const std::string& text, bool strips = false) const {
    Tally sum;
    std::map<ShotLabel, uint64_t> counts;
    for (const StatsRow& row : parse_stats(text).rows) {
      sum += row.tally;
      for (const ShotLabel& label : row.labels)
        counts[ShotLabel::of(label.run, label.from, label.to)] += label.shots;
    }
    std::vector<ShotLabel> labels;
    for (const auto& [label, shots] : counts) labels.emplace_back(label).shots = shots;
    return header + StatsRow::of(point, sum, strips ? std::vector<ShotLabel>() : labels).line();
  }
  /// Makes the directory as a release without labels left it.
  void store_unlabelled(uint64_t own, uint64_t added, const std::string& rows) const {
    std::filesystem::remove_all(path);
    make_directories(path);
    Tallies tallies;
    (tallies.points["a"] = point).tally = {.shots = own + added, .errors = (own + added) / 5};
    nlohmann::json json = stored_form(tallies);
    json.erase("own");
    json["version"] = 2;
    json["added"]["a"] = json["points"]["a"]["tally"];
    json["added"]["a"].update({{"shots", added}, {"errors", added / 5}});
    write("tallies.json", json.dump());
    write("run.json", R"({"version": 2, "runs": [{"seed": 7, "run": 1}, {"seed": 7, "run": 2}]})");
    write("stats.csv", header + rows);
  }
  void overwrite(const std::string& text) const {
    write_all(open_file(path / "stats.csv", O_WRONLY | O_TRUNC), bytes_of(text), path);
  }
  bool has_file_aside() const { return std::filesystem::exists(path / "unread-stats.csv"); }
  /// The sum of the point's rows, in a file that sinter can read.
  Tally listed() const {
    const StatsTable table = parse_stats(read("stats.csv"));
    EXPECT_TRUE(table.is_clean);
    Tally sum;
    for (const StatsRow& row : table.rows) sum += row.strong_id == "a" ? row.tally : Tally();
    return sum;
  }
  std::string others() const {
    std::string lines;
    for (const StatsRow& row : parse_stats(read("stats.csv")).rows)
      lines += row.strong_id == "a" ? "" : row.line();
    return lines;
  }
  size_t row_count() const { return parse_stats(read("stats.csv")).rows.size(); }

  RunIdentity run{.seed = 1, .number = 0};
  const std::string header = fmt::format("{}\n", kStatsHeader);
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
  write("tallies.json", R"({"version": 5})");
  EXPECT_THAT(open, ThrowsMessage<Error>(HasSubstr("repeat the noise")));
  write("run.json", "");
  EXPECT_THAT(open, ThrowsMessage<Error>(HasSubstr("version 5, and this program reads up to version 4")));
  write("tallies.json", R"({"version": 1)");
  EXPECT_THAT(open, ThrowsMessage<Error>(HasSubstr("damaged")));
}

TEST_F(Out, LeavesAHardLinkedSnapshotAsItWas) {
  extend(10);
  const std::string before = read("stats.csv");
  std::filesystem::create_hard_link(path / "stats.csv", path / "snapshot.csv");
  EXPECT_EQ(extend(10), 20);
  EXPECT_EQ(read("snapshot.csv"), before);
  EXPECT_EQ(listed().shots, 20);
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
    count(tallies, 10);
    tallies.points["a"].decoder += "-superseded";
    out.write_stats(tallies, Rows::kMerge);
  }
  const Fd as_a_pager_does = open_file(path / "stats.csv", O_RDONLY);
  EXPECT_EQ(extend(10), 20);
  EXPECT_EQ(row_count(), 2);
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
  EXPECT_EQ(out.next_run({}), 3);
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
  EXPECT_EQ(others(), foreign);
  EXPECT_EQ(listed().shots, 200);
}

TEST_F(Out, AddsAColleaguesRowsOfTheSamePointOnce) {
  extend(100);
  const Tally theirs{.shots = 50, .errors = 9, .observable_errors = {4, 0, 6}};
  write("stats.csv", read("stats.csv") + StatsRow::of(point, theirs, {ShotLabel::of("bob", 0, 50)}).line());
  EXPECT_EQ(extend(0), 150);
  EXPECT_EQ(extend(0), 150);
  EXPECT_EQ(listed(), (Tally{.shots = 150, .errors = 19, .observable_errors = {4, 0, 6}}));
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
  EXPECT_EQ(listed().shots, 300);
  EXPECT_EQ(extend(100), 400);
  EXPECT_EQ(others(), foreign + foreign);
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
  EXPECT_EQ(others(), foreign);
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
  const std::string stale = before + row_of("bob", 30);
  write_all(open_file(path / "stats.csv", O_WRONLY | O_TRUNC), bytes_of(stale), path);
  EXPECT_EQ(extend(0), 230);
}

TEST_F(Out, WhileItRunsItOnlyAppendsAndAtTheEndItMerges) {
  OutDirectory out(path);
  Tallies tallies;
  std::string before;
  for (uint64_t turn = 1; turn <= 5; ++turn) {
    extend(out, tallies, 100, Rows::kAppend);
    EXPECT_TRUE(read("stats.csv").starts_with(before));
    before = read("stats.csv");
    EXPECT_EQ(listed().shots, 100 * turn);
    EXPECT_EQ(row_count(), turn);
  }
  extend(out, tallies, 0);
  EXPECT_EQ(
      read("stats.csv"),
      header + StatsRow::of(point, {.shots = 500, .errors = 50}, {ShotLabel::of("1.0", 0, 500)}).line());
}

TEST_F(Out, AHugeFileIsMergedWhileItRuns) {
  OutDirectory out(path);
  Tallies tallies;
  extend(out, tallies, 170, Rows::kAppend);
  std::string padded = header;
  for (uint64_t shot = 0; shot < 170; ++shot) {
    padded.append(100000, ' ');
    padded += StatsRow::of(point, {.shots = 1}, {ShotLabel::of(run.label(), shot, shot + 1)}).line();
  }
  overwrite(padded);
  EXPECT_EQ(extend(out, tallies, 100, Rows::kAppend), 270);
  EXPECT_EQ(row_count(), 1);
}

TEST_F(Out, AFetchKeepsOthersRowsOfItsPoints) {
  fetch({1000});
  overwrite(read("stats.csv") + row_of("bob", 50));
  fetch({1000});
  EXPECT_EQ(listed().shots, 1050);
  fetch({2000});
  EXPECT_EQ(listed().shots, 2050);
  overwrite(header + row_of("cy", 1050) + read("stats.csv").substr(header.size()));
  fetch({2000});
  EXPECT_EQ(listed().shots, 3100) << "a row above ours is as long as ours was a save ago";
}

TEST_F(Out, AFetchKeepsWhatAnEarlierOneHadMoreOf) {
  for (const uint64_t shots : {1000, 10, 0, 2000}) {
    EXPECT_EQ(fetch({shots}), shots < 1000);
    EXPECT_EQ(listed().shots, std::max<uint64_t>(shots, 1000));
  }
}

TEST_F(Out, AFetchCountsTheRowsOfALaterFetchOnce) {
  const Path later = top.path() / "later";
  for (const uint64_t first : {0, 500, 1000}) {
    for (const uint64_t second : {1500, 2000}) {
      for (const bool is_held_open : {false, true}) {
        for (const Path& each : {path, later}) {
          std::filesystem::remove_all(each);
          fetch({first}, each);
        }
        const Fd pager = is_held_open ? open_file(later / "stats.csv", O_RDONLY) : Fd();
        fetch({1000, second}, later);
        overwrite(std::string(text_of(read_file(later / "stats.csv"))));
        EXPECT_FALSE(fetch({1000, 2000}));
        EXPECT_EQ(listed(), (Tally{.shots = 2000, .errors = 200}));
        EXPECT_FALSE(has_file_aside());
      }
    }
  }
}

TEST_F(Out, AFetchKeepsCombinedRowsAsTheJobGoesOn) {
  fetch({500});
  overwrite(combined(read("stats.csv") + row_of("bob", 50)));
  fetch({1000});
  overwrite(combined(read("stats.csv") + row_of("cy", 1000)));
  fetch({1000, 3000});
  EXPECT_EQ(listed(), (Tally{.shots = 4050, .errors = 510}));
  EXPECT_FALSE(has_file_aside());
}

TEST_F(Out, AFetchFollowsAJobWhoseEarlierRunHasChanged) {
  fetch({1000});
  OutDirectory out(path);
  Tallies tallies = out.read_tallies();
  Tallies job;
  (job.points["a"] = point).tally = {.shots = 1100, .errors = 90};
  tallies.take_count({.seed = 7, .number = 2}, job);
  out.write_stats(tallies, Rows::kMerge);
  EXPECT_EQ(listed(), job.points["a"].tally);
}

TEST_F(Out, KeepsRowsThatWereAddedToAnOlderViewOrTookItsPlace) {
  for (const uint64_t theirs : {150, 300, 400, 500}) {
    for (const bool has_older_view : {false, true}) {
      for (const bool is_held_open : {false, true}) {
        std::filesystem::remove_all(path);
        extend(100);
        const std::string edited =
            (has_older_view ? read("stats.csv") : header) + row_of("bob", theirs) + foreign;
        extend(300);
        overwrite(edited);
        const Fd pager = is_held_open ? open_file(path / "stats.csv", O_RDONLY) : Fd();
        EXPECT_EQ(extend(0), 400 + theirs);
        EXPECT_EQ(listed(), (Tally{.shots = 400 + theirs, .errors = 40 + theirs / 5}));
        EXPECT_EQ(others(), foreign);
        EXPECT_FALSE(has_file_aside());
      }
    }
  }
}

TEST_F(Out, SplitsACombinedRowOfARunThatWasKilledAfterItsLastRow) {
  {
    OutDirectory out(path);
    Tallies tallies;
    for (int turn = 0; turn < 2; ++turn) extend(out, tallies, 100, Rows::kAppend);
    count(tallies, 30);
    out.write_tallies(tallies);
  }
  overwrite(combined(read("stats.csv") + row_of("bob", 50)));
  EXPECT_EQ(extend(0), 280);
  EXPECT_EQ(listed(), (Tally{.shots = 280, .errors = 33}));
  EXPECT_FALSE(has_file_aside());
}

TEST_F(Out, CountsNoCopyOfItsOwnRowsOrOfOthers) {
  extend(100);
  const std::string own = read("stats.csv").substr(header.size());
  overwrite(combined(header + own + own));
  EXPECT_EQ(extend(0), 100);
  overwrite(header + own + header + own);
  EXPECT_EQ(extend(0), 100);
  EXPECT_FALSE(has_file_aside()) << "tallies.json has all that went";
  overwrite(header + row_of("bob", 50) + own + row_of("bob", 80));
  EXPECT_EQ(extend(0), 180);
  EXPECT_EQ(listed().shots, 180);
}

TEST_F(Out, SetsAsideRowsThatMayHaveItsOwnShots) {
  extend(100);
  const std::string own = read("stats.csv");
  const std::string bobs = row_of("bob", 50);
  const std::string cut_before_labels = own.substr(header.size(), own.rfind(",\"{") + 1 - header.size());
  const std::array texts{combined(own + bobs, /*strips=*/true),
                         combined(own + own + bobs),
                         combined(header + row_of("1.1", 60) + bobs),
                         own + row_of("1.1", 200),
                         own + cut_before_labels,
                         own + combined(own + bobs, /*strips=*/true).substr(header.size()),
                         combined(own + row_of("", 50)),
                         own + row_of("", 1),
                         own + combined(bobs + bobs).substr(header.size())};
  for (const std::string& text : texts) {
    overwrite(text);
    EXPECT_EQ(extend(0), 100) << text;
    EXPECT_EQ(read("stats.csv"), own);
    EXPECT_EQ(read("unread-stats.csv"), text);
    std::filesystem::remove(path / "unread-stats.csv");
  }
}

TEST_F(Out, KeepsBareRowsThatAnEarlierReleaseHadCountedButTakesNoMore) {
  {
    OutDirectory out(path);
    Tallies tallies;
    extend(out, tallies, 100);
    tallies.points.at("a").tally += {.shots = 50, .errors = 10};
    out.write_tallies(tallies);
  }
  overwrite(read("stats.csv") + row_of("", 50));
  EXPECT_EQ(extend(100), 250);
  overwrite(combined(read("stats.csv")));
  EXPECT_EQ(extend(100), 350);
  EXPECT_FALSE(has_file_aside());
  overwrite(read("stats.csv") + row_of("", 50));
  EXPECT_EQ(extend(0), 300);
  EXPECT_TRUE(has_file_aside());
}

TEST_F(Out, ANewPointStartsFromNoRowWithoutALabel) {
  OutDirectory(path).write_tallies({});
  write("stats.csv", header + row_of("", 900) + row_of("bob", 50));
  Tallies tallies = OutDirectory(path).read_tallies();
  tallies.add_points({point});
  EXPECT_EQ(tallies.points.at("a").tally.shots, 50);
  EXPECT_EQ(extend(100), 150);
  EXPECT_THAT(read("unread-stats.csv"), HasSubstr(row_of("", 900)));
}

TEST_F(Out, NamesTheLineOfEachRowThatItLeavesOut) {
  extend(100);
  overwrite(read("stats.csv") + foreign + row_of("", 50) + "5,6,0,0,d,z,{},\n");
  const std::string why = read_listing(path).left_out;
  EXPECT_THAT(why, HasSubstr("in line 4, with shots without a label"));
  EXPECT_THAT(why, HasSubstr("in line 5: its 6 errors and 0 discards are more than its 5 shots"));
}

TEST_F(Out, CountsRightWhereverACrashCutsAnAppendedRow) {
  extend(100);
  const size_t start = read("stats.csv").size();
  {
    const Fd pager = open_file(path / "stats.csv", O_RDONLY);
    extend(200);
  }
  const std::string text = read("stats.csv");
  const Tallies tallies = OutDirectory(path).read_tallies();
  const std::string whole = listing_of(parse_stats(text), tallies).whole;
  for (size_t size = start; size <= text.size(); ++size)
    ASSERT_EQ(listing_of(parse_stats(text.substr(0, size)), tallies).whole, whole) << text.substr(0, size);
}

TEST_F(Out, AnyEditsThatKeepTheLabelsCountEachShotOnce) {
  std::mt19937 random(1);
  for (int history = 0; history < 5; ++history) {
    std::filesystem::remove_all(path);
    OutDirectory out(path);
    Tallies tallies;
    extend(out, tallies, 10);
    std::vector<std::string> views{read("stats.csv")};
    for (int step = 0; step < 40; ++step) {
      const std::string older = views[random() % views.size()];
      const std::string theirs = row_of(fmt::format("bob{}", random() % 20), 5 + random() % 3 * 5);
      const std::string now = read("stats.csv");
      const std::array edits{now + theirs, older + theirs, now + older, combined(now + theirs),
                             combined(now + older)};
      overwrite(edits[random() % edits.size()]);
      run.number += random() % 3 == 0;
      extend(out, tallies, 10 * (random() % 3), random() % 4 == 0 ? Rows::kMerge : Rows::kAppend);
      std::map<std::string, uint64_t> shots;
      for (const StatsRow& row : parse_stats(views.emplace_back(read("stats.csv"))).rows) {
        for (const ShotLabel& label : row.labels)
          ASSERT_EQ(std::exchange(shots[label.run], label.to), label.from);
      }
      Tally wanted = sum_of(tallies.own_of("a"));
      for (const auto& [label, count] : shots)
        wanted += label.starts_with("bob") ? Tally{.shots = count, .errors = count / 5} : Tally();
      ASSERT_EQ(listed(), wanted);
      ASSERT_EQ(tallies.points.at("a").tally, wanted);
      std::filesystem::remove(path / "unread-stats.csv");
    }
  }
}

TEST_F(Out, LabelsTheRowsOfAnEarlierRelease) {
  const std::string fetched_gain = "200,40,0,1.2340,seamgrid-plain-9,a,{},\n";
  for (const auto& [added, rows, total, is_aside] :
       std::vector<std::tuple<uint64_t, std::string, uint64_t, bool>>{
           {0, row_of("", 100), 100, false},
           {0, row_of("", 60) + row_of("", 40) + row_of("", 100), 200, false},
           {0, row_of("", 500) + row_of("", 100), 600, false},
           {0, row_of("bob", 100), 200, false},
           {50, row_of("", 150) + row_of("bob", 20), 170, false},
           {50, row_of("", 100) + row_of("bob", 50), 150, false},
           {50, "", 150, false},
           {0, row_of("", 500), 100, true},
           {0, row_of("", 100) + fetched_gain, 100, true}}) {
    store_unlabelled(100, added, rows + foreign);
    const std::string stored = read("tallies.json");
    EXPECT_EQ(OutDirectory(path).read_tallies().points.at("a").tally.shots, total) << rows;
    EXPECT_EQ(read("stats.csv"), header + rows + foreign) << "reading changes nothing";
    for (int tries = 0; tries < 2; ++tries) {
      write("tallies.json", stored);  // A crash came between the rows and the tallies.
      EXPECT_EQ(extend(0), total) << rows;
      EXPECT_EQ(listed(), (Tally{.shots = total, .errors = total / 5})) << rows;
    }
    EXPECT_THAT(read("stats.csv"), HasSubstr("run:7.1:0-100"));
    EXPECT_EQ(others(), foreign);
    EXPECT_EQ(has_file_aside(), is_aside) << rows;
  }
}

TEST_F(Out, LabelsAnEarlierReleasesRowsWhileAnotherProgramHasThemOpen) {
  store_unlabelled(100, 0, row_of("", 100));
  const Fd sinter = open_file(path / "stats.csv", O_WRONLY | O_APPEND);
  EXPECT_EQ(extend(10), 110);
  write_all(sinter, bytes_of(foreign), path);
  EXPECT_EQ(listed().shots, 110);
  EXPECT_EQ(read("unread-stats.csv"), header + row_of("", 100) + foreign);
}

TEST_F(Out, SetsAsideAnyRowThatSinterCannotRead) {
  extend(100);
  const std::string own = read("stats.csv");
  const std::string odd_but_sound =
      "1,0,0,0,a b,x,\"{\"\"bias\"\":Infinity}\",\"{\"\"run:\"\":-1}\"\n0,0,0,0,d,y,7\n";
  const std::string sound = own + foreign + odd_but_sound;
  for (const std::string& row : std::vector<std::string>{
           "5000,12,0,0.310,pymatching,9c41e07b", "5,1,0,0,d,z,\"{\"\"d\"\":", "5,1,0,0,d,z,{,\n",
           "5,6,0,0,d,z,{},\n", "5,1,0,nan,d,z,{},\n", "5,1,0,0,d,z,-NaN,\n", "5,1,0,0,d,z,\xEF\xBB\xBF{},\n",
           "5e3,1,0,0,d,z,{},\n", "5,1,0,0,d,z,{},[]\n", "5,1,0,0,\xff,z,{},\n",
           "5,1,0,0,d,z,{},\"{\"\"k\"\":0.5}\"\n", "5,1,0,0,d,z, \"{}\"x,\n",
           "5,1,0,0,d,z,{},5,1,0,0,d,z,{},\n", "5,1,0,0,another,abc,{},\n", std::string(300, '\0'),
           "5,1,0,0,d,z," + std::string(100000, '[') + ",\n"}) {
    overwrite(sound + row);
    EXPECT_EQ(extend(0), 100);
    EXPECT_EQ(read("stats.csv"), sound);
    EXPECT_EQ(read("unread-stats.csv"), sound + row);
    std::filesystem::remove(path / "unread-stats.csv");
  }
}

TEST_F(Out, KeepsOthersRowsWhateverTheColumns) {
  extend(100);
  const std::string saved =
      "note,errors,shots,discards,seconds,decoder,strong_id,json_metadata,custom_counts\n"
      "mine,10,100,0,0,seamgrid-plain-9,a,{},\"{\"\"run:1.1:0-100\"\":100}\"\n"
      "\"Bob's, from May\",1,50,0,0,seamgrid-plain-9,a,{},\"{\"\"run:bob:0-50\"\":50}\"\n"
      ",,,,,,,\n"
      "a row that was cut,7\n"
      ",7,500,0,1.50,pymatching,abc,\"{\"\"d\"\": 3}\"\n";
  write("stats.csv", saved);
  EXPECT_EQ(extend(100), 250);
  EXPECT_EQ(others(), "500,7,0,1.50,pymatching,abc,\"{\"\"d\"\": 3}\",\n");
  EXPECT_EQ(read("unread-stats.csv"), saved);
}

TEST_F(Out, ReadsAppendedRowsByTheirOwnHeader) {
  extend(100);
  overwrite(read("stats.csv") + "note," + header + "Bob's," + row_of("bob", 50));
  EXPECT_EQ(extend(0), 150);
  EXPECT_EQ(listed(), (Tally{.shots = 150, .errors = 20}));
}

TEST_F(Out, TakesNoOthersRowForOursThatCannotBeRead) {
  extend(100);
  const std::string saved = header + row_of("", 500) + "1.00E+02,10,0,0,seamgrid-plain-9,a,{},\n";
  overwrite(saved);
  EXPECT_EQ(extend(0), 100);
  EXPECT_EQ(read("unread-stats.csv"), saved);
}

TEST_F(Out, DropsASpreadsheetsEmptyRows) {
  extend(100);
  write("stats.csv", read("stats.csv") + ",,,,,,,\r\n");
  extend(100);
  EXPECT_EQ(listed().shots, 200);
  EXPECT_FALSE(has_file_aside());
}

TEST_F(Out, ThousandsOfRunsMakeNoFieldTooLongForSinter) {
  OutDirectory out(path);
  Tallies tallies;
  for (run.seed = UINT64_MAX; run.number < 5000; ++run.number) count(tallies, 10);
  out.write_stats(tallies, Rows::kAppend);
  EXPECT_EQ(listed().shots, 50000);
}

TEST_F(Out, ANewPointStartsFromOthersRowsOfIt) {
  OutDirectory(path).write_tallies({});
  write("stats.csv", header + row_of("9.1", 900));
  Tallies tallies = OutDirectory(path).read_tallies();
  for (int again = 0; again < 2; ++again) {
    tallies.add_points({point});
    EXPECT_EQ(tallies.points.at("a").tally.shots, 900);
  }
  EXPECT_EQ(extend(100), 1000);
}

TEST_F(Out, AKillAsARunIsAddedCostsNoReport) {
  const OutDirectory out(path);
  for (const int number : {1, 2, 2}) out.write_report({{"run", number}});
  EXPECT_THAT(read("report-1.json"), HasSubstr("1"));
  EXPECT_FALSE(std::filesystem::exists(path / "report-2.json"));
}

TEST_F(Out, SetsAsideAnyNumberOfFiles) {
  extend(100);
  for (int time = 1; time <= 40; ++time) {
    write("stats.csv", std::to_string(time));
    extend(100);
  }
  EXPECT_EQ(read("copy-of-unread-stats.csv"), "2");
  EXPECT_EQ(read("copy-39-of-unread-stats.csv"), "40");
}

TEST_F(Out, ACombinedRowOfThousandsOfRunsKeepsItsShotsAndLabels) {
  extend(100);
  std::string text = read("stats.csv");
  const auto label = [](uint64_t i) { return fmt::format("{}.1", UINT64_MAX - i); };
  for (uint64_t i = 0; i < 4000; ++i) text += row_of(label(i), 1000);
  overwrite(combined(text));
  ASSERT_GT(read("stats.csv").size(), 150000);
  EXPECT_EQ(extend(100), 4000200);
  EXPECT_FALSE(has_file_aside());
  std::istringstream lines(read("stats.csv"));
  for (std::string line; std::getline(lines, line);) EXPECT_LT(line.size(), 131072);
  overwrite(read("stats.csv") + row_of(label(0), 1000) + row_of(label(3999), 1000));
  EXPECT_EQ(extend(100), 4000300);
  EXPECT_EQ(listed().errors, 800030);
}

TEST_F(Out, TheLinesOfLongRowsMayLieInAnyOrder) {
  const auto runs = [&](uint64_t first, uint64_t end) {
    std::string text;
    for (uint64_t i = first; i < end; ++i) text += row_of(fmt::format("{}.1", 10000 + i), 10);
    return combined(text).substr(header.size());
  };
  extend(100);
  std::istringstream text(read("stats.csv").substr(header.size()) + runs(0, 2100) + runs(0, 2100) +
                          runs(0, 1100) + runs(2100, 4200));
  std::vector<std::string> lines;
  for (std::string line; std::getline(text, line);) lines.push_back(line + '\n');
  std::ranges::shuffle(lines, std::mt19937(1));
  overwrite(std::accumulate(lines.begin(), lines.end(), header));
  EXPECT_EQ(extend(100), 42200);
  overwrite(read("stats.csv") + runs(2099, 2100) + runs(3500, 3501));
  EXPECT_EQ(extend(100), 42300);
}

TEST_F(Out, ABareCopyFromMidRunIsSetAsideThoughOthersRowsAreInIt) {
  std::string copies;
  {
    OutDirectory out(path);
    Tallies tallies;
    for (uint64_t save = 1; save <= 6; ++save) {
      tallies.own["a"][run.label()].counted.seconds += 0.7;
      const size_t before = save == 1 ? header.size() : read("stats.csv").size();
      extend(out, tallies, 100 * save, Rows::kAppend);
      for (const size_t from : {size_t{0}, before})
        copies += combined(read("stats.csv").substr(from), /*strips=*/true).substr(header.size());
      if (save > 2) overwrite(read("stats.csv") + row_of(fmt::format("9.{}", save), 55));
    }
  }
  const std::string independent = row_of("bob", 300);
  overwrite(read("stats.csv") + copies + independent);
  EXPECT_EQ(extend(0), 2100 + 4 * 55 + 300);
}

TEST_F(Out, ARenamedPointKeepsEachCountOfItsRivals) {
  const auto compared = [](uint64_t shots) {
    return Tally{.shots = shots, .versus = {{"seamgrid-ensemble-2", {shots, 0, 0, 0}}}};
  };
  const auto fetch_run = [&](uint32_t number, int version) {
    Tallies job;
    SweepPoint& counted = job.points["a"] = point;
    counted.decoder = fmt::format("{}-{}", point.unversioned_decoder(), version);
    counted.tally = compared(uint64_t{100} * number);
    OutDirectory out(path);
    Tallies tallies = out.read_tallies();
    tallies.take_count({.seed = 7, .number = number}, job);
    out.write_stats(tallies, Rows::kMerge);
    return tallies;
  };
  fetch_run(1, 2);
  overwrite(
      combined(read("stats.csv") + StatsRow::of(point, compared(50), {ShotLabel::of("9.1", 0, 50)}).line()));
  EXPECT_EQ(fetch_run(2, 4).own["a"]["7.1"].counted.shots, 100);
  EXPECT_THAT(listed().versus,
              testing::ElementsAre(testing::Pair("seamgrid-ensemble-4", Rivalry{250, 0, 0, 0})));
  EXPECT_FALSE(has_file_aside());
}

TEST_F(Out, ABareCopyOfACountOfItsOwnIsSetAside) {
  OutDirectory out(path);
  Tallies tallies;
  std::string copies;
  for (run.number = 9; run.number <= 11; ++run.number) {
    tallies.own["a"][run.label()].counted.seconds = 0.5;
    extend(out, tallies, uint64_t{100} * run.number);
    copies += combined(read("stats.csv"), /*strips=*/true).substr(header.size());
  }
  const std::string independent = row_of("bob", 900);
  overwrite(read("stats.csv") + copies + independent);
  EXPECT_EQ(extend(out, tallies, 0), 3000 + 900);
  EXPECT_TRUE(has_file_aside());
}

TEST_F(Out, SetsAsideAFileInAnotherFormat) {
  extend(100);
  write("stats.csv", "shots;errors\n100;10\n");
  EXPECT_EQ(extend(100), 200);
  EXPECT_EQ(read("unread-stats.csv"), "shots;errors\n100;10\n");
  EXPECT_EQ(listed().shots, 200);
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
