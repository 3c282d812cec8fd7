#pragma once

#include "job/generator_machine.h"
#include "job/job_catalog.h"
#include "job/lead/messages.h"

namespace seamgrid {

/// Gets a generator ready for the active runs, on threads beside its loop. It reads each one's plan, which is
/// all that a lead needs, and then its devices. It also puts the models of the node's streams in the node's
/// store, since no client uploads them.
class RunLoader {
 public:
  struct Policy {
    using Ms = std::chrono::milliseconds;

    /// Each takes a thread.
    static constexpr size_t kLoadsAtOnce = 8;
    /// While the node is fetching the files. Other runs get their turn meanwhile.
    static constexpr Duration kLookAgainAfter = Ms(50);
    static constexpr Duration kLoadAgainAfterFailure = Ms(10'000);
    static_assert(kLookAgainAfter < kLoadAgainAfterFailure);
  };

  struct Run {
    std::shared_ptr<const PlannedRun> planned;
    std::shared_ptr<LoadedDevices> devices;  ///< Invariant: only with a plan. It comes with `needs`.
    RunNeeds needs;
    std::string failure;  ///< Of the last try, if there was one.
  };

  /// `machine` must outlive this, whose loop must have stopped by its end.
  explicit RunLoader(GeneratorMachine& machine)
      : machine_(machine), pool_(machine.threads().make_pool(Policy::kLoadsAtOnce)) {}

  /// Call it every 50 ms or so.
  void step(std::shared_ptr<const JobCatalog> catalog);
  /// Only of a run that is active in that catalog.
  const Run& operator[](RunTag run) const { return *runs_.at(run); }

 private:
  struct Loading : Run {
    bool is_busy = false;
    Time rests_until;
    std::set<std::string> stored_models;
    bool has_stored_all = false;  ///< That `catalog_` needs.
  };
  /// Blocks, and returns what to do on the loop.
  using Work = std::function<std::function<void(Loading&)>()>;

  /// Null if there is none.
  Work next_work(const JobRecord& job, Loading& run);
  Work load_devices(const JobRun& record, std::shared_ptr<const PlannedRun> planned);
  Work store_models(Loading& run);
  void start(const std::string& job, const std::shared_ptr<Loading>& run, Work work);

  GeneratorMachine& machine_;
  std::shared_ptr<const JobCatalog> catalog_;
  std::map<RunTag, std::shared_ptr<Loading>> runs_;
  size_t busy_ = 0;  ///< Loads under way, those of ended runs too. Invariant: at most `kLoadsAtOnce`.
  const std::unique_ptr<ThreadPool> pool_;
};

}  // namespace seamgrid
