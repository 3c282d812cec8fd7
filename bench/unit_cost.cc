// A unit's whole parcel, from packed defects to packed and checked corrections, on the parcels of many
// streams in the order in which a unit would get them. unit_cost.py writes its input and drives it. It also
// builds against release 1, which has no clock for its steps.
//
// Usage: unit_cost FOLDER THREADS. Then each line of input is REQUEST RULE SLICE SLICES, for that share of
// the parcels, and is answered by a line with their defects and:
//   time   the nanoseconds of CPU
//   steps  each step's cycles
//   warm   the same, if each parcel has just been run
//   memory the bytes of scratch

#include <fmt/format.h>
#include <jemalloc/jemalloc.h>

#include <algorithm>
#include <atomic>
#include <deque>
#include <fstream>
#include <iostream>
#include <map>
#include <thread>

#include "base/error.h"
#include "base/file.h"
#include "base/hash.h"
#include "base/parallel.h"
#include "pool/shm/model_store.h"
#include "pool/stream/parcel_cutter.h"
#include "pool/unit/corrector.h"
#include "rounds/codec.h"
#include "rounds/sample.testing.h"

// As in a unit.
extern "C" {
[[gnu::visibility("default")]] const char* malloc_conf =
    "thp:always,metadata_thp:always,oversize_threshold:0";
}

namespace seamgrid::pool {
namespace {

double thread_nanoseconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return 1e9 * time.tv_sec + time.tv_nsec;
}

uint64_t heap_count(const char* name) {
  uint64_t bytes = 0;
  size_t size = sizeof bytes;
  mallctl(name, &bytes, &size, nullptr, 0);
  return bytes;
}

void on_threads(size_t threads, const std::function<void(size_t)>& work) {
  std::vector<std::jthread> others;
  for (size_t thread = 1; thread < threads; thread++) others.emplace_back(work, thread);
  work(0);
}

/// A line of streams.txt.
struct Stream {
  std::string name;
  std::string model;
  Round shot_length = kEndless;
  Round rounds = 0;  ///< Whole shots, unless the shot is endless.
  Round batch_rounds = 1;
};

/// It is compiled once for each version of the rule, and kept in the folder.
Model model_of(const Path& folder, const std::string& name) {
  const Path path = folder / fmt::format("{}.{}.model", name, kRuleVersion);
  if (!std::filesystem::exists(path))
    replace_file(path, compile_model(text_of(read_file(folder / name)), name).bytes().view());
  return Model::trusted(map_file(path));
}

/// The stream's defects. They are drawn once and kept in the folder, so that all programs decode the same.
RoundLists defects_of(const Path& folder, const Stream& stream) {
  const Path path = folder / (stream.name + ".code");
  RoundLists defects;
  if (std::filesystem::exists(path)) {
    decode_rounds(read_file(path), 0, stream.rounds, defects);
    return defects;
  }
  const NoisyModel noisy = compile_noisy_model(text_of(read_file(folder / stream.model)), stream.model);
  std::mt19937_64 random(checksum(bytes_of(stream.name)));
  const Round length =
      stream.shot_length == kEndless ? stream.rounds + noisy.model.folding().slots() : stream.shot_length;
  while (defects.rounds() < stream.rounds) defects.add_rounds(sample_shot(noisy, length, random).defects);
  Bytes code;
  encode_rounds(defects, code);
  replace_file(path, code);
  return defects;
}

struct Work {
  double time;  ///< From 0 to 1.
  size_t stream;
  const KernelModel* model;
  Parcel parcel;
};

void cut_into_parcels(const Stream& stream, RoundsView defects, size_t number, const KernelModel& model,
                      std::vector<Work>& work) {
  constexpr double kParcelDefects = 30'000;  // About a millisecond's worth.
  const Round parcel_rounds =
      1 + kParcelDefects * stream.rounds / (defects.slice(0, stream.rounds).all_items().size() + 1);
  const size_t first = work.size();
  ParcelCutter cutter(model.model().windowing(), {});
  for (Extent extent{.shot_length = stream.shot_length}; extent.first.round < stream.rounds;
       extent.first = extent.end()) {
    extent.rounds = std::min(stream.batch_rounds, stream.rounds - extent.first.round);
    extent.sealed = stream.shot_length == kEndless && extent.first.round + extent.rounds == stream.rounds;
    Bytes code;
    encode_rounds(defects.slice(extent.first.round, extent.rounds), code);
    cutter.feed({extent, Blob(std::move(code))});
    while (std::optional<Parcel> parcel = cutter.next(parcel_rounds))
      work.push_back({0, number, &model, std::move(*parcel)});
  }
  const double phase = checksum(bytes_of(stream.name)) % 1000 / 1000.0;
  for (size_t i = first; i < work.size(); i++) work[i].time = (i - first + phase) / (work.size() - first);
}

class Benchmark {
 public:
  Benchmark(const Path& folder, size_t threads) : correctors_(threads) {
    std::vector<Stream> streams;
    std::map<std::string, std::vector<size_t>> by_model;
    std::ifstream list(folder / "streams.txt");
    for (Stream s; list >> s.name >> s.model >> s.shot_length >> s.rounds >> s.batch_rounds;
         streams.push_back(s))
      by_model[s.model].push_back(streams.size());
    models_.resize(by_model.size());
    std::vector<std::vector<Work>> work(by_model.size());
    parallel_for(by_model.size(), std::max<size_t>(threads, 4), [&](size_t i) {
      const auto& [name, its_streams] = *std::next(by_model.begin(), i);
      models_[i] = store_.map(store_.add(model_of(folder, name)));
      for (const size_t s : its_streams)
        cut_into_parcels(streams[s], defects_of(folder, streams[s]), s, *models_[i], work[i]);
    });
    for (std::vector<Work>& some : work) std::ranges::move(some, std::back_inserter(work_));
    std::ranges::stable_sort(work_, {}, &Work::time);
  }

