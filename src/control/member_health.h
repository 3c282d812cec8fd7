#pragma once

#include <functional>
#include <mutex>
#include <set>

#include "base/clock.h"
#include "control/etcd/report.h"

namespace seamgrid {

/// Which members can take new streams. A node has heartbeats only from its neighbours, so it asks those that
/// it is about to choose, and trusts their answers for a moment.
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
    std::set<NodeId> unfit;  ///< Those of them that are silent, full, or cut off from the catalog.
  };

  explicit MemberHealth(Host host) : host_(std::move(host)) {}

  /// Blocks while it asks. Returns how long to rest before the next step, unless a question comes.
  Duration step();

  // Any thread may call these.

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
  };

  News news_at(Time time) const;

  const Host host_;
  mutable std::mutex mutex_;
  std::vector<Question> questions_;
  std::map<NodeId, Verdict> verdicts_;
};

}  // namespace seamgrid
