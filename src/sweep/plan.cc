#include "sweep/plan.h"

#include "base/error.h"
#include "base/log.h"
#include "base/parallel.h"
#include "decode/kernel.h"
#include "protocol/messages.h"
#include "sweep/ranges/range_decoder.h"
#include "sweep/results/display.h"
#include "sweep/stated_rounds.h"
#include "sweep/uncorrectable.h"

namespace seamgrid {
namespace {

Round shot_length_of(const StreamEntry& entry, const Model& model) {
  if (const auto* circuit = std::get_if<ModularCircuit>(&entry.source)) return circuit->model_length();
  return model.source_length();
}

std::string name_of(const StreamEntry& entry) {
  const auto* circuit = std::get_if<ModularCircuit>(&entry.source);
  return circuit != nullptr ? fmt::format("the circuit of distance {}", circuit->distance) : entry.file_label;
}

/// Throws `Error` if a sweep of this model could give no error rate.
void check_model(const StreamEntry& entry, const Model& model, Round shot_length) {
  const std::string name = name_of(entry);
  if (shot_length == kEndless && !model.allows_length(kEndless))
    throw Error("endless shots need windows, so `core` can't be 0; set `rounds_per_shot`");
  if (model.observable_count() == 0)
    throw Error("{} has no observable, so no shot could fail; add an OBSERVABLE_INCLUDE, or L0 to its errors",
                name);
  const auto check_postselected = [&](const std::vector<uint64_t>& numbers, uint64_t count,
                                      const char* noun) {
    if (!numbers.empty() && numbers.back() >= count)
      throw Error("{} has {}, numbered from 0, so {} can't be postselected", name, counted(count, noun),
                  numbers.back());
  };
  check_postselected(entry.postselection.observables, model.observable_count(), "observable");
  if (shot_length != kEndless)
    check_postselected(entry.postselection.detectors, model.first_detector(shot_length, shot_length),
                       "detector");
  try {
    if (entry.gaps) check_has_gaps(model, shot_length);
  } catch (const Error& error) {
    throw Error("{}: {}", name, error.what());
  }
  if (model.bytes().size() > wire::kMaxModelBytes) {
    throw Error(
        "{} compiles to {} MiB, and a cluster takes at most {}: let its rounds repeat in a loop, or decode "
        "it with `seamgrid count_mistakes`",
        name, model.bytes().size() >> 20, wire::kMaxModelBytes >> 20);
  }
}

void check_decoder_dem(const StreamEntry& entry, const SimulatedDevice& device) {
  const auto* const file = std::get_if<StimFile>(&entry.source);
  if (file == nullptr || file->decoder_dem.empty()) return;
  const std::vector<uint64_t>& postselected = entry.postselection.detectors;
  // `choose_paths` refuses those.
  if (!postselected.empty() && work_of_shot(device.model, device.model.source_length()) > kMostShotWork)
    return;
  if (corrects_all_errors(device, postselected)) return;
  throw Error(
      "{} has no edges that could correct some errors of {}. Give it errors for every detector that can "
      "fire, or take the other detectors out of both",
      file->decoder_dem.string(), file->path.string());
}

/// For an entry with a clock and stated rounds. Both rates give as many shots a second.
double rate_in_model_rounds(const StreamEntry& entry, Round shot_length) {
  const double rate =
      *entry.rate * (static_cast<double>(shot_length) / static_cast<double>(*entry.stated_rounds));
  if (rate < kLeastClockRate || rate > kMostClockRate) {
    throw Error("{}: that `rate` is {:g} of its model's rounds a second; expected {:g} to {:g}",
                name_of(entry), rate, kLeastClockRate, kMostClockRate);
  }
  return rate;
}

std::optional<std::string> doubt_about_model(const SimulatedDevice& device) {
  if (device.facts.unmatched_errors == 0) return std::nullopt;
  return fmt::format(
      "decomposing in Stim changed the chances of {}. The sweep draws the circuit's own, but the decoder has "
      "Stim's "
      "model, as sinter's do. A `dem` file of that model would have other noise than the circuit",
      counted(device.facts.unmatched_errors, "error"));
}

/// Warnings of one kind, which a sweep may have for thousands of points.
class Doubts {
 public:
  void add(const StreamEntry& entry, const std::optional<std::string>& doubt) {
    if (doubt) texts_.insert(fmt::format("{}: {}", name_of(entry), *doubt));
  }

  void warn() const {
    constexpr size_t kMostShown = 5;
    size_t shown = 0;
    for (const std::string& text : texts_) {
      if (++shown > kMostShown) return log_warning("and {} more like that", texts_.size() - kMostShown);
      log_warning("{}", text);
    }
  }

