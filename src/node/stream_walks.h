#pragma once

#include <span>
#include <utility>
#include <vector>

#include "catalog/catalog.h"
#include "runtime/loop.h"

namespace seamgrid {

/// Visits many streams over several turns of the loop, so that rounds never wait for it all. Destroying it
/// ends the walks.
class StreamWalks {
 public:
  static constexpr size_t kStreamsInATurn = 256;
  /// Some of them may have gone since the walk began.
  using Visit = std::function<void(std::span<const StreamId>)>;

  /// After a turn that took longer than is usual, it visits more in proportion. So a walk adds only a small
  /// share to any turn, and a node that is overloaded can still say so in `status`.
  explicit StreamWalks(Loop& loop, Duration usual_turn = std::chrono::milliseconds(10))
      : loop_(loop), usual_turn_(usual_turn) {}

  /// The first turn's part is done at once.
  void start(std::vector<StreamId> ids, Visit visit, Loop::Task done) const {
    step(std::make_shared<Walk>(Walk{std::move(ids), std::move(visit), std::move(done), loop_.now()}));
  }

 private:
  struct Walk {
    std::vector<StreamId> ids;
    Visit visit;
    Loop::Task done;
    Time stepped_at;
    size_t next = 0;
  };

  void step(const std::shared_ptr<Walk>& walk) const {
    const Time before = std::exchange(walk->stepped_at, loop_.now());
    const size_t turns = std::max<size_t>((walk->stepped_at - before) / usual_turn_, 1);
    const size_t count = std::min(turns * kStreamsInATurn, walk->ids.size() - walk->next);
    walk->visit(std::span(walk->ids).subspan(walk->next, count));
    walk->next += count;
    if (walk->next == walk->ids.size()) return walk->done();
    loop_.post([this, walk, alive = std::weak_ptr(alive_)] {
      if (!alive.expired()) step(walk);
    });
  }

  Loop& loop_;
  const Duration usual_turn_;
  const std::shared_ptr<int> alive_ = std::make_shared<int>();
};

}  // namespace seamgrid
