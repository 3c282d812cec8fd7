#pragma once

#include "job/generator_machine.h"
#include "job/job_catalog.h"
#include "job/lead/messages.h"

namespace seamgrid {

/// Gets a generator ready for the active runs, on threads beside its loop. It reads each one's plan, which is
/// all that a lead needs, and then the devices that it may run: those of its node's streams, and of unlogged
/// points. It also puts the streams' models in the node's store, since no client uploads them.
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
    /// Invariant: only with a plan, `needs`, and the devices of all unlogged points.
    std::shared_ptr<LoadedDevices> devices;
    RunNeeds needs;
    std::set<uint32_t> loaded;
    std::set<uint32_t>
        missing;          ///< Devices that it may run, by the last step's catalog, and has yet to load.
    std::string failure;  ///< Of the last try, if there was one.

    bool can_run(const StreamRecord& stream) const {
      return !missing.contains(planned->places.at(stream.job_stream).device);
    }
  };

  /// `machine` must outlive this, whose loop must have stopped by its end.
  explicit RunLoader(GeneratorMachine& machine)
      : machine_(machine), pool_(machine.threads().make_pool(Policy::kLoadsAtOnce)) {}

  /// Call it every 50 ms or so.
  void step(std::shared_ptr<const JobCatalog> catalog);
  /// Only of a run that is active in that catalog.
  const Run& operator[](RunTag run) const { return *runs_.at(run); }
  /// Those that hold the missing devices.
  WantedPieces wanted_pieces() const;

 private:
  struct Loading : Run {
    bool is_busy = false;
    Time rests_until;
    std::set<std::string> stored_models;
    std::map<std::string, uint32_t> unstored;  ///< The devices of the other models that the node needs.
  };
  /// Blocks, and returns what to do on the loop.
  using Work = std::function<std::function<void(Loading&)>()>;

  /// Works out `missing` and `unstored`.
  void review(Loading& run) const;
  /// Null if there is none.
  Work next_work(const JobRecord& job, const Loading& run);
  Work load_devices(const JobRun& record, const Loading& run);
  Work store_models(const Loading& run);
  void start(const std::string& job, const std::shared_ptr<Loading>& run, Work work);

  GeneratorMachine& machine_;
  std::shared_ptr<const JobCatalog> catalog_;
  std::map<RunTag, std::shared_ptr<Loading>> runs_;
  size_t busy_ = 0;  ///< Loads under way, those of ended runs too. Invariant: at most `kLoadsAtOnce`.
  const std::unique_ptr<ThreadPool> pool_;
};

}  // namespace seamgrid
