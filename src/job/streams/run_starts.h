#pragma once

#include "job/generator_links.h"
#include "job/streams/run_clocks.h"

namespace seamgrid {

/// `RunClocks`, with the mail by which it asks other generators for the runs' ages, and answers them. Use it
/// on the generator's loop.
class RunStarts {
 public:
  RunStarts(NodeId self, Loop& loop, GeneratorLinks& links);

  /// As `RunClocks::follow`.
  void follow(const JobCatalog& catalog, bool is_current, int64_t unix_ms);
  void on_least_age(RunTag run, double seconds);
  std::optional<Time> start_of(RunTag run) const { return clocks_.start_of(run); }

 private:
  struct Mail {
    int64_t asked_at_ns = 0;                       ///< By the asker's clock.
    std::optional<std::map<RunTag, RunAge>> ages;  ///< In an answer.
    SG_FIELDS(asked_at_ns, ages)
  };

  void on_mail(NodeId from, ByteView bytes);

  const NodeId self_;
  Loop& loop_;
  GeneratorLinks& links_;
  RunClocks clocks_;
  Time asked_at_ = Time::min();
};

}  // namespace seamgrid
