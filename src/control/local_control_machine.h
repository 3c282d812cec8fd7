#pragma once

#include "control/control_machine.h"
#include "control/etcd/write_relay.h"
#include "control/local_access.h"
#include "control/surveyor.h"
#include "control/write_meter.h"
#include "system/os_threads.h"

namespace seamgrid {

/// The real `ControlMachine`: files, an etcd process and HTTP.
class LocalControlMachine final : public ControlMachine {
 public:
  using MakeJobs = std::function<std::unique_ptr<JobService>(const ControlBackend&)>;

  /// Locks `data_dir`, and keeps its own files in `data_dir`/control. Throws `Error` if the directory belongs
  /// to another node or cluster, or it or a port is still in use after a wait.
  LocalControlMachine(
      Loop& loop, ClusterFile cluster, NodeId self, const Path& data_dir, const LocalAccess& access,
      MakeJobs make_jobs = [](const ControlBackend&) { return std::make_unique<JobService>(); });

  Loop& loop() override { return loop_; }
  Threads& threads() override { return threads_; }
  DataDirectory& directory() override { return directory_; }
  /// Throws `Error` if etcd isn't installed.
  std::unique_ptr<EtcdServer> make_etcd_server(const Admits& admits) override;
  std::unique_ptr<Etcd> make_etcd_client() override;
  std::map<NodeId, EtcdReport> survey(const std::map<NodeId, Member>& nodes) override;
  std::optional<EtcdReport> look_for_self(const Member& through) override;
  std::string certificate() const override;
  std::shared_ptr<void> serve(ControlBackend backend) override;
  JobService& jobs() override { return *jobs_; }

 private:
  NodeStatus status(const ControlBackend& backend) const;

  Loop& loop_;
  OsThreads threads_;
  const ClusterFile cluster_;
  const NodeId self_;
  const Path control_dir_;
  const LocalAccess access_;
  const TlsIdentity tls_;
  const int64_t certificate_expiry_ = tls_.enabled() ? tls_.expiry() : 0;
  DataDirectory directory_;
  const ControlClient peers_;
  Surveyor surveyor_{peers_};
  WriteRelay relay_{self_, peers_};
  const MakeJobs make_jobs_;
  JobService* jobs_ = nullptr;
  WriteMeter writes_{threads_};
};

}  // namespace seamgrid
