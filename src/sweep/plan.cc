#include "sweep/plan.h"

#include <set>

#include "base/error.h"
#include "sweep/results/display.h"

namespace seamgrid {
namespace {

Round shot_length_of(const StreamEntry& entry, const Model& model) {
  if (const auto* circuit = std::get_if<ModularCircuit>(&entry.source)) return circuit->shot_length;
  if (entry.stated_length.value_or(model.source_length()) != model.source_length()) {
    throw Error("{} has shots of {} rounds, but `rounds_per_shot` is {}; leave that key out",
                std::get<StimFile>(entry.source).path.string(), model.source_length(), *entry.stated_length);
  }
  return model.source_length();
}

std::shared_ptr<const Device> with_windows(std::shared_ptr<const Device> device, const WindowChoice& choice) {
  if (choice == WindowChoice{}) return device;
  Device changed = *device;
  changed.model = with_chosen_windows(device->model, choice);
  return std::make_shared<const Device>(std::move(changed));
}

std::string counted(size_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

}  // namespace

std::vector<PreparedEntry> prepare_entries(const Workload& workload, ModelCache& cache,
                                           const std::function<void(size_t)>& on_progress) {
  std::vector<ModelSource> sources;
  sources.reserve(workload.entries.size());
  for (const StreamEntry& entry : workload.entries) sources.push_back(entry.source);
  const std::vector<std::shared_ptr<const Device>> devices = cache.load_all(sources, on_progress);

  struct Windowed {
    std::shared_ptr<const Device> device;
    std::string model_id;
  };
  std::map<std::pair<const Device*, WindowChoice>, Windowed> distinct;
  std::vector<PreparedEntry> prepared;
  for (size_t i = 0; i < devices.size(); ++i) {
    const StreamEntry& entry = workload.entries[i];
    auto& [device, id] = distinct[{devices[i].get(), entry.windows}];
    if (!device) {
      device = with_windows(devices[i], entry.windows);
      id = device->model.id();
    }
    const Model& model = device->model;
    const Round length = shot_length_of(entry, model);
    if (length == kEndless && !model.allows_length(kEndless))
      throw Error("endless shots need windows, so `core` can't be 0; set `rounds_per_shot`");
    prepared.push_back({entry, device, point_of(entry, model, id, length)});
  }
  return prepared;
}

std::vector<NamedPlan> plan_streams(const std::vector<PreparedEntry>& entries, const RunIdentity& run,
                                    Tallies& tallies) {
  struct PointStreams {
    std::shared_ptr<PointCounts> counts = std::make_shared<PointCounts>();
    size_t streams = 0;
  };
  std::map<std::string, PointStreams> by_point;
  std::vector<NamedPlan> plans;
  for (const auto& [entry, device, point] : entries) {
    const Tally& earlier = tallies.points.try_emplace(point.strong_id, point).first->second.tally;
    PointStreams& shared = by_point[point.strong_id];
    shared.counts->shots_started = earlier.shots;
    shared.counts->errors = earlier.errors;
    for (uint32_t i = 0; i < entry.count; ++i) {
      const StreamName name{entry.user, fmt::format("sweep-{}-{}", run.tag, plans.size())};
      // Shots are added up only within a point, where the run's number and the stream's place differ.
      const NoiseKey key(fmt::format("{} {} {} {}", run.seed, run.number, point.strong_id, shared.streams++));
      plans.push_back({name, {entry, device, point.rounds(), key, shared.counts}, point.strong_id});
      tallies.open_streams.push_back({run.cluster, name, point.strong_id});
    }
  }
  return plans;
}

double clocked_defects_per_s(const std::vector<PreparedEntry>& entries) {
  double defects = 0;
  for (const auto& [entry, device, point] : entries) {
    const Round length = device->model.source_length();
    defects +=
        entry.count * entry.rate.value_or(0) * expected_defects(device->model.kind(length / 2, length));
  }
  return defects;
}

std::string describe(const Workload& workload, const std::vector<PreparedEntry>& entries) {
  std::set<std::string> points;
  std::set<std::string> users;
  size_t streams = 0;
  size_t unclocked = 0;
  double rounds = 0;
  for (const auto& [entry, device, point] : entries) {
    points.insert(point.strong_id);
    users.insert(entry.user);
    streams += entry.count;
    unclocked += entry.rate ? 0 : entry.count;
    rounds += entry.count * entry.rate.value_or(0);
  }
  std::string text = fmt::format(
      "{}: {}, {}, {}, {}.", workload.name, counted(points.size(), "point"), counted(streams, "stream"),
      counted(users.size(), "user"),
      workload.seconds ? "for up to " + short_time(*workload.seconds) : "until their stop rules are met");
  if (unclocked < streams) {
    text += fmt::format(" The clocks call for {} rounds/s, about {} defects/s.", short_count(rounds),
                        short_count(clocked_defects_per_s(entries)));
  }
  if (unclocked > 0)
    text += fmt::format(" {} will go as fast as the cluster accepts.", counted(unclocked, "stream"));
  return text;
}

}  // namespace seamgrid
