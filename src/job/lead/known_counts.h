#pragma once

#include "job/job_catalog.h"
#include "job/lead/messages.h"

namespace seamgrid {

/// The counts that one generator knows: its node's cursors, and what leads have told of its points. Each
/// change gets the next number, so any lead can ask for those after the last that it heard, and nothing is
/// kept for each lead.
class KnownCounts {
 public:
  void on_news(const NodeNews& news);
  /// `lead` is the one that told it, or 0 if it comes from the node's disk.
  void on_progress(RunTag run, const ProgressNews& news, uint64_t lead);
  /// Forgets the runs that a catalog of that revision shows to have ended.
  void follow(const JobCatalog& catalog, uint64_t revision);

  /// Null if it knows nothing of the run.
  const JobProgress* progress(RunTag run) const;
  /// By index.
  const std::map<uint32_t, StreamSighting>& cursors(RunTag run) const;
  bool is_done(RunTag run, uint32_t stream) const;
  /// Fills in the reply's `runs` and `has_more`: for each run in `heard`, the changes after that number which
  /// the reply's lead hasn't told itself, as far as they fit.
  void add_changes(const std::map<RunTag, uint64_t>& heard, VisitReply& reply) const;

 private:
  struct Item {
    bool is_point = false;  ///< Or else a stream.
    uint32_t index = 0;
    auto operator<=>(const Item&) const = default;
  };
  struct Change {
    Item item;
    uint64_t lead = 0;
  };
  struct Run {
    uint64_t revision = 0;  ///< A catalog of this has the run, unless it has ended.
    std::map<uint32_t, StreamSighting> streams;
    JobProgress progress;
    // Invariant: each item's last change is in both, and no other in either.
    std::map<uint64_t, Change> changes;
    std::map<Item, uint64_t> numbers;
  };

  void note(Run& run, const Change& change);
  /// It takes their size from `bytes`, and stops at none.
  VisitReply::Run changes(RunTag run, uint64_t heard, uint64_t lead, size_t& bytes) const;

  std::map<RunTag, Run> runs_;
  uint64_t last_number_ = 0;
};

}  // namespace seamgrid
