#include "sweep/results/leftovers.h"

#include <gmock/gmock.h>
#include <spdlog/sinks/ringbuffer_sink.h>
#include <spdlog/spdlog.h>

#include "control/http.h"
#include "sweep/ranges/range_decoder.h"
#include "sweep/run/fake_cluster.testing.h"

namespace seamgrid {
namespace {

/// A run of four streams that was killed after it had saved 100 shots and 10 errors of each.
class KilledRun : public testing::Test {
 protected:
  KilledRun() {
    const auto device = small_plan(10, std::nullopt).device;
    entries = {{{.count = 4}, device, 10, point_of({}, *device, "m")}};
    Recorder recorder = open();
    const OpenRun run{
        {.tag = "killed", .cluster = "c", .lock = out.lock_id()}, kGeneratorVersion, {.per_point = 42}};
    const auto plans = plan_streams(entries, run, {}, recorder.tallies());
    for (OpenStream& stream : recorder.tallies().open_streams) recorder.count(stream, counted(100, 10));
    recorder.save();
    // One cursor is ahead of the file, one behind, one was never saved, and one stream is gone.
    cluster.plant(plans[0].name.name, device->model, counted(150, 13).cursor_at({}));
    cluster.plant(plans[1].name.name, device->model, counted(60, 5).cursor_at({}));
    cluster.plant(plans[2].name.name, device->model, {});
  }

  static StreamCount counted(uint64_t shots, uint64_t errors) {
    StreamCount count{{.shots = shots, .errors = errors}};
    for (uint64_t shot = 0; shot < errors; ++shot) count.failed_shots.push_back({10 * shot, shot, 0});
    return count;
  }

  Recorder open() { return {out, out.read_tallies(), entries}; }
  /// Returns the streams that the results still list.
  size_t collect(const std::string& cluster_name = "c") {
    Recorder recorder = open();
    collect_leftovers(service, {.tag = "next", .cluster = cluster_name, .lock = out.lock_id()}, recorder);
    recorder.save();
    return recorder.tallies().open_streams.size();
  }
  Tally stored() { return out.read_tallies().points.begin()->second.tally; }

