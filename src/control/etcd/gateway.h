#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>

#include "control/etcd/etcd.h"
#include "control/http.h"

namespace seamgrid {

class WriteRelay;

/// Speaks to etcd through its JSON gateway, on connections that it keeps.
class EtcdGateway final : public Etcd {
 public:
  /// With a `relay`, which must outlive this, it takes many changes from the node of the etcd that it
  /// follows.
  explicit EtcdGateway(TlsIdentity tls, WriteRelay* relay = nullptr);
  ~EtcdGateway() override;

  EtcdListing list(const Member& at, const EtcdQuery& query) override;
  bool commit(const Member& at, const EtcdTransaction& transaction) override;
  void barrier(const Member& at) override;
  std::optional<std::vector<EtcdEntry>> changes(const Member& at, const std::string& prefix, uint64_t after,
                                                uint64_t through) override;
  bool may_have_changes() override;
  void stop_watching() override;
  bool has_leader(const Member& at) override;
  std::vector<EtcdMember> members(const Member& at) override;
  std::vector<EtcdMember> add_learner(const Member& at, const Member& node) override;
  void promote(const Member& at, uint64_t id) override;
  void remove(const Member& at, uint64_t id) override;
  EtcdCondition condition(const Member& at) override;
  uint64_t first_uncommitted(const Member& at) override;
  void defragment(const Member& at) override;
  std::vector<std::string> disarm(const Member& at) override;

 private:
  class Watch;

  HttpClient& connection(const Member& at);
  nlohmann::json call(const Member& at, const std::string& method, const nlohmann::json& request,
                      Duration timeout);

  /// Nothing if it should watch instead.
  std::optional<std::vector<EtcdEntry>> relayed_changes(const Member& at, uint64_t after, uint64_t through);

  const TlsIdentity tls_;
  WriteRelay* const relay_;
  std::map<Address, HttpClient> connections_;
  std::unique_ptr<Watch> watch_;
  /// Who answered the last `list`. A revision means something only with that member of etcd.
  std::pair<Address, uint64_t> listed_by_;
  Time relays_until_ = Time::min();
  Time watches_until_ = Time::min();  ///< However many writes there are.
};

}  // namespace seamgrid
