#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/fields.h"
#include "decode/rule.h"
#include "model/limits.h"
#include "model/windowing.h"
#include "sweep/devices/model_source.h"

namespace seamgrid {

/// The clock runs `factor` times faster for the first `for_s` of every `every_s`.
struct Burst {
  double every_s = 1;
  double for_s = 0;
  double factor = 1;
  SG_FIELDS(every_s, for_s, factor)
};

/// The consumer stops reading while the producer goes on.
struct ConsumerStall {
  double at_s = 0;
  double for_s = 0;
  SG_FIELDS(at_s, for_s)
};

/// When a point has enough shots, counting all its streams and all earlier runs.
struct StopRules {
  std::optional<uint64_t> max_shots;
  std::optional<uint64_t> max_errors;
  SG_FIELDS(max_shots, max_errors)
};

/// How a point's error rate is found. A job's plan stores these numbers.
enum class Estimator : uint8_t { kCounting, kSplitting };

/// Which shots are discarded, as in sinter. Invariant: both lists are sorted, without repeats.
struct Postselection {
  std::vector<uint64_t> detectors;    ///< Those in which any of these fires.
  std::vector<uint64_t> observables;  ///< Those in which any of these is predicted wrongly.
  SG_FIELDS(detectors, observables)

  bool empty() const { return detectors.empty() && observables.empty(); }
};

/// `count` independent streams of one device. Times are from the start of the run.
struct StreamEntry {
  std::string user;  ///< Empty for the client's own.
  uint32_t count = 1;
  ModelSource source;
  std::string file_label;  ///< A `StimFile`'s path, from the workload's folder.
  /// How many rounds a `StimFile`'s shot has, if the user says. The model's own may be other.
  std::optional<Round> stated_rounds;
  bool trusts_rounds = false;  ///< The user vouches for those, even if the file doesn't confirm them.
  /// Neither does, so they give no rate per round. `prepare_entries` sets it.
  bool has_unchecked_rounds = false;
  std::string metadata = "{}";  ///< The user's, as a JSON object.
  Rule rule = kDefaultRule;
  WindowChoice windows;
  /// Rounds a second. Without it, as fast as the cluster accepts. A workload has it in any `stated_rounds`,
  /// and `prepare_entries` turns it into the model's rounds, which every plan counts.
  std::optional<double> rate;
  /// Sends a point without a clock through the nodes, which exercises them. It is off because saving rounds
  /// that can be drawn again only costs time. Turn it on to load or test a cluster. See
  /// journal/decisions/unlogged-points.md.
  bool logged = false;
  /// Counts the shots by their gaps too. It is off because gaps take longer than decoding. Turn it on for the
  /// error rate against the share discarded. See journal/decisions/gap.md.
  bool gaps = false;
  Burst burst;
  double start_s = 0;
  std::optional<double> stop_s;
  StopRules stop_rules;
  std::optional<ConsumerStall> consumer_stall;
  /// Splitting reaches rates of 1e-15 in minutes. It is off because it gives no shots, and counting is
  /// quicker above about 1e-6 a shot. Turn it on below that. See journal/decisions/splitting.md.
  Estimator estimator = Estimator::kCounting;
  double max_relative_error = 0;  ///< At which splitting stops, or 0. For counting it is in `stop_rules`.
  Postselection postselection;
  bool low_latency = false;        ///< As in `StreamOptions`.
  std::vector<Rule> compare_with;  ///< These decode the same shots too. Sorted, without repeats.
  /// Each stream is striped over so many. Unset, a job chooses, and a sweep doesn't stripe.
  std::optional<uint32_t> substreams;
  // A job's plan stores these.
  SG_FIELDS(user, count, source, file_label, stated_rounds, metadata, rule, windows.core, windows.buffer,
            rate, logged, burst, start_s, stop_s, stop_rules, consumer_stall, gaps, estimator,
            max_relative_error, postselection, low_latency, compare_with)
};

/// A workload file, with its lists multiplied out and the command line's changes made.
struct Workload {
  std::string name;
  std::string text;               ///< The file as it was read.
  std::optional<double> seconds;  ///< Without it, every entry stops by itself.
  std::optional<uint64_t> seed;
  std::vector<StreamEntry> entries;
};

/// What the command line may change.
struct WorkloadChanges {
  std::optional<double> seconds;
  std::optional<uint64_t> seed;
  double scale = 1;            ///< Multiplies every rate.
  std::optional<Path> folder;  ///< Where its paths start, if the file is a copy.
};

/// In the model's rounds a second. They keep the clocks' arithmetic finite.
constexpr double kLeastClockRate = 1e-6;
constexpr double kMostClockRate = 1e12;
constexpr double kMaxSweepSeconds = 1e8;
constexpr size_t kMaxSweepStreams = 20000;

/// Throws `Error`, naming the file, the line and the cause.
Workload read_workload(const Path& file, const WorkloadChanges& changes);

}  // namespace seamgrid
