#pragma once

#include <sys/types.h>

#include <atomic>
#include <mutex>

#include "base/memory_file.h"
#include "control/credentials.h"
#include "control/etcd/etcd.h"
#include "control/etcd/port_guard.h"
#include "control/etcd/raft_log_reader.h"

namespace seamgrid {

struct EtcdProgram {
  Path path;
  EtcdVersion version = 0;
};

/// The first on the PATH that isn't too old. Throws `Error`, saying how to get one, if there is none.
EtcdProgram find_etcd();

/// A node's etcd as a child process, which dies with the thread that started it.
class EtcdProcess final : public EtcdServer {
 public:
  /// Without TLS no browser reaches etcd, and with `admits` only the callers that it admits do.
  EtcdProcess(Member self, TlsIdentity tls, const Path& directory, const EtcdPortGuard::Admits& admits);
  ~EtcdProcess() override { stop(); }

  void found() override;
  void join(const std::vector<EtcdMember>& members) override;
  void restart() override;
  void stop() override;
  void wipe() override;
  void set_aside() override;
  bool running() override;
  bool is_surely_learner() const override;
  void expect_promotion() override;
  RaftPosition log_end() override { return raft_log_.end(); }
  std::vector<Path> data_folders() const override;
  std::string failure() const override { return failure_; }
  EtcdVersion version() const override { return program_.version; }

  // Any thread may call these.
  bool has_data() const override;
  bool may_have_refused_callers() const override { return pid_ != 0 && has_refused_since_start_; }
  double cpu_seconds() const override;
  void mark_data(uint64_t revision) override;
  void check_mark(uint64_t saved_revision) override;
  bool data_is_behind() const override { return data_is_behind_; }
  void refuse(const std::vector<std::string>& serials) override;

 private:
  void start(const std::string& initial_cluster, const std::string& cluster_state);
  std::string alone() const;
  bool reap(int wait_options);
  void rename_data(const Path& to);

  const EtcdProgram program_ = find_etcd();
  const Member self_;
  const TlsIdentity tls_;
  const Path data_;
  const Path log_;
  const Path wal_ = data_ / "member" / "wal";
  const Path learners_mark_ = data_ / "seamgrid-learner";
  RaftLogReader raft_log_{wal_};
  std::optional<EtcdPortGuard> guard_;
  MemoryFile revoked_{"revoked", {}};  ///< etcd reads it at each new connection.
  std::string failure_;
  std::mutex data_mutex_;  ///< Held while the data is marked or moved.
  std::atomic<bool> data_is_behind_ = false;
  std::atomic<pid_t> pid_ = 0;  ///< 0 unless there is a child to reap.
  std::atomic<bool> has_refused_since_start_ = false;
  bool started_without_room_ = false;
  std::atomic<double> ended_cpu_seconds_ = 0;
};

}  // namespace seamgrid
