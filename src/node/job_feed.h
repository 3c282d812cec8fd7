#pragma once

#include <deque>

#include "control/job_service.h"
#include "node/generator_port.h"
#include "node/held_streams.h"

namespace seamgrid {

/// All that a node's loop does for jobs. It pushes the changes of its replicas to its generator and its
/// `JobService`, and passes mail. A tick's work is bounded, and a stream that doesn't change costs nothing.
class JobFeed {
 public:
  struct Policy {
    static constexpr Duration kTick = std::chrono::milliseconds(50);
    static constexpr uint64_t kTicksPerLoad = 5;
    /// More wait for the next tick.
    static constexpr size_t kMostStreamsPerTick = 2048;
    /// While so much waits for the generator, changes gather here instead, one for each stream.
    static constexpr size_t kMostQueuedBytes = size_t{1} << 20;
    static_assert(kMostQueuedBytes < GeneratorPort::kMostQueuedBytes);
  };

  struct Sources {
    std::function<roundlog::SavedCursor(StreamId)> cursor;
    std::function<NodeLoad()> load;
    std::function<uint64_t()> revision;
    std::function<Duration()> write_time;
    std::function<double()> busy;
    std::function<double()> speed;
  };

  JobFeed(Loop& loop, NodeId self, HeldStreams& streams, JobService& host, Sources sources);

  void tick(Time now);
  GeneratorPort& port() { return port_; }

 private:
  struct Replica {
    StreamNews news;  ///< With its tally.
    Time used_at;
    Blob state;           ///< Its cursor's, from which `news` has its own.
    bool is_due = false;  ///< Invariant: exactly then, it is in `due_`.
    bool tally_is_due = false;
  };

  void on_link();
  void take_changes();
  void read_cursor(Replica& replica) const;
  void make_due(Replica& replica);
  NodeNews next_news(Time now);

  Loop& loop_;
  const NodeId self_;
  HeldStreams& streams_;
  JobService& host_;
  GeneratorPort port_;
  const Sources sources_;
  IdMap<Replica> replicas_;
  std::deque<StreamId> due_;  ///< Some may have gone since.
  /// Those of which the generator's link has yet to be told. Nothing until all are known. Some may have gone.
  std::optional<std::vector<StreamId>> untold_;
  uint64_t ticks_told_ = 0;    ///< On that link.
  std::shared_ptr<int> link_;  ///< It lasts as long as that link.
  bool host_has_all_ = false;
};

}  // namespace seamgrid
