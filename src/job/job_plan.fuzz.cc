// A job's files come from its owner, and every generator reads them while it holds its node's certificate.

#include "job/job_plan.h"

#include <fuzzer/FuzzedDataProvider.h>

#include "catalog/record.h"
#include "job/files/job_files.h"
#include "job/files/run_devices.h"
#include "job/job_report.h"
#include "model/fixtures.testing.h"
#include "rounds/codec.h"
#include "sweep/check/checker.h"
#include "sweep/leases/lease_workers.h"
#include "sweep/leases/range_dealer.h"
#include "sweep/run/batch_schedule.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

/// Gives one field, at any depth, another value.
struct Spoiler {
  FuzzedDataProvider& input;

  size_t below(size_t count) const { return input.ConsumeIntegralInRange<size_t>(0, count - 1); }

  template <HasFields T>
  void operator()(T& value) const {
    const auto spoil_one = [&](auto&... fields) {
      size_t left = below(sizeof...(fields));
      ((left-- == 0 ? (*this)(fields) : void()), ...);
    };
    std::apply(spoil_one, value.fields());
  }
  template <class T>
  void operator()(std::vector<T>& items) const {
    if (items.empty()) return;
    const size_t at = below(items.size());
    const size_t choice = below(16);
    if (choice == 0) return void(items.erase(items.begin() + at));
    choice == 1 ? items.push_back(T(items[at])) : (*this)(items[at]);
  }
  template <class T>
  void operator()(std::optional<T>& value) const {
    below(4) == 0 ? value.reset() : (*this)(value ? *value : value.emplace());
  }
  void operator()(ModelSource& source) const {
    if (below(4) == 0) source = StimFile{};
    std::visit(*this, source);
  }
  void operator()(std::string& text) const {
    const std::string word = input.ConsumeRandomLengthString(12);
    const char* const key =
        input.PickValueInArray({"rounds", "d", "noise_id", "name", "scale", "observables"});
    const char* const value =
        input.PickValueInArray({"null", "0", "-1", "1e308", "4000000000", "\"a\"", "[]", "{}", "true"});
    text = std::array{word, std::string(value), fmt::format(R"({{"rounds": 1, "{}": {}}})", key, value),
                      "{\"a\":" + std::string(100'000, '[') + std::string(100'000, ']') + "}"}[below(4)];
  }
  void operator()(double& value) const {
    value = input.PickValueInArray<double>(
        {0, -1, 1e-300, 1e-6, 0.5, 1, 1e8, 1e12, 1e300, -1e300, INFINITY, NAN});
  }
  void operator()(bool& value) const { value = !value; }
  template <class T>
  requires(std::is_integral_v<T> || std::is_enum_v<T>) void operator()(T& value) const {
    value = static_cast<T>((uint64_t{input.ConsumeIntegral<uint8_t>()} << below(8) * 8) - below(2));
  }
  /// Of a device: one byte, or a short number in MessagePack that becomes a long one.
  void operator()(Bytes& bytes) const {
    const size_t at = below(bytes.size());
    if (input.ConsumeBool()) return void(bytes[at] = input.ConsumeIntegral<uint8_t>());
    uint64_t number = 0;
    (*this)(number);
    const Bytes packed = pack(number);
    bytes.insert(bytes.erase(bytes.begin() + at), packed.begin(), packed.end());
  }
};

struct Files {
  JobPlan plan;
  Bytes device;
};

/// An endless stream with a clock, a stream of short shots, and an unlogged point.
Files valid_files() {
  const std::string others = "error(0.4) D0 D1\nerror(0.01) D0 D1 ^ D2 D3 ^ D4 D5 L0\n";
  NoisyModel noisy = compile_noisy_model(others + surface_code_dem({.distance = 2}), "fuzz");
  noisy.model = noisy.model.with_windowing({.core = 6, .buffer = 2});
  const SimulatedDevice device(noisy);
  const Round length = device.model.source_length();
  Files files{{.seconds = 10, .record = R"({"name": "fuzz", "scale": 1})"}, device.stored_form()};
  const std::string metadata = R"({"rounds": 12, "observables": 1, "noise_id": "id"})";
  files.plan.entries = {
      {{.rate = 1000}, 0, kEndless, false, 0, "a", metadata, "decoder"},
      {{.count = 2, .logged = true, .stop_rules = {5, 5}}, 0, length, false, 0, "b", metadata, "decoder"},
      {{.stop_rules = {.max_errors = 5}},
       0,
       length,
       true,
       work_of_shot(device.model, length),
       "c",
       metadata,
       "decoder"}};
  files.plan.devices = {{0, device.model.id(), device.model.version()}};
  return files;
}

void feed_a_little(const StreamPlan& plan, const PlannedRun& run) {
  const Time start = Time() + 1h;
  const std::optional<double>& seconds = run.plan.seconds;
  BatchSchedule schedule(plan, start, seconds ? std::optional(start + from_seconds(*seconds)) : std::nullopt);
  const Checker checker(plan, {.run_start = start});
  plan.consumer_stalls(1s);
  for (const Duration elapsed : {20ms, 40ms}) {
    const std::optional<Extent> extent = schedule.claim(start + elapsed, 0);
    if (!extent) continue;
    Sample sample;
    NoiseSampler().generate(*plan.device, plan.key, *extent, sample);
    Bytes code;
    encode_rounds(sample.defects, code);
    Digest(*plan.device, *extent, sample);
  }
}

void count_a_little(const PlannedRun& run, const RunDevices& devices, uint32_t index, LeasedPoint& leased) {
  constexpr double kMostWork = 1e4;  // To keep it quick.
  const PlannedRun::Point& point = run.points[index];
  if (!leased.wants_lease(Time())) return;
  RangeLease lease = leased.deal(Time());
  ShotSource source = *point.shots;
  source.device = devices[point.device];
  // A lease can't be cancelled, so it must be as short as the lead takes it to be.
  const double work = work_of_shot(source.device->model, source.shot_length);
  SG_CHECK(lease.shots == 1 || static_cast<double>(lease.shots) * work < 1e7);
  if (work > kMostWork) return;
  lease.shots = std::min<uint64_t>(lease.shots, 2);
  RangeDecoder decoder(source, devices.slot(point.device).tables());
  leased.on_result({lease, count_lease(lease, source, point.shot_work, decoder)});
}

/// Only `Error` may come of a run whose plan was accepted, and it must be able to end.
void carry_out(const PlannedRun& run, const JobRun& record, const JobFiles& files) {
  RangeDealer dealer;
  dealer.add_run(run.tag, run.points);
  try {
    RunDevices devices(run.plan);
    std::set<uint32_t> used;
    for (const JobPlan::Entry& entry : run.plan.entries) used.insert(entry.device);
    devices.load(used, run.plan, record, files);
    run.plan.room(run.owner,
                  run.plan.measure([&](uint32_t device) -> const Model& { return devices[device]->model; }));
    for (uint32_t i = 0; i < std::min<size_t>(run.streams.size(), 4); ++i) {
      run.wanted_stream(i);
      StreamPlan plan = run.streams[i].plan;
      plan.device = devices[run.places[i].device];
      feed_a_little(plan, run);
    }
    for (const auto& [index, point] : dealer.points_of(run.tag)) count_a_little(run, devices, index, *point);
  } catch (const Error&) {
    // The job fails.
  }
  RunCounts counts;
  counts.progress.points.resize(run.points.size());
  for (PointProgress& point : counts.progress.points) {
    const Tally tally{.shots = 10, .errors = 1};
    point = {tally.shots, tally.errors, 0, Blob(pack(RangeCount{tally})), Blob(pack(tally))};
  }
  RunResults::from(results_of(run, counts, 1, false).stored());
}

}  // namespace
}  // namespace seamgrid

