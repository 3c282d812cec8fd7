#include "sweep/devices/model_cache.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstring>

#include "base/error.h"
#include "base/file_lock.h"
#include "base/hash.h"
#include "base/log.h"
#include "base/pack.h"
#include "base/parallel.h"
#include "model/limits.h"
#include "noise/compile.h"
#include "noise/sampler.h"
#include "noise/unmatched.h"
#include "sweep/devices/measurement_repeats.h"
#include "sweep/devices/rising_axes.h"
#include "sweep/python.h"

namespace seamgrid {
namespace {

namespace fs = std::filesystem;

/// Enough for Stim to fold the circuit's loop, so that the model serves every longer shot.
constexpr Round kFoldedRounds = 9;
constexpr uintmax_t kCacheBytes = uintmax_t{4} << 30;
/// Stim and the compiler take about a third of this at distance 51.
constexpr uint64_t kBytesPerBuild = uint64_t{3} << 29;

struct CachedDevice {
  Blob device;
  std::vector<Blob> former_models;  ///< The oldest is first.
  SourceFacts facts;
  SG_FIELDS(device, former_models, facts)
};

/// A checksum, then the device. The file's name covers the format's version.
Bytes stored_form(const SimulatedDevice& device) {
  CachedDevice cached{Blob(device.stored_form()), {}, device.facts};
  for (const Model* former = device.model.former(); former != nullptr; former = former->former())
    cached.former_models.insert(cached.former_models.begin(), former->bytes());
  Bytes bytes = pack(cached);
  const uint64_t sum = checksum(bytes);
  bytes.insert(bytes.begin(), sizeof sum, 0);
  std::memcpy(bytes.data(), &sum, sizeof sum);
  return bytes;
}

/// Nothing if the file is empty or damaged.
std::optional<SimulatedDevice> read_device(const Path& file) {
  const Bytes bytes = read_file(file);
  uint64_t sum = 0;
  if (bytes.size() < sizeof sum) return std::nullopt;
  std::memcpy(&sum, bytes.data(), sizeof sum);
  const ByteView body = ByteView(bytes).subspan(sizeof sum);
  if (checksum(body) != sum) return std::nullopt;
  const auto cached = unpack<CachedDevice>(body);
  SimulatedDevice device(cached.device.view());
  std::optional<Model> former;
  for (const Blob& model : cached.former_models)
    former = former ? Model(model).with_former(*former) : Model(model);
  if (former) device.model = device.model.with_former(*former);
  device.facts = cached.facts;
  return device;
}

/// Removes the files that were used longest ago. Another process may be removing them too.
void trim(const Path& directory) {
  std::vector<std::tuple<fs::file_time_type, uintmax_t, Path>> files;
  std::error_code gone;
  for (const fs::directory_entry& file : fs::directory_iterator(directory, gone)) {
    const uintmax_t size = file.file_size(gone);
    if (const Path kind = file.path().extension(); !gone && (kind == ".device" || kind == ".figure"))
      files.emplace_back(file.last_write_time(gone), size, file);
  }
  std::ranges::sort(files, std::greater());
  uintmax_t total = 0;
  for (const auto& [used, size, path] : files) {
    total += size;
    if (total > kCacheBytes) fs::remove(path, gone);
  }
}

std::vector<std::string> arguments_for(const ModularCircuit& circuit, Round rounds) {
  std::vector<std::string> arguments{fmt::format("--distance={}", circuit.distance),
                                     "--modules",
                                     fmt::to_string(circuit.columns),
                                     fmt::to_string(circuit.rows),
                                     fmt::format("--rounds={}", rounds),
                                     fmt::format("--p_bulk={}", circuit.p_bulk),
                                     fmt::format("--p_seam={}", circuit.p_seam),
                                     fmt::format("--basis={}", circuit.basis)};
  if (circuit.noise) arguments.push_back("--noise=" + *circuit.noise);
  if (circuit.seam) arguments.push_back("--seam=" + *circuit.seam);
  if (circuit.p_wait) arguments.push_back(fmt::format("--p_wait={}", *circuit.p_wait));
  if (circuit.link_every) arguments.push_back(fmt::format("--link_every={}", *circuit.link_every));
  if (circuit.p_link_loss) arguments.push_back(fmt::format("--p_link_loss={}", *circuit.p_link_loss));
  return arguments;
}

/// What `python -m seamgrid.circuits --device` prints: a comment with the versions of Stim and of that
/// module, the decomposed error model, the same errors whole, and then the exact noise if those only
/// approximate it.
std::string describe_device(std::vector<std::string> arguments, const std::string& name,
                            ByteView input = {}) {
  arguments.emplace_back("--device");
  try {
    return run_python("seamgrid.circuits", arguments, input);
  } catch (const Error& error) {
    throw Error("{}: {}", name, error.what());
  }
}

std::string former_noise_id(std::string_view exact_noise, const Model& former) try {
  return noise_id(compile_noise(exact_noise, former));
} catch (const Error&) {
  return "";  // No results were counted with noise that was refused.
}

/// Cuts off the end of `text` from a heading on. Empty if there is no such heading.
std::string_view take_section(std::string_view& text, std::string_view heading) {
  const size_t start = std::min(text.find(heading), text.size());
  return std::exchange(text, text.substr(0, start)).substr(start);
}

/// Invariant: the device draws the circuit's own errors. The decomposed ones stand in for those only where
/// they have been shown to be the same.
SimulatedDevice compile_device(std::string_view description, const std::string& name) {
  const std::string_view exact_noise = take_section(description, "\n# Exact noise\n");
  const std::string_view whole_errors = take_section(description, "\n# Whole errors\n");
  if (whole_errors.empty()) throw Error("the Python package seamgrid is older than this program; update it");
  const std::string dem_name = "the error model of " + name;
  const NoisyModel compiled = exact_noise.empty() ? compile_noisy_model(description, dem_name)
                                                  : compile_without_noise(description, dem_name);
  const Model& model = compiled.model;
  try {
    const uint64_t unmatched = count_unmatched_errors(description, whole_errors);
    if (exact_noise.empty() && unmatched == 0) return SimulatedDevice(compiled);
    if (unmatched != 0 && !has_edges_for(description, whole_errors)) {
      throw Error(
          "Stim dropped detectors from a large error as it decomposed it, and no edges can correct those. "
          "Give "
          "the qubits of that error a little noise of their own");
    }
    SimulatedDevice device(model, compile_noise(exact_noise.empty() ? whole_errors : exact_noise, model));
    device.facts = {.unmatched_errors = unmatched, .axes = compiled.axes};
    std::vector<std::string>& former_ids = device.facts.former_noise_ids;
    if (exact_noise.empty()) former_ids.push_back(noise_id(independent_noise(compiled)));
    for (const NoisyModel& earlier : compiled.earlier) {
      former_ids.push_back(exact_noise.empty() ? noise_id(independent_noise(earlier))
                                               : former_noise_id(exact_noise, earlier.model));
    }
    return device;
  } catch (const Error& error) {
    throw Error("{}: {}", name, error.what());
  }
}

void add_circuits_facts(std::string_view circuit, SourceFacts& facts) {
  const CircuitLength length = length_of_circuit(circuit);
  facts.measurement_repeats = length.repeats;
  facts.has_one_layer_of_noise = length.has_one_layer_of_noise;
  facts.measurement_layers = length.layers;
  facts.rising_axes = rising_axes(circuit);
  // People differ in whether a perfect last round counts. If the steps in time count it, the repeats don't.
  const auto counts_it = [&](const Axis& axis) {
    return axis.values == length.repeats + 1 && std::ranges::count(*facts.rising_axes, axis.index) != 0;
  };
  if (length.noisy_repeats != 0 && length.noisy_repeats + 1 == length.repeats && facts.rising_axes &&
      std::ranges::any_of(facts.axes, counts_it))
    facts.measurement_repeats = length.noisy_repeats;
}

/// The circuit's noise, with another error model for the decoder.
SimulatedDevice mismatched_device(const StimFile& file, ByteView circuit) {
  const NoisyModel compiled =
      compile_without_noise(text_of(read_file(file.decoder_dem, kMaxDemBytes)), file.decoder_dem.native());
  const Model& model = compiled.model;
  try {
    const std::string noise = run_python("seamgrid._circuit_noise", {}, circuit);
    const std::string own = noise.substr(2, noise.find('\n') - 2);
    const std::string given = fmt::format("{} detectors and {} observables",
                                          model.first_detector(model.source_length(), model.source_length()),
                                          model.observable_count());
    if (own != given) throw Error("it has {}, but {} has {}", own, file.decoder_dem.string(), given);
    SimulatedDevice device(model, compile_noise(noise, model));
    device.facts = {.axes = compiled.axes};
    add_circuits_facts(text_of(circuit), device.facts);
    return device;
  } catch (const Error& error) {
    throw Error("{}: {}", file.path.string(), error.what());
  }
}

}  // namespace

Path ModelCache::default_directory() {
  const char* cache = std::getenv("XDG_CACHE_HOME");
  if (cache != nullptr && *cache != '\0') return Path(cache) / "seamgrid/models";
  const char* home = std::getenv("HOME");
  return home == nullptr ? Path() : Path(home) / ".cache/seamgrid/models";
}

ModelCache::ModelCache(Path directory) : directory_(std::move(directory)) {
  std::error_code seen_below;
  fs::create_directories(directory_, seen_below);
  if (access(directory_.c_str(), W_OK) == 0) return;
  log_warning(
      "models will be built anew on every run; to keep them, set XDG_CACHE_HOME to a writable folder");
  directory_.clear();
}

std::shared_ptr<const SimulatedDevice> ModelCache::load(const ModelSource& source) {
  if (const auto* file = std::get_if<StimFile>(&source)) return from_file(*file);
  const auto& circuit = std::get<ModularCircuit>(source);
  const std::string name = fmt::format("the circuit of distance {}, p_bulk {} and p_seam {}",
                                       circuit.distance, circuit.p_bulk, circuit.p_seam);
  const Round length = circuit.model_length();
  if (length == kEndless || length >= kFoldedRounds) {
    const Round left_over = length == kEndless ? 0 : (circuit.shot_length - 1) % circuit.period();
    auto device =
        from_stim(arguments_for(circuit, 1 + (kFoldedRounds - 1) * circuit.period() + left_over), name);
    // Noise that doesn't come from the model suits no other length.
    if (device->facts.unmatched_errors != 0)
      throw Error("Stim {} decomposes the errors of {} wrongly; install another version", stim_version_,
                  name);
    if (device->model.source_length() == kFoldedRounds && device->model.allows_length(length)) return device;
    if (length == kEndless) {
      throw Error("{} can't be decoded in windows, so its shots can't be endless; set rounds_per_shot", name);
    }
  }
  auto device = from_stim(arguments_for(circuit, circuit.shot_length), name);
  if (device->model.source_length() != length) {
    throw Error("{} has {} rounds of detectors, not {}; give it some noise", name,
                device->model.source_length(), length);
  }
  return device;
}

std::vector<std::shared_ptr<const SimulatedDevice>> ModelCache::load_all(
    const std::vector<ModelSource>& sources, const std::function<void(size_t)>& on_progress) {
  // Sources that share a device go to one thread, so that no thread waits for another's.
  std::map<ModelSource, std::vector<size_t>> sharing;
  for (size_t i = 0; i < sources.size(); ++i) {
    ModelSource shared = sources[i];
    if (auto* circuit = std::get_if<ModularCircuit>(&shared)) circuit->shot_length = kEndless;
    sharing[shared].push_back(i);
  }
  std::vector<const std::vector<size_t>*> largest_first;
  for (auto group = sharing.rbegin(); group != sharing.rend(); ++group)
    largest_first.push_back(&group->second);

  std::vector<std::shared_ptr<const SimulatedDevice>> devices(sources.size());
  std::mutex progress_mutex;
  size_t done = 0;
  const size_t threads = std::clamp<size_t>(usable_memory() / kBytesPerBuild, 1, usable_cores());
  parallel_for(largest_first.size(), threads, [&](size_t group) {
    for (const size_t i : *largest_first[group]) devices[i] = load(sources[i]);
    const std::lock_guard lock(progress_mutex);
    done += largest_first[group]->size();
    if (on_progress) on_progress(done);
  });
  return devices;
}

std::optional<double> ModelCache::remembered(std::string_view key,
                                             const std::function<std::optional<double>()>& measure) const {
  if (directory_.empty()) return measure();
  const Path file = directory_ / (content_id(bytes_of(key)) + ".figure");
  try {
    return unpack<std::optional<double>>(read_file(file));
  } catch (const std::runtime_error& error) {
    log_debug("the cache lacks a figure: {}", error.what());
  }
  const std::optional<double> figure = measure();
  try {
    replace_file(file, pack(figure));
  } catch (const std::runtime_error& error) {
    log_debug("a figure isn't cached: {}", error.what());
  }
  return figure;
}

std::shared_ptr<const SimulatedDevice> ModelCache::from_file(const StimFile& file) {
  // The file may be rewritten at any time, so its key and its device both come from this one reading.
  return once(fmt::format("{} {}{}{}", static_cast<int>(file.kind), file.path.native(), '\0',
                          file.decoder_dem.native()),
              [&] {
                const Bytes content = read_file(file.path, kMaxDemBytes);
                if (!file.decoder_dem.empty()) return share(mismatched_device(file, content));
                if (file.kind == StimFile::Kind::kCircuit)
                  return from_stim({"--circuit=/dev/stdin"}, file.path, content);
                return once(content_id(content), [&] {
                  return share(SimulatedDevice(compile_noisy_model(text_of(content), file.path.native())));
                });
              });
}

std::shared_ptr<const SimulatedDevice> ModelCache::from_stim(const std::vector<std::string>& arguments,
                                                             const std::string& name, ByteView content) {
  const std::string key =
      content_id(bytes_of(fmt::format("{} {} {}", toolchain(), arguments, content_id(content))));
  const auto build = [&] {
    SimulatedDevice device = compile_device(describe_device(arguments, name, content), name);
    add_circuits_facts(text_of(content), device.facts);
    return device;
  };
  return once(key, [&] {
    if (directory_.empty()) return share(build());
    // The cache only saves time, so nothing that happens to it may end the sweep.
    const Path file = directory_ / (key + ".device");
    Fd held;
    try {
      fs::create_directories(directory_);
      held = open_file(file, O_RDWR | O_CREAT);
      take_lock(held, LOCK_EX, file);  // Without locks, two may build it. A torn file fails its checksum.
      futimens(held.get(), nullptr);
      if (auto device = read_device(file)) return share(std::move(*device));
    } catch (const std::runtime_error& error) {
      log_debug("the model cache can't be read: {}", error.what());
    }
    SimulatedDevice device = build();
    try {
      if (ftruncate(held.get(), 0) != 0) throw_errno("can't write " + file.string());
      write_all(held, stored_form(device), file);
      trim(directory_);
    } catch (const std::runtime_error& error) {
      log_warning("the model of {} isn't cached: {}", name, error.what());
      unlink(file.c_str());
    }
    return share(std::move(device));
  });
}

std::shared_ptr<const SimulatedDevice> ModelCache::once(
    const std::string& key, const std::function<std::shared_ptr<const SimulatedDevice>()>& make) {
  std::unique_lock all(entries_mutex_);
  Entry& entry = entries_[key];
  all.unlock();
  const std::lock_guard one(entry.mutex);
  if (!entry.device) entry.device = make();
  return entry.device;
}

std::shared_ptr<const SimulatedDevice> ModelCache::share(SimulatedDevice device) {
  device.share_tables(tables_);
  return std::make_shared<const SimulatedDevice>(std::move(device));
}

/// Names the versions of Stim, of the Python that runs it, and of the generator. The compiler and the stored
/// form are named by what they make of one small circuit, and by `kCompilerRevision` for what that
/// circuit doesn't show.
const std::string& ModelCache::toolchain() {
  const std::lock_guard lock(toolchain_mutex_);
  if (toolchain_.empty()) {
    const std::string probe = describe_device(arguments_for({.distance = 5}, kFoldedRounds), "Stim");
    const std::string versions = probe.substr(2, probe.find('\n') - 2);
    stim_version_ = versions.substr(0, versions.find(' '));
    toolchain_ = fmt::format("{} {} {} {} {}", SEAMGRID_VERSION, kCompilerRevision, kGeneratorVersion,
                             versions, content_id(stored_form(compile_device(probe, "the probe circuit"))));
  }
  return toolchain_;
}

}  // namespace seamgrid
