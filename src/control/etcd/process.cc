#include "control/etcd/process.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <ranges>

#include "base/process.h"
#include "base/random.h"

namespace seamgrid {
namespace {

std::string url(const std::string& host, uint16_t port, const TlsIdentity& tls) {
  return (tls.enabled() ? "https://" : "http://") + to_string(Address{host, port});
}

}  // namespace

Path find_etcd() {
  const char* const search_path = std::getenv("PATH");
  const std::string_view directories = search_path != nullptr ? search_path : "/usr/bin";
  for (const auto directory : std::views::split(directories, ':')) {
    Path candidate = Path(directory.begin(), directory.end()) / "etcd";
    if (candidate.is_absolute() && access(candidate.c_str(), X_OK) == 0) return candidate;
  }
  throw Error(
      "nodes need etcd 3.4 or later, which isn't on the PATH; on Debian or Ubuntu, install it with "
      "`sudo apt-get install etcd-server`");
}

std::string etcd_peer_url(const Member& member, const TlsIdentity& tls) {
  return url(member.host, member.etcd_peer_port, tls);
}

EtcdProcess::EtcdProcess(Member self, TlsIdentity tls, const Path& directory)
    : self_(std::move(self)), tls_(std::move(tls)), data_(directory / "etcd"), log_(directory / "etcd.log") {}

void EtcdProcess::found() {
  wipe();
  start(fmt::format("node{}={}", self_.id, etcd_peer_url(self_, tls_)), "new");
}

void EtcdProcess::join(const std::vector<EtcdSeat>& seats) {
  wipe();
  std::vector<std::string> names;
  for (const EtcdSeat& seat : seats) {
    const bool own = seat.peer_url == etcd_peer_url(self_, tls_);
    names.push_back(fmt::format("{}{}={}", own ? "node" : "seat", own ? self_.id : seat.id, seat.peer_url));
  }
  start(fmt::to_string(fmt::join(names, ",")), "existing");
}

// With no peer to ask, etcd fails rather than start afresh if it finds its data unusable.
void EtcdProcess::resume() {
  start(fmt::format("node{}={}", self_.id, etcd_peer_url(self_, tls_)), "existing");
}

void EtcdProcess::start(const std::string& initial_cluster, const std::string& cluster_state) {
  std::vector<std::string> arguments = {
      fmt::format("--name=node{}", self_.id),
      "--data-dir=" + data_.string(),
      "--listen-client-urls=" + url(self_.listen_host(), self_.etcd_port, tls_),
      "--advertise-client-urls=" + url(self_.host, self_.etcd_port, tls_),
      "--listen-peer-urls=" + url(self_.listen_host(), self_.etcd_peer_port, tls_),
      "--initial-advertise-peer-urls=" + etcd_peer_url(self_, tls_),
      "--initial-cluster=" + initial_cluster,
      "--initial-cluster-state=" + cluster_state,
      "--initial-cluster-token=" + random_name(),
      "--heartbeat-interval=50",
      "--election-timeout=500",
      "--pre-vote=true",
      // etcd's check refuses any change while one voter is unreachable. `SeatRules` has checks of its own.
      "--strict-reconfig-check=false",
      "--max-txn-ops=1024",
      // These keep its memory and its disk level. Past a snapshot it keeps 5,000 writes in memory regardless.
      "--auto-compaction-mode=periodic",
      "--auto-compaction-retention=30s",
      "--snapshot-count=250",
      "--max-snapshots=2",
      "--max-wals=2",
      "--logger=zap",
      "--log-outputs=stderr",
      "--log-level=error",
  };
  if (tls_.enabled()) {
    for (const std::string side : {"--", "--peer-"}) {
      arguments.push_back(side + "client-cert-auth=true");
      arguments.push_back(side + "cert-file=" + tls_.certificate_and_key.string());
      arguments.push_back(side + "key-file=" + tls_.certificate_and_key.string());
      arguments.push_back(side + "trusted-ca-file=" + tls_.servers_authority.string());
    }
    // A machine may connect from another of its addresses than the one in its certificate.
    arguments.emplace_back("--experimental-peer-skip-client-san-verification=true");
  }
  std::filesystem::remove(log_);
  // etcd would also obey ETCD_* and proxy variables. By default Go lets the heap double between collections.
  const std::vector<std::string> environment = {"GOMAXPROCS=1", "GOGC=25"};
  pid_ = spawn({.program = program_, .arguments = arguments, .environment = environment, .log = log_});
}

bool EtcdProcess::reap(int wait_options) {
  const std::optional<EndedChild> ended = reap_child(pid_, wait_options);
  if (!ended) return false;
  pid_ = 0;
  ended_cpu_seconds_ += ended->cpu_seconds;
  return true;
}

// etcd is made to survive a crash, whereas its orderly stop can wait for ever for a leader.
void EtcdProcess::stop() {
  if (!running()) return;
  kill(pid_, SIGKILL);
  reap(0);
}

void EtcdProcess::wipe() {
  stop();
  const Path discarded = Path(data_).replace_extension("discarded");
  std::filesystem::remove_all(discarded);
  if (!std::filesystem::exists(data_)) return;
  std::filesystem::rename(data_, discarded);  // So that a crash can't leave half of the data.
  sync_directory(data_.parent_path());
  std::filesystem::remove_all(discarded);
}

bool EtcdProcess::running() {
  if (pid_ != 0 && reap(WNOHANG)) spdlog::warn("etcd ended: {}", last_log_line(log_));
  return pid_ != 0;
}

bool EtcdProcess::has_data() const {
  std::error_code unreadable;
  return std::filesystem::exists(data_ / "member" / "wal", unreadable);
}

double EtcdProcess::cpu_seconds() const {
  const pid_t pid = pid_;
  return ended_cpu_seconds_ + (pid != 0 ? process_cpu_seconds(pid) : 0);
}

}  // namespace seamgrid
