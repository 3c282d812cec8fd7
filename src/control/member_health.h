#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <set>

#include "base/clock.h"
#include "control/etcd/report.h"

namespace seamgrid {

/// Which members can take new streams. A node has heartbeats only from its neighbours, so it asks those that
/// it is about to choose, and trusts their answers for a moment, or until the next `doubt`.
class MemberHealth {
 public:
  static constexpr Duration kTrustedFor = std::chrono::seconds(2);

  struct Host {
    std::function<Time()> now;
    /// Asks them all at once, and leaves out those that don't answer.
    std::function<std::map<NodeId, EtcdReport>(const std::map<NodeId, Member>&)> survey;
  };
  struct News {
    std::set<NodeId> asked;
    std::set<NodeId> unfit;           ///< Those of them that are silent, full, or cut off from the catalog.
    std::set<NodeId> without_quorum;  ///< Those that are only the last.
  };

  explicit MemberHealth(Host host) : host_(std::move(host)) {}

  /// Blocks while it asks. Returns how long to rest before the next step, unless a question comes.
  Duration step();

  // Any thread may call these.

  /// A user has asked for new streams. From now on a node is fit only if it is asked again, so that none gets
  /// them that had failed before.
  void doubt();
  News news() const;
  /// A later step calls `then`, with news of these at least.
  void ask(std::map<NodeId, Member> nodes, std::function<void(const News&)> then);

 private:
  struct Question {
    std::map<NodeId, Member> nodes;
    std::function<void(const News&)> then;
  };
  struct Verdict {
    Time given;
    bool is_fit = false;
    uint64_t doubts = 0;  ///< When it was asked.
    bool can_save = false;
  };

  News news_at(Time time, uint64_t doubts) const;

  const Host host_;
  std::atomic<uint64_t> doubts_ = 0;
  mutable std::mutex mutex_;
  std::vector<Question> questions_;
  std::map<NodeId, Verdict> verdicts_;
};

}  // namespace seamgrid
