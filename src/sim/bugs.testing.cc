#include "sim/bugs.testing.h"

#include <algorithm>
#include <numeric>

#include "catalog/record.h"

namespace seamgrid::simulator {
namespace {

class BuggyEtcd final : public sim::SimulatedEtcd {
 public:
  BuggyEtcd(Bug bug, sim::EtcdNetwork& network, NodeId self, std::function<void(NodeId)> on_request)
      : SimulatedEtcd(network, self, {}, std::move(on_request)), bug_(bug) {}

  bool commit(const Member& at, const EtcdTransaction& given) override {
    EtcdTransaction transaction = given;
    for (EtcdWrite& write : transaction.writes) {
      if (is_stream(write.key) && write.value)
        write.value = write_record(misplaced(read_record<StreamRecord>(*write.value)));
    }
    return SimulatedEtcd::commit(at, transaction);
  }

  std::optional<std::vector<EtcdEntry>> changes(const Member& at, const std::string& prefix, uint64_t after,
                                                uint64_t through) override {
    auto changes = SimulatedEtcd::changes(at, prefix, after, through);
    if (!changes || bug_ != Bug::kSkipsAChange) return changes;
    const auto writes_stream = [](const EtcdEntry& entry) { return is_stream(entry.key) && !entry.deleted; };
    if (std::ranges::count_if(*changes, writes_stream) > 1)
      changes->erase(std::ranges::find_if(*changes, writes_stream));
    return changes;
  }

  void remove(const Member& at, uint64_t id) override {
    if (bug_ != Bug::kKeepsRemovedMembers) SimulatedEtcd::remove(at, id);
  }
  void restart() override { bug_ == Bug::kFoundsInsteadOfRestarting ? found() : SimulatedEtcd::restart(); }

 private:
  static bool is_stream(const std::string& key) { return key.find("/stream/") != std::string::npos; }

  StreamRecord misplaced(StreamRecord stream) const {
    if (bug_ == Bug::kPlacesTwoCopiesOnOneNode) stream.replicas.back() = stream.replicas.front();
    if (bug_ == Bug::kCrowdsARack &&
        stream.placement == 0) {  // It takes the lowest ids, as if there were none.
      std::iota(stream.replicas.begin(), stream.replicas.end(), 0);
    }
    if (bug_ == Bug::kForgetsAMove) stream.moving_to.clear();
    return stream;
  }

  const Bug bug_;
};

}  // namespace

std::unique_ptr<sim::SimulatedEtcd> make_etcd_with(Bug bug, sim::EtcdNetwork& network, NodeId self,
                                                   std::function<void(NodeId)> on_request) {
  if (bug == Bug::kNone)
    return std::make_unique<sim::SimulatedEtcd>(network, self, sim::Blindness(), std::move(on_request));
  return std::make_unique<BuggyEtcd>(bug, network, self, std::move(on_request));
}

}  // namespace seamgrid::simulator