/// The input lists changes to valid files.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace seamgrid;
  static const Files valid = valid_files();
  auto [plan, device] = valid;
  FuzzedDataProvider input(data, size);
  std::vector<bool> of_plan(input.ConsumeIntegralInRange(1, 6));
  for (auto&& is_of_plan : of_plan) {
    is_of_plan = input.ConsumeBool();
    if (!is_of_plan) Spoiler{input}(device);
  }
  plan.devices[0].bytes = device.size();
  for (const bool is_of_plan : of_plan) {
    if (is_of_plan) Spoiler{input}(plan);
  }

  // The catalog has checked the record, and a submitter who lies makes the two agree.
  JobRun record{.tag = 1, .devices = {device.size(), {content_id(device)}}};
  for (const JobPlan::Entry& stored : plan.entries) {
    if (stored.entry.count > 100 && !stored.unlogged) return 0;
    record.streams[stored.entry.user.empty() ? "ada" : stored.entry.user] +=
        stored.unlogged ? 0 : stored.entry.count;
  }
  const JobRecord job{"id", "ada", "fuzz", {record}};
  std::optional<PlannedRun> run;
  try {
    for (const auto& [user, streams] : record.streams) check_name("user's name", user);
    const std::string stored = write_record(plan);
    run.emplace(job, job.runs[0],
                [&](RunTag, const JobFile&) { return Blob(Bytes(stored.begin(), stored.end())); });
  } catch (const Error&) {
    return 0;
  }
  const TemporaryDirectory directory;
  const JobFiles files(directory.path());
  files.save(record.tag, device);
  carry_out(*run, record, files);
  return 0;
}
