#pragma once

#include <span>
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

  explicit StreamWalks(Loop& loop) : loop_(loop) {}

  /// The first turn's part is done at once.
  void start(std::vector<StreamId> ids, Visit visit, Loop::Task done) const {
    step(std::make_shared<Walk>(Walk{std::move(ids), std::move(visit), std::move(done)}));
  }

 private:
  struct Walk {
    std::vector<StreamId> ids;
    Visit visit;
    Loop::Task done;
    size_t next = 0;
  };

  void step(const std::shared_ptr<Walk>& walk) const {
    const size_t count = std::min(kStreamsInATurn, walk->ids.size() - walk->next);
    walk->visit(std::span(walk->ids).subspan(walk->next, count));
    walk->next += count;
    if (walk->next == walk->ids.size()) return walk->done();
    loop_.post([this, walk, alive = std::weak_ptr(alive_)] {
      if (!alive.expired()) step(walk);
    });
  }

  Loop& loop_;
  const std::shared_ptr<int> alive_ = std::make_shared<int>();
};

}  // namespace seamgrid
