#include "job/job_plan.h"

#include "catalog/record.h"
#include "job/policy.h"
#include "job/streams/stagger.h"
#include "job/stripes/choice.h"
#include "noise/sampler.h"
#include "rounds/window_size.h"
#include "sweep/results/report.h"
#include "sweep/unlogged.h"

namespace seamgrid {
namespace {

static_assert(
    kGeneratorVersion == 2 && kRuleVersion == 2,
    "stored jobs would add shots of another experiment: keep theirs, and give new ones another kJobFormat");

constexpr std::string_view kJointRules = "+joint-rules";

Tallies earlier_tallies(const JobRecord& job, const JobRun& run, const JobPlan& plan,
                        const ReadJobFile& read) {
  if (const JobRun* const earlier = job.last_result_before(run))
    return tallies_from(nlohmann::json::parse(read_result(job, *earlier, read).tallies));
  return {.points = plan.prior.counted().points};
}

std::string basis_of(const JobRecord& job, const JobRun& run) {
  std::vector<JobFile> results;
  for (uint32_t i = 0; i + 1 < job.number_of(run); ++i) results.push_back(job.runs[i].result);
  return content_id(pack(results));
}

PreparedEntry prepared(const JobPlan::Entry& stored) {
  return {stored.entry, nullptr, stored.shot_length,
          SweepPoint{.strong_id = stored.strong_id,
                     .rule = std::string(rule_name(stored.entry.rule)),
                     .metadata = nlohmann::json::parse(stored.metadata),
                     .decoder = stored.decoder,
                     .experiment = stored.experiment,
                     .replaces = stored.replaces}};
}

/// The plan lacks what would give a built-in circuit the id that a new submission has.
SweepPoint under_todays_splitting(SweepPoint point) {
  nlohmann::json experiment = point.experiment.empty() ? nlohmann::json{{"follows", point.strong_id}}
                                                       : nlohmann::json::parse(point.experiment);
  experiment["split_method"] = kSplitMethod;
  point.replaces = std::exchange(point.strong_id, strong_id_of(experiment.dump(), point.metadata));
  if (!point.experiment.empty()) point.experiment = experiment.dump();
  return point;
}

/// `read_workload` is stricter. This keeps the clocks' arithmetic finite.
bool has_sound_clock(const StreamEntry& entry) {
  const auto within = [](double value, double least, double most) { return value >= least && value <= most; };
  const auto [every_s, for_s, factor] = entry.burst;
  return within(entry.rate.value_or(1), kLeastClockRate, kMostClockRate) &&
         within(entry.start_s, 0, kMaxSweepSeconds) &&
         within(entry.stop_s.value_or(0), 0, kMaxSweepSeconds) && within(every_s, 1e-6, kMaxSweepSeconds) &&
         within(for_s, 0, every_s) && within(factor, 1e-6, 1e6);
}

nlohmann::json object_in(const std::string& text) {
  // Copying and printing recurse. A workload's tables have at most 256 levels.
  const auto check_depth = [](int depth, auto, auto&) {
    if (depth > 300) throw Error("the job's plan is nested too deeply");
    return true;
  };
  nlohmann::json parsed = nlohmann::json::parse(text, check_depth, /*allow_exceptions=*/false);
  if (!parsed.is_object()) throw Error("the job's plan is malformed");
  return parsed;
}

bool is_sound_metadata(const nlohmann::json& metadata) {
  const nlohmann::json rounds = metadata.value("rounds", nlohmann::json(false));
  const nlohmann::json observables = metadata.value("observables", nlohmann::json(1U));
  return (rounds.is_null() || rounds.is_number_unsigned()) && observables.is_number_unsigned() &&
         observables <= kMaxObservables;
}

/// A run whose results can't be written could never end, even if it were cancelled.
void check_labels(const JobPlan& plan) {
  const nlohmann::json record = object_in(plan.record);
  bool is_sound = record.contains("name") && record.contains("scale");
  for (const JobPlan::Entry& stored : plan.entries) {
    check_name("point's id", stored.strong_id);
    check_name("point's decoder", stored.decoder);
    if (!stored.replaces.empty()) check_name("point's former id", stored.replaces);
    if (!stored.experiment.empty()) object_in(stored.experiment);
    is_sound &= is_sound_metadata(object_in(stored.metadata));
  }
  for (const std::string& prior : plan.prior.records) object_in(prior);
  if (plan.prior.count() != 0) {
    for (const auto& [strong_id, point] : tallies_from(object_in(plan.prior.tallies)).points) {
      if (!point.experiment.empty()) object_in(point.experiment);
      is_sound &= is_sound_metadata(point.metadata);
    }
  }
  if (!is_sound) throw Error("the job's plan is malformed");
}

/// The record is what the catalog checked against the submitter's rights and limits.
void check_plan(const JobPlan& plan, const JobRecord& job, const JobRun& run) {
  if (const double seconds = plan.seconds.value_or(0); !(seconds >= 0 && seconds <= kMaxSweepSeconds))
    throw Error("the job's plan is malformed");
  if (!plan.sizes.empty() && plan.sizes.size() != plan.entries.size())
    throw Error("the job's plan is malformed");
  // An ended run's record no longer names its devices.
  for (uint64_t left = run.has_ended() ? UINT64_MAX : run.devices.bytes; const auto& device : plan.devices) {
    if (device.bytes > std::exchange(left, left - device.bytes) ||
        (!run.has_ended() && device.model_piece >= run.devices.pieces.size()))
      throw Error("the job's plan is malformed");
  }
  plan.check_failures();
  std::map<std::string, uint64_t> streams;
  for (const JobPlan::Entry& stored : plan.entries) {
    const StreamEntry& entry = stored.entry;
    streams[entry.user.empty() ? job.owner : entry.user] += stored.stream_count();
    if (const std::optional<Striping>& striping = stored.striping) {
      striping->check();
      if (striping->start != Position() || striping->shot_length != stored.shot_length ||
          !why_job_cannot_stripe(plan, stored).empty())
        throw Error("the job's plan is malformed");
    }
    if (stored.device >= plan.devices.size() || !has_rule(kRuleVersion, entry.rule) ||
        !std::ranges::all_of(entry.compare_with, [](Rule rule) { return has_rule(kRuleVersion, rule); }) ||
        !has_sound_clock(entry) || (suits_no_stream(entry) && !stored.unlogged) ||
        !(entry.max_relative_error >= 0) ||
        (stored.unlogged && (stored.shot_length == kEndless || !(stored.shot_work >= 1))))
      throw Error("the job's plan is malformed");
  }
  if (!std::ranges::equal(streams, run.streams, [](const auto& planned, const auto& recorded) {
        return planned.first == recorded.first && planned.second == recorded.second;
      }))
    throw Error("the job's plan has other streams than its record");
}

}  // namespace

void JobPlan::mark_joint_rules() {
  std::map<std::string, std::set<std::pair<std::optional<uint64_t>, std::optional<uint64_t>>>> by_point;
  for (const Entry& stored : entries) {
    const auto& [max_shots, max_errors] = stored.entry.stop_rules;
    if (!stored.unlogged && (max_shots || max_errors))
      by_point[stored.strong_id].emplace(max_shots, max_errors);
  }
  if (std::ranges::any_of(by_point, [](const auto& point) { return point.second.size() > 1; }))
    program = format().append(kJointRules);
}

bool JobPlan::has_joint_rules() const { return program.ends_with(kJointRules); }

std::string JobPlan::format() const {
  return program.substr(0, program.size() - (has_joint_rules() ? kJointRules.size() : 0));
}

ClusterVersion JobPlan::needs() const {
  // An older lead would report such a clock in the model's rounds.
  const auto has_other_rounds = [](const Entry& stored) {
    return stored.entry.rate && stored.entry.stated_rounds.value_or(stored.shot_length) != stored.shot_length;
  };
  if (std::ranges::any_of(entries, has_other_rounds)) return ClusterVersion::k6;
  const auto is_striped = [](const Entry& stored) { return stored.striping.has_value(); };
  if (std::ranges::any_of(entries, is_striped)) return ClusterVersion::k6;
  if (!dealt_points.empty()) return ClusterVersion::k6;
  if (prior.count() != 0) return ClusterVersion::k6;
  const auto is_split = [](const Entry& stored) { return stored.entry.estimator == Estimator::kSplitting; };
  if (std::ranges::any_of(entries, is_split)) return ClusterVersion::k5;
  if (failures.per_point != 0) return ClusterVersion::k4;
  const auto is_new = [](const Entry& stored) { return suits_no_stream(stored.entry); };
  return std::ranges::any_of(entries, is_new) ? ClusterVersion::k3 : ClusterVersion::k2;
}

void JobPlan::check_failures() const {
  if (failures.per_point == 0) return;
  failures.sample_format();
  std::set<std::string> counted;
  for (const Entry& stored : entries) {
    if (stored.unlogged && stored.entry.estimator != Estimator::kSplitting) counted.insert(stored.strong_id);
  }
  if (counted.empty())
    throw Error("a job saves failed shots only of counted points without a clock; use `seamgrid sweep`");
  if (const size_t most = kMostFailedShotsOfARun / counted.size(); failures.per_point > most)
    throw Error("a job's run saves {} failed shots in all, so --save_failures may be at most {} here",
                kMostFailedShotsOfARun, most);
}

std::set<Round> JobPlan::shot_lengths(size_t device) const {
  std::set<Round> lengths;
  for (const Entry& entry : entries) {
    if (entry.device == device) lengths.insert(entry.shot_length);
  }
  return lengths;
}

StreamSizes StreamSizes::of(const Model& model, Round shot_length) {
  const Round window = seamgrid::window_rounds(model);
  const uint64_t reserve = kReservedWindows * coded_bytes(model, window);
  if (model.windowing().core != 0) return {reserve, model.bytes().size(), reserve, window};
  // Shots that are decoded whole may be longer than the model's own.
  return {reserve, model.bytes().size(), std::max(reserve, coded_bytes(model, shot_length)), shot_length};
}

std::vector<StreamSizes> JobPlan::measure(const std::function<const Model&(uint32_t)>& model_of) const {
  std::vector<StreamSizes> found;
  found.reserve(entries.size());
  for (const Entry& stored : entries)
    found.push_back(stored.unlogged ? StreamSizes{}
                                    : StreamSizes::of(model_of(stored.device), stored.shot_length));
  return found;
}

RunRoom JobPlan::room(const std::string& owner, const std::vector<StreamSizes>& by_entry) const {
  RunRoom room;
  for (size_t i = 0; i < entries.size(); ++i) {
    if (entries[i].unlogged) continue;
    const StreamEntry& entry = entries[i].entry;
    auto& [in_all, largest] = room.users[entry.user.empty() ? owner : entry.user];
    const auto streams = static_cast<double>(entries[i].stream_count());
    in_all = static_cast<uint64_t>(std::min(in_all + streams * by_entry.at(i).most_bytes, 1e15));
    largest = std::max(largest, by_entry.at(i).most_bytes);
  }
  return room;
}

std::set<uint64_t> JobPlan::pieces_of(const std::set<uint32_t>& wanted) const {
  std::set<uint64_t> pieces;
  uint64_t end = 0;
  for (uint32_t device = 0; device < devices.size(); ++device) {
    const uint64_t begin = std::exchange(end, end + devices[device].bytes);
    if (!wanted.contains(device)) continue;
    if (const std::optional<uint32_t> model = devices[device].model_piece) pieces.insert(*model);
    for (uint64_t piece = begin / JobFile::kPieceBytes; piece * JobFile::kPieceBytes < end; ++piece)
      pieces.insert(piece);
  }
  return pieces;
}

JobPlan read_plan(const JobRun& run, const ReadJobFile& read) {
  auto plan = read_record<JobPlan>(text_of(read(run.tag, run.plan).view()));
  check_labels(plan);
  return plan;
}

JobResult read_result(const JobRecord& job, const JobRun& run, const ReadJobFile& read) {
  auto result = read_record<JobResult>(text_of(read(run.tag, run.result).view()));
  if (result.basis.empty() || result.basis == basis_of(job, run)) return result;
  const JobPlan plan = read_plan(run, read);
  Tallies tallies = earlier_tallies(job, run, plan, read);
  std::vector<SweepPoint> points;
  points.reserve(plan.entries.size());
  for (const JobPlan::Entry& stored : plan.entries) points.push_back(prepared(stored).point);
  tallies.add_points(points);
  for (auto& [strong_id, point] : tallies.points) point.tally += result.own[strong_id];
  tallies.keep_further(tallies_from(nlohmann::json::parse(result.tallies)));
  auto report = nlohmann::ordered_json::parse(result.report);
  report["points"] = points_json(tallies);
  return {stored_tallies(tallies), report.dump(), basis_of(job, run), std::move(result.own)};
}

std::string stored_tallies(const Tallies& tallies) {
  nlohmann::json json = stored_form(tallies);
  json["version"] = kResultsVersion;
  return json.dump();
}

uint64_t shots_and_split_runs(const Tallies& tallies) {
  uint64_t sum = 0;
  for (const auto& [id, point] : tallies.points) sum += point.tally.shots + point.split.finished;
  return sum;
}

PlannedRun::PlannedRun(const JobRecord& job, const JobRun& run, const ReadJobFile& read) try
    : job_id(job.id),
      owner(job.owner),
      tag(run.tag),
      plan(read_plan(run, read)),
      number(plan.prior.count() + job.number_of(run)),
      basis(basis_of(job, run)),
      earlier(earlier_tallies(job, run, plan, read)) {
  check_plan(plan, job, run);
  const RunIdentity identity{plan.seed, number, job.id};
  std::vector<SweepPoint> new_points;
  std::map<std::string, uint32_t> index_of;
  std::vector<PreparedEntry> logged;
  for (const JobPlan::Entry& stored : plan.entries) {
    const PreparedEntry entry = prepared(stored);
    const auto [index, is_new] = index_of.try_emplace(stored.strong_id, points.size());
    if (is_new) {
      new_points.push_back(entry.point);
      points.push_back({.strong_id = stored.strong_id, .stop_s = 0});
    }
    Point& point = points[index->second];
    point.stop_rules.push_back(stored.entry.stop_rules);
    point.stop_s =
        point.stop_s && stored.entry.stop_s ? std::max(point.stop_s, stored.entry.stop_s) : std::nullopt;
    if (stored.unlogged) {
      point.shots = shots_of(entry, identity);
      point.device = stored.device;
      point.kept_failed_shots = plan.failures.per_point;
      point.shot_work = stored.shot_work;
      point.user = stored.entry.user.empty() ? owner : stored.entry.user;
    } else {
      logged.push_back(entry);
      places.insert(places.end(), stored.entry.count, {index->second, stored.device});
      entry_of.resize(places.size(), &stored - plan.entries.data());
    }
  }
  earlier.add_points(new_points);
  for (Point& point : points) point.earlier = earlier.points.at(point.strong_id).tally;
  for (const JobPlan::Entry& stored : plan.entries) {
    if (stored.entry.estimator != Estimator::kSplitting) continue;
    Point& point = points[index_of.at(stored.strong_id)];
    if (plan.split_method != kSplitMethod) {
      point.successor = under_todays_splitting(prepared(stored).point);
      point.outdated = earlier.points.at(stored.strong_id).split;
    }
    const auto begun = earlier.points.find(point.successor ? point.successor->strong_id : point.strong_id);
    if (!point.split)
      point.split.emplace(begun != earlier.points.end() ? begun->second.split : SplitTally(), 1);
    point.split->go_on_until(stored.entry.max_relative_error);
  }
  Tallies with_streams = earlier;
  streams = plan_streams(logged, {identity}, plan.seconds, with_streams,
                         plan.has_joint_rules() ? divide_max_shots : divide_highest_max_shots);
  deal_unlogged_shots(plan.dealt_points, identity, streams, with_streams);
  for (size_t i = 0; i < streams.size(); ++i) {
    StreamName& name = streams[i].name;
    name = {name.user.empty() ? owner : name.user, fmt::format("job-{}-{}-{}", job.id, number, i)};
  }
  add_substreams();
} catch (const nlohmann::json::exception& error) {
  throw Error("the job's files are malformed: {}", error.what());
}

void PlannedRun::add_substreams() {
  whole_streams = streams.size();
  for (uint32_t head = 0; head < whole_streams; ++head) {
    const std::optional<Striping>& striping = plan.entries[entry_of[head]].striping;
    if (!striping) continue;
    heads.push_back(head);
    streams[head].plan.striping = striping;
    places[head].head = head;
    places[head].first_substream = streams.size();
    for (uint32_t i = 0; i < striping->substreams; ++i) {
      NamedPlan substream = streams[head];
      substream.name.name += fmt::format("-{}", i);
      substream.plan.substream = i;
      streams.push_back(std::move(substream));
    }
    places.resize(streams.size(), StreamPlace(places[head]));
    entry_of.resize(streams.size(), uint32_t{entry_of[head]});
  }
}

Duration PlannedRun::stagger(uint32_t index) const {
  return stagger_of(index < whole_streams ? index : places.at(index).head, whole_streams);
}

uint32_t PlannedRun::microcores(uint32_t index) const {
  constexpr uint32_t kOfAHead = 5000;
  const uint32_t whole = plan.entries.at(entry_of.at(index)).stream_microcores;
  const StreamPlan& stream = streams[index].plan;
  if (!stream.striping) return whole;
  return stream.substream
             ? static_cast<uint32_t>(JobPolicy::kWorkOfStriping * whole / stream.striping->substreams)
             : kOfAHead;
}

Round PlannedRun::rounds_due(uint32_t index, Duration age, uint64_t errors) const {
  const StreamPlan& stream = streams.at(index).plan;
  const std::optional<RoundClock> clock = stream.clock(Time());
  if (!clock) return 0;
  age -= stagger(index);
  for (const std::optional<double>& stop : {plan.seconds, stream.entry.stop_s}) {
    if (stop) age = std::min(age, from_seconds(*stop));
  }
  errors += points[places[index].point].earlier.errors;
  return std::min(clock->due_by(Time() + age), stream.rounds_of(stream.most_shots(errors)));
}

StreamRecord PlannedRun::wanted_stream(uint32_t index) const {
  const auto& [name, stream, strong_id] = streams.at(index);
  const JobPlan::StoredDevice& device = plan.devices[places[index].device];
  return {.user = name.user,
          .name = name.name,
          .model_id = device.model_id,
          .rule = static_cast<uint8_t>(stream.entry.rule),
          .rule_version = device.model_version,
          .background = !stream.entry.rate,
          .job_run = tag,
          .job_stream = index,
          .low_latency = stream.entry.low_latency};
}

}  // namespace seamgrid