 private:
  std::set<std::string> texts_;
};

std::shared_ptr<const SimulatedDevice> with_windows(std::shared_ptr<const SimulatedDevice> device,
                                                    const WindowChoice& choice) {
  if (choice == WindowChoice{}) return device;
  SimulatedDevice changed = *device;
  changed.model = with_chosen_windows(device->model, choice);
  return std::make_shared<const SimulatedDevice>(std::move(changed));
}

/// A device with an entry's windows. Its ids take a pass over the whole model.
struct Windowed {
  static Windowed of(const std::shared_ptr<const SimulatedDevice>& given, const StreamEntry& entry) {
    Windowed made{with_windows(given, entry.windows)};
    const Model& model = made.device->model;
    made.model_id = model.id_without_rivals();
    if (model.version() == kRevisedVersion)
      made.unrevised_id = given->model.former()->with_windowing(model.windowing()).id_without_rivals();
    if (std::holds_alternative<StimFile>(entry.source))
      made.names = all_names_of(*made.device, made.model_id);
    return made;
  }

  std::shared_ptr<const SimulatedDevice> device;
  std::string model_id;
  std::string unrevised_id;  ///< For the rules that its revision doesn't change, whose points go on.
  std::vector<DeviceName> names;
};

/// Unchecked rounds make another point. Throws `Error` if the results have it with those rounds trusted, as
/// 0.4.0 did, since all its shots would be drawn again.
void refuse_to_recount(const std::set<std::string>& known, const StreamEntry& entry, SweepPoint point) {
  point.metadata.erase("unchecked_rounds");
  point.metadata["rounds"] = *entry.stated_rounds;
  if (!known.contains(strong_id_of(point.experiment, point.metadata)) &&
      !known.contains(point.without_length().strong_id))
    return;
  throw Error(
      "the results have shots of {} with rates for {} rounds, which the file doesn't confirm. If that number "
      "is right, add `trust_rounds = true` to go on with them. If not, those rates per round are wrong: "
      "correct it, and start new results",
      entry.file_label, *entry.stated_rounds);
}

}  // namespace

std::vector<PreparedEntry> prepare_entries(const Workload& workload, ModelCache& cache,
                                           const std::function<void(size_t)>& on_progress) {
  std::vector<ModelSource> sources;
  sources.reserve(workload.entries.size());
  for (const StreamEntry& entry : workload.entries) sources.push_back(entry.source);
  const std::vector<std::shared_ptr<const SimulatedDevice>> devices = cache.load_all(sources, on_progress);

  std::map<std::pair<const SimulatedDevice*, WindowChoice>, Windowed> distinct;
  std::vector<std::pair<size_t, Windowed*>> first_uses;
  for (size_t i = 0; i < devices.size(); ++i) {
    if (const auto [at, is_new] = distinct.try_emplace({devices[i].get(), workload.entries[i].windows});
        is_new)
      first_uses.emplace_back(i, &at->second);
  }
  parallel_for(first_uses.size(), usable_cores(), [&](size_t use) {
    const auto [i, windowed] = first_uses[use];
    *windowed = Windowed::of(devices[i], workload.entries[i]);
  });
  std::vector<PreparedEntry> prepared;
  Doubts about_models;
  Doubts about_lengths;
  Doubts about_windows;
  for (size_t i = 0; i < devices.size(); ++i) {
    StreamEntry entry = workload.entries[i];
    const auto& [device, id, unrevised_id, names] = distinct.at({devices[i].get(), entry.windows});
    const Model& model = device->model;
    const Round length = shot_length_of(entry, model);
    check_model(entry, model, length);
    check_decoder_dem(entry, *device);
    about_models.add(entry, doubt_about_model(*device));
    const std::optional<std::string> doubt = check_stated_rounds(entry, *device);
    entry.has_unchecked_rounds = doubt && !entry.trusts_rounds;
    if (entry.has_unchecked_rounds) about_lengths.add(entry, doubt);
    if (const auto* circuit = std::get_if<ModularCircuit>(&entry.source);
        circuit != nullptr && circuit->period() != 1)
      entry.stated_rounds = circuit->shot_length;
    if (entry.rate && entry.stated_rounds) entry.rate = rate_in_model_rounds(entry, length);
    about_windows.add(entry, doubt_about_windows(devices[i]->model, model.windowing(), length));
    SweepPoint point =
        point_of(entry, *device, deciding_version(entry.rule, model) == model.version() ? id : unrevised_id);
    point.former_ids = former_ids_of(point, entry, names);
    prepared.push_back({entry, device, length, std::move(point)});
  }
  std::set<std::string> with_gaps;  // All entries of a point have them, or none.
  for (const PreparedEntry& each : prepared) {
    if (each.entry.gaps) with_gaps.insert(each.point.strong_id);
  }
  for (PreparedEntry& each : prepared) each.entry.gaps = with_gaps.contains(each.point.strong_id);
  std::map<std::string, std::set<Rule>> rivals;  // Likewise.
  for (const PreparedEntry& each : prepared)
    rivals[each.point.strong_id].insert(each.entry.compare_with.begin(), each.entry.compare_with.end());
  for (PreparedEntry& each : prepared) {
    const std::set<Rule>& all = rivals.at(each.point.strong_id);
    each.entry.compare_with.assign(all.begin(), all.end());
  }
  // Default windows always fit, so only the others' tables need to be built.
  parallel_for(prepared.size(), usable_cores(), [&](size_t i) {
    const auto& [entry, device, shot_length, point] = prepared[i];
    if (device->model.windowing().core != 0 && entry.windows == WindowChoice{}) return;
    try {
      check_fits_kernel(KernelModel(device->model), shot_length);
    } catch (const Error& error) {
      throw Error("{}: {}", name_of(entry), error.what());
    }
  });
  for (const Doubts* doubts : {&about_models, &about_lengths, &about_windows}) doubts->warn();
  return prepared;
}

void continue_known_points(const std::set<std::string>& known, std::vector<PreparedEntry>& entries) {
  for (auto& [entry, device, shot_length, point] : entries) {
    if (entry.has_unchecked_rounds && !known.contains(point.strong_id))
      refuse_to_recount(known, entry, point);
    const auto former =
        std::ranges::find_if(point.former_ids, [&](const auto& id) { return known.contains(id); });
    if (former != point.former_ids.end()) point.replaces = *former;
    if (known.contains(point.strong_id)) continue;
    SweepPoint older = point.without_length();
    if (known.contains(older.strong_id)) point = std::move(older);
  }
}

std::vector<NamedPlan> plan_streams(const std::vector<PreparedEntry>& entries, const OpenRun& run,
                                    std::optional<double> seconds, Tallies& tallies, DivideShots divide) {
  const RunIdentity& identity = run.identity;
  tallies.open_runs.try_emplace(identity.tag, run);
  std::vector<NamedPlan> plans;
  std::map<std::string, uint32_t> places;
  for (const auto& [entry, device, shot_length, point] : entries) {
    for (uint32_t i = 0; i < entry.count; ++i) {
      const StreamName name{entry.user, fmt::format("sweep-{}-{}", identity.tag, plans.size())};
      const uint32_t place = places[point.strong_id]++;
      StreamPlan plan{entry, device, shot_length, identity.noise_key(point.strong_id, place)};
      // Noise goes by the round, and a cursor can't say where any number of seals have moved the shots to.
      plan.resumable = run.failures.per_point != 0 && shot_length != kEndless;
      plans.push_back({name, std::move(plan), point.strong_id});
      tallies.open_streams.push_back({identity.tag, name, point.strong_id, place});
    }
  }
  std::map<std::string, std::vector<StreamPlan*>> by_point;
  for (NamedPlan& named : plans) by_point[named.strong_id].push_back(&named.plan);
  for (const auto& [strong_id, streams] : by_point) {
    const Tally& earlier = tallies.points.at(strong_id).tally;
    streams[0]->point->errors = streams[0]->point->earlier_errors = earlier.errors;
    for (StreamPlan* plan : streams) plan->point = streams[0]->point;
    divide(streams, earlier.shots, seconds);
  }
  return plans;
}

double clocked_defects_per_s(const std::vector<PreparedEntry>& entries) {
  double defects = 0;
  for (const auto& [entry, device, shot_length, point] : entries) {
    const Round length = device->model.source_length();
    defects +=
        entry.count * entry.rate.value_or(0) * expected_defects(device->model.kind(length / 2, length));
  }
  return defects;
}

std::string duration_text(const Workload& workload) {
  return workload.seconds ? "for up to " + short_time(*workload.seconds) : "until their stop rules are met";
}

std::string describe(const Workload& workload, const std::vector<PreparedEntry>& entries) {
  std::set<std::string> points;
  std::set<std::string> users;
  size_t streams = 0;
  size_t unclocked = 0;
  double rounds = 0;
  for (const auto& [entry, device, shot_length, point] : entries) {
    points.insert(point.strong_id);
    users.insert(entry.user);
    streams += entry.count;
    unclocked += entry.rate ? 0 : entry.count;
    rounds += entry.count * UsersRounds(entry, shot_length).rate(entry.rate.value_or(0));
  }
  std::string text =
      fmt::format("{}: {}, {}, {}, {}.", workload.name, counted(points.size(), "point"),
                  counted(streams, "stream"), counted(users.size(), "user"), duration_text(workload));
  if (unclocked < streams) {
    text += fmt::format(" The clocks call for {} rounds/s, about {} defects/s.", short_count(rounds),
                        short_count(clocked_defects_per_s(entries)));
  }
  if (unclocked > 0)
    text += fmt::format(" {} will go as fast as the cluster accepts.", counted(unclocked, "stream"));
  return text;
}

}  // namespace seamgrid