  std::string time(Rule rule, size_t slice, size_t slices) {
    work_for(rule, 0, 1);
    std::atomic<uint64_t> nanoseconds = 0;
    std::atomic<uint64_t> defects = 0;
    on_threads(correctors_.size(), [&](size_t thread) {
      const size_t its = (slice + thread * slices / correctors_.size()) % slices;
      const double start = thread_nanoseconds();
      defects += run(correctors_[thread], rule, work_for(rule, its, slices));
      nanoseconds += thread_nanoseconds() - start;
    });
    return fmt::format("{} {}", defects.load(), nanoseconds.load());
  }

  /// The bytes that a new unit holds after these parcels.
  std::string memory(Rule rule, size_t slice, size_t slices) {
    const std::span<const Work> work = work_for(rule, slice, slices);
    std::string line;
    std::jthread([&] {
      Corrector corrector;
      const size_t defects = run(corrector, rule, work);
      line = fmt::format("{} {}", defects, heap_count("thread.allocated") - heap_count("thread.deallocated"));
    }).join();
    return line;
  }

#if __has_include("decode/step_clock.h")
  std::string steps(Rule rule, size_t slice, size_t slices, bool is_warm) {
    const std::span<const Work> work = work_for(rule, slice, slices);
    StepClock& clock = correctors_[0].kernel().clock();
    const auto read = [] { return uint64_t{__builtin_ia32_rdtsc()}; };
    // The clock's own cost, which each turn charges to its step.
    constexpr int kTurns = 2000;
    clock = {.read = read, .since = read()};
    for (int i = 0; i < kTurns; i++) clock.turn_to(Step::kOther);
    const double turn_ticks = static_cast<double>(clock.ticks[0]) / kTurns;

    const uint64_t first_tick = read();
    const double start = thread_nanoseconds();
    clock = {};
    size_t defects = 0;
    for (const Work& one : work) {
      clock.read = nullptr;
      if (is_warm) run(correctors_[0], rule, {&one, 1});
      clock.read = read;
      clock.since = read();
      defects += run(correctors_[0], rule, {&one, 1});
    }
    // This also takes out the time for which the thread didn't run, as if it fell evenly.
    const double cycles_per_tick = (thread_nanoseconds() - start) * gigahertz() / (read() - first_tick);
    std::string line = std::to_string(defects);
    for (size_t step = 0; step < kStepCount; step++)
      line += fmt::format(" {:.0f}", (clock.ticks[step] - clock.turns[step] * turn_ticks) * cycles_per_tick);
    clock = {};
    return line;
  }
#else
  static std::string steps(Rule /*rule*/, size_t /*slice*/, size_t /*slices*/, bool /*is_warm*/) {
    return "";
  }
#endif

 private:
  /// A multiplication takes three cycles.
  static double gigahertz() {
    constexpr int kMultiplications = 100'000;
    const double start = thread_nanoseconds();
    uint64_t number = 3;
    for (int i = 0; i < kMultiplications; i++) asm volatile("imul %0, %0" : "+r"(number));
    return 3 * kMultiplications / (thread_nanoseconds() - start);
  }

  static size_t run(Corrector& corrector, Rule rule, std::span<const Work> work) {
    size_t defects = 0;
    for (const Work& one : work) {
      for (const CorrectionBatch& batch : corrector.run(*one.model, rule, one.parcel).batches) {
        SG_CHECK(!batch.failed);
        defects += batch.defects;
      }
    }
    return defects;
  }

  /// A share of the parcels, each with the edges that its stream's last one carries in.
  std::span<const Work> work_for(Rule rule, size_t slice, size_t slices) {
    const auto [found, is_new] = by_rule_.try_emplace(rule, work_);
    std::map<size_t, std::vector<EdgeIndex>> carried;
    for (size_t i = 0; is_new && i < work_.size(); i++) {
      Work& one = found->second[i];
      one.parcel.carried_in = carried[one.stream];
      carried[one.stream] = correctors_[0].run(*one.model, rule, one.parcel).carried_out;
    }
    const size_t begin = work_.size() * slice / slices;
    return std::span(found->second).subspan(begin, work_.size() * (slice + 1) / slices - begin);
  }

  ModelStore store_;
  std::vector<std::optional<KernelModel>> models_;
  std::vector<Work> work_;
  std::map<Rule, std::vector<Work>> by_rule_;
  std::deque<Corrector> correctors_;
};

}  // namespace
}  // namespace seamgrid::pool

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  seamgrid::pool::Benchmark benchmark(argv[1], std::stoul(argv[2]));
  std::string request;
  std::string name;
  for (size_t slice = 0, slices = 0; std::cin >> request >> name >> slice >> slices;) {
    const seamgrid::Rule rule = seamgrid::parse_rule(name);
    if (request == "time") {
      std::cout << benchmark.time(rule, slice, slices) << std::endl;
    } else if (request == "memory") {
      std::cout << benchmark.memory(rule, slice, slices) << std::endl;
    } else {
      std::cout << benchmark.steps(rule, slice, slices, request == "warm") << std::endl;
    }
  }
}