  const TemporaryDirectory directory;
  OutDirectory out{directory.path()};
  std::vector<PreparedEntry> entries;
  FakeCluster cluster;
  StreamService service = cluster.service();
  const Tally whole{.shots = 450, .errors = 43};
};

TEST_F(KilledRun, TheNextCountsEachShotOnceAndLeavesNoStream) {
  EXPECT_EQ(collect("another"), 4);
  EXPECT_EQ(collect(), 0);
  EXPECT_EQ(stored(), whole);
  EXPECT_EQ(cluster.stream_count(), 0);
}

TEST_F(KilledRun, ItsFailedShotsAreCompletedAndATornOneIsCutOff) {
  const Path file = std::filesystem::directory_iterator(directory.path() / "failed_shots")->path();
  const std::string saved(text_of(read_file(file)));
  ASSERT_EQ(std::ranges::count(saved, '\n'), 40);
  replace_file(file, bytes_of(saved + "shot D1 torn"));
  collect();
  const std::string all(text_of(read_file(file)));
  EXPECT_TRUE(all.starts_with(saved));
  EXPECT_EQ(std::ranges::count(all, '\n'), 42);
  EXPECT_THAT(all, testing::Not(testing::HasSubstr("torn")));
}

TEST_F(KilledRun, FailedShotsThatNoCursorCouldHoldAreReported) {
  const auto log = std::make_shared<spdlog::sinks::ringbuffer_sink_mt>(10);
  spdlog::default_logger()->sinks().push_back(log);
  Recorder recorder = open();
  StreamCount count = counted(500, 1);
  count.first_failed = 99;
  count.errors = 100;
  recorder.count(recorder.tallies().open_streams.front(), count);
  spdlog::default_logger()->sinks().pop_back();
  EXPECT_THAT(log->last_formatted(), testing::ElementsAre(testing::HasSubstr("89 failed shots")));
}

TEST_F(KilledRun, FailedShotsThatNoCursorCouldHoldAreFoundAgain) {
  const auto noisy = std::make_shared<const SimulatedDevice>(
      compile_noisy_model("error(0.3) D0 L0\nerror(0.3) D0 D1\nerror(0.3) D1 D2\nerror(0.3) D2", "noisy"));
  entries = {{{}, noisy, noisy->model.source_length(), point_of({}, *noisy, "m")}};
  const OpenRun run{{.tag = "killed"}, kGeneratorVersion, {.per_point = 1000}};
  const ShotSource source{noisy, kDefaultRule, entries[0].shot_length,
                          run.identity.noise_key(entries[0].point.strong_id, 0)};
  const KernelModel tables(noisy->model);
  const auto count_of = [&](uint64_t shots) {
    const RangeOutcome outcome = RangeDecoder(source, tables).decode({0, shots});
    StreamCount count{{.shots = shots, .errors = outcome.failed.size()}};
    for (const uint64_t shot : outcome.failed) count.failed_shots.push_back(source.start_of(shot));
    return count;
  };
  const auto saved_after = [&](const StreamCount& last) {
    const TemporaryDirectory folder;
    OutDirectory results(folder.path());
    Recorder recorder(results, {}, entries);
    plan_streams(entries, run, {}, recorder.tallies());
    for (const StreamCount& count : {count_of(100), last}) {
      recorder.count(recorder.tallies().open_streams[0], count);
      recorder.save();
    }
    return read_file(run.failures.path_in(folder.path(), entries[0].point.strong_id, 1));
  };
  const StreamCount in_cursor = StreamCount::in(count_of(2000).cursor_at({}));
  ASSERT_GT(in_cursor.first_failed, 100);
  EXPECT_EQ(saved_after(in_cursor), saved_after(count_of(2000)));
}

TEST_F(KilledRun, FailedShotsAreFoundAgainAcrossSealsByTheNextRunWithTheirPoint) {
  const auto noisy = std::make_shared<const SimulatedDevice>(compile_noisy_model(
      "repeat 9 {\nerror(0.1) D0 L0\nerror(0.2) D0\ndetector(0) D0\nshift_detectors(1) 1\n}", "noisy"));
  const Round length = noisy->model.source_length();
  ASSERT_GT(length, 1);
  entries = {{{}, noisy, length, point_of({}, *noisy, "m")}};
  const OpenRun run{{.tag = "killed"}, kGeneratorVersion, {.per_point = 10000}};
  ShotSource source{noisy, kDefaultRule, length, run.identity.noise_key(entries[0].point.strong_id, 0)};
  const KernelModel tables(noisy->model);
  StreamCount count;
  const auto add = [&](const ShotRange& range) {
    const ShotSpan span{source.start_of(range.first).round, range.first, range.shots};
    if (count.spans.empty() || !count.spans.back().extend(span, length)) count.spans.push_back(span);
    for (const uint64_t shot : RangeDecoder(source, tables).decode(range).failed)
      count.failed_shots.push_back(source.start_of(shot));
    count.shots += range.shots;
    count.errors = count.failed_shots.size();
    return count;
  };
  const StreamCount saved = add({0, 100});
  StreamCount unsealed;
  for (const uint64_t first : {100, 601, 1102}) {
    add({first, 500});
    if (first == 100) unsealed = count;
    ++source.sealed_off;
  }
  const auto saved_after = [&](const StreamCount& last, const std::vector<PreparedEntry>& next) {
    const TemporaryDirectory folder;
    OutDirectory results(folder.path());
    Recorder first(results, {}, entries);
    plan_streams(entries, run, {}, first.tallies());
    first.count(first.tallies().open_streams[0], saved);
    first.save();
    Recorder second(results, results.read_tallies(), next);
    second.count(second.tallies().open_streams[0], last);
    second.save();
    second.tallies().forget({true});
    second.save();
    for (int again = 0; again < 2; ++again) Recorder(results, results.read_tallies(), entries).save();
    return read_file(run.failures.path_in(folder.path(), entries[0].point.strong_id, 1));
  };
  const StreamCount in_cursor = StreamCount::in(count.cursor_at({}));
  ASSERT_GT(in_cursor.first_failed, 300);
  const Bytes all = saved_after(count, entries);
  EXPECT_EQ(std::ranges::count(all, '\n'), count.errors);
  EXPECT_EQ(saved_after(in_cursor, entries), all);
  EXPECT_EQ(saved_after(in_cursor, {}), all);
  unsealed.spans.clear();  // As 0.3.0 saves it.
  const StreamCount older = StreamCount::in(unsealed.cursor_at({}));
  ASSERT_GT(older.first_failed, saved.errors);
  EXPECT_EQ(saved_after(older, {}), saved_after(unsealed, entries));
}

TEST_F(KilledRun, ItsLastShotsGiveWayIfARunInBetweenHasMetMaxShots) {
  entries[0].entry.stop_rules.max_shots = 1000;
  Recorder recorder = open();
  recorder.tallies().own.begin()->second["between"].counted.shots = 600;
  recorder.start();
  collect_leftovers(service, {.number = 3, .tag = "next", .cluster = "c", .lock = out.lock_id()}, recorder);
  EXPECT_EQ(stored().shots, 1000);
  EXPECT_EQ(cluster.stream_count(), 0);
}

TEST_F(KilledRun, ItsLastShotsCountLaterIfThereIsRoomForThem) {
  entries[0].entry.stop_rules.max_shots = whole.shots;
  Recorder recorder = open();
  collect_leftovers(service, {.number = 3, .tag = "next", .cluster = "c", .lock = out.lock_id()}, recorder);
  EXPECT_EQ(stored(), whole);
}

TEST_F(KilledRun, ItsLockShowsItDeadThoughANodeStillListsIt) {
  cluster.clients = {"killed"};
  EXPECT_EQ(collect(), 0);
  EXPECT_EQ(cluster.stream_count(), 0);
  EXPECT_EQ(stored(), whole);
}

TEST_F(KilledRun, WithoutItsLockNothingIsTouchedUntilTheUserSaysThatItHasEnded) {
  service.open_consumer = [](auto&&...) -> std::unique_ptr<Consumer> {
    throw Unavailable("it may be alive");
  };
  Recorder recorder = open();
  // A clone, a snapshot or a reboot gives another lock, and some file systems have none.
  RunIdentity next{.tag = "next", .cluster = "c", .directory = out.inode(), .lock = out.lock_id() + 1};
  for (const bool is_connected : {true, false}) {
    cluster.clients = is_connected ? std::set<std::string>{"killed"} : std::set<std::string>{};
    collect_leftovers(service, next, recorder, {"another"});
    EXPECT_EQ(cluster.stream_count(), 3);
    EXPECT_EQ(recorder.tallies().open_streams.size(), is_connected ? 4 : 3);
  }
  next.lock = recorder.tallies().open_runs.at("killed").identity.lock = 0;
  collect_leftovers(service, next, recorder);
  EXPECT_EQ(cluster.stream_count(), 3);
  collect_leftovers(cluster.service(), next, recorder, {"killed"});
  EXPECT_EQ(cluster.stream_count(), 0);
  EXPECT_EQ(stored(), whole);
}

TEST_F(KilledRun, ACopyTouchesNothingThoughNoNodeHearsFromIt) {
  const TemporaryDirectory elsewhere;
  std::filesystem::copy(directory.path() / "tallies.json", elsewhere.path());
  replace_file(elsewhere.path() / "run.json", bytes_of("{}"));
  OutDirectory copy(elsewhere.path());
  Recorder recorder(copy, copy.read_tallies(), entries);
  collect_leftovers(service, {.tag = "next", .cluster = "c", .lock = copy.lock_id()}, recorder);
  EXPECT_EQ(cluster.stream_count(), 3);
  collect();
  EXPECT_EQ(stored(), whole);
}

TEST_F(KilledRun, AColleagueWhoCannotSeeItsStreamsLeavesThemListed) {
  service.survey = [] { return ClusterSurvey(); };
  EXPECT_EQ(collect(), 4);
}

TEST_F(KilledRun, NoStreamIsDeletedWhoseTallyCouldNotBeRead) {
  const auto open_consumer = service.open_consumer;
  service.open_consumer = [](auto&&...) -> std::unique_ptr<Consumer> { throw Unavailable("no majority"); };
  EXPECT_THROW(collect(), Unavailable);
  service.open_consumer = [](auto&&...) -> std::unique_ptr<Consumer> { throw Error("no model"); };
  EXPECT_EQ(collect(), 3);
  EXPECT_EQ(cluster.stream_count(), 3);
  service.open_consumer = open_consumer;
  collect();
  EXPECT_EQ(stored(), whole);
}

TEST_F(KilledRun, NoStreamIsDeletedBeforeItsTallyIsStored) {
  Recorder recorder = open();
  std::filesystem::remove(directory.path() / "tallies.json");
  make_directories(directory.path() / "tallies.json/in the way");
  EXPECT_THROW(collect_leftovers(service, {.cluster = "c", .lock = out.lock_id()}, recorder), Error);
  EXPECT_EQ(cluster.stream_count(), 3);
}

TEST_F(KilledRun, AnOutageInMidDeletionLosesNoTally) {
  const auto delete_stream = service.delete_stream;
  service.delete_stream = [&](const StreamName& name) {
    delete_stream(name);
    throw Unavailable("no answer");
  };
  EXPECT_THROW(collect(), Unavailable);
  EXPECT_EQ(stored(), whole);
}

TEST_F(KilledRun, ACopyWithANewerStatsFileCountsNoShotTwice) {
  const std::string row =
      StatsRow::of(entries[0].point, {.shots = 430, .errors = 42}, {ShotLabel::of("0.1", 0, 430)}).line();
  replace_file(directory.path() / "stats.csv", bytes_of(std::string(kStatsHeader) + "\n" + row));
  EXPECT_EQ(collect(), 0);
  EXPECT_EQ(stored(), whole);
}

TEST_F(KilledRun, AColleaguesRowCostsNoTally) {
  const Path stats = directory.path() / "stats.csv";
  const std::string row = StatsRow::of(entries[0].point, {.shots = 30}, {ShotLabel::of("bob", 0, 30)}).line();
  replace_file(stats, bytes_of(std::string(text_of(read_file(stats))) + row));
  EXPECT_EQ(collect(), 0);
  EXPECT_EQ(stored().shots, whole.shots + 30);
}

TEST_F(KilledRun, ARunOfItsNumberThatNeverStartedCutsNoFailedShot) {
  const Path file = std::filesystem::directory_iterator(directory.path() / "failed_shots")->path();
  const Bytes saved = read_file(file);
  Recorder refused = open();
  plan_streams(entries, {{.tag = "refused", .cluster = "down"}, kGeneratorVersion, {.per_point = 42}}, {},
               refused.tallies());
  refused.save();
  EXPECT_EQ(open().tallies().open_streams.size(), 8);
  EXPECT_EQ(read_file(file), saved);
}

TEST_F(KilledRun, ARunThatIsStillOpeningChangesNoResult) {
  const Bytes before = read_file(directory.path() / "tallies.json");
  Recorder opening = open();
  plan_streams(entries, {{.tag = "opening", .cluster = "c"}}, {}, opening.tallies());
  opening.save();
  EXPECT_EQ(read_file(directory.path() / "tallies.json"), before);
  EXPECT_TRUE(open().tallies().open_runs.contains("opening"));
}

TEST(StreamCount, TheLargestFitsInACursor) {
  StreamCount count{
      {UINT64_MAX, UINT64_MAX, UINT64_MAX, 0.1, std::vector(kMaxCountedObservables, UINT64_MAX)},
      std::vector(1000, Position{UINT64_MAX, UINT64_MAX, 0})};
  const Cursor cursor = count.cursor_at({});
  EXPECT_LE(cursor.state.size(), kMaxCursorState);
  EXPECT_EQ(StreamCount::in(cursor).first_failed + StreamCount::in(cursor).failed_shots.size(), 1000);
}

TEST(StreamCount, AnyNumberOfSealsFitsInACursor) {
  const StreamCount count{
      {UINT64_MAX, UINT64_MAX, UINT64_MAX, 0.1, std::vector(kMaxCountedObservables, UINT64_MAX)},
      std::vector(1000, Position{UINT64_MAX, UINT64_MAX, 0}),
      0,
      std::vector(1000, ShotSpan{UINT64_MAX, UINT64_MAX, UINT64_MAX})};
  EXPECT_LE(count.cursor_at({}).state.size(), kMaxCursorState);
}

TEST(StreamCount, ReadsTheCursorsOfFormatVersion1) {
  const StreamCount count = StreamCount::in({.state = pack(std::tuple(150, 13, 1, 2.5))});
  EXPECT_EQ(Tally(count), (Tally{150, 13, 1, 2.5}));
}

}  // namespace
}  // namespace seamgrid
