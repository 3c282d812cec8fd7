#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/file.h"
#include "decode/gap/gap.h"
#include "decode/rule.h"
#include "grid/shape.h"
#include "rounds/round_lists.h"

namespace seamgrid {

/// A whole shot, of its model's source length.
struct Shot {
  ByteView detectors;  ///< Packed bits. Any after the last detector are ignored.
  bool wants_edges = false;

  bool is_explained = false;          ///< If not, there is no correction, and the rest means nothing.
  std::vector<uint64_t> observables;  ///< The prediction, as in `Model::observables`.
  RoundLists corrections;             ///< Only if `wants_edges`.
  std::vector<Gap> gaps;              ///< By observable, if the engine `finds_gaps`.
};

/// What decodes the shots. Each choice gives the same edges.
struct EngineOptions {
  Rule rule = kDefaultRule;
  /// Plain code that shares nothing with the kernel. It is off because it is tens of times slower. Turn it on
  /// to check a result. See journal/decisions/rule.md.
  bool use_reference = false;
  /// Shots are independent, so each thread adds about a core's speed. It is 1 because sinter and batch
  /// systems already run a decoder on each core. Raise it for one large file. See
  /// journal/decisions/kernel.md.
  uint32_t threads = 1;
  /// Splits each window over units, which shortens a large window's latency. It is off because a file has no
  /// deadline, and threads get more from the same cores. Turn it on to check or time a shape. See
  /// journal/measurements/flat-time.md.
  std::optional<GridShape> grid;
  /// Unset, the grid runs its quickest protocol. Set it only to check or time settle-alone on a shape that a
  /// chain can run. See journal/decisions/settling.md.
  std::optional<GridProtocol> protocol;
  /// Gives each shot its gaps. It is off because they take longer than decoding. Turn it on to discard
  /// doubtful shots. See journal/decisions/gap.md.
  bool finds_gaps = false;
  Path program = "/proc/self/exe";  ///< Runs a grid's units.
  Path cluster_file;
  std::function<void()> check_interrupt;  ///< As in `ClientOptions`.
};

/// Decodes whole shots. Use it from one thread at a time.
class Engine {
 public:
  virtual ~Engine() = default;

  /// How many shots `decode` should be given at once.
  virtual size_t batch_size() const = 0;
  virtual void decode(std::span<Shot> shots) = 0;
};

// Each throws `Error` if the model's shots are too large to hold whole.

/// One of those below, by the options.
std::unique_ptr<Engine> make_engine(const Model& model, const EngineOptions& options);
/// The kernel or the reference, on threads of this process.
std::unique_ptr<Engine> make_local_engine(const Model& model, const EngineOptions& options);
/// A grid of unit processes of its own.
std::unique_ptr<Engine> make_grid_engine(const Model& model, const EngineOptions& options);
/// A stream on a running cluster, which it deletes in the end.
std::unique_ptr<Engine> make_cluster_engine(const Model& model, const EngineOptions& options);

/// Why a shot has no correction, for messages.
constexpr std::string_view kUnexplained =
    "no errors of the model explain this shot: it has an odd number of detection events in a component with "
    "no boundary";

}  // namespace seamgrid
