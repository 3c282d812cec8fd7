#include "control/etcd/process.h"

#include <fmt/format.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <nlohmann/json.hpp>
#include <ranges>
#include <regex>

#include "base/error.h"
#include "base/log.h"
#include "base/process.h"
#include "base/random.h"
#include "control/certificates.h"

namespace seamgrid {
namespace {

constexpr const char* kMark = "seamgrid-revision";
constexpr uintmax_t kRoomForLog = 1 << 20;
constexpr EtcdVersion kOldestEtcd = 304;  // The first that has learners.

std::string url(const std::string& host, uint16_t port, const TlsIdentity& tls) {
  return tls.scheme() + to_string(Address{host, port});
}

EtcdVersion version_of(const Path& program) {
  const MemoryFile output("etcd's version", {});  // A node must start on a full disk too.
  const int file = output.descriptor();
  reap_child(spawn({.program = program, .arguments = {"--version"}, .descriptors = {file, file, file}}), 0);
  const Bytes printed = read_file(fmt::format("/proc/self/fd/{}", file));
  const std::string text(text_of(printed));
  std::smatch found;
  if (!std::regex_search(text, found, std::regex(R"(etcd Version: (\d{1,3})\.(\d{1,2}))"))) return 0;
  return 100 * std::stoul(found[1]) + std::stoul(found[2]);
}

/// The log may then lack the cause of etcd's end.
bool lacks_room_for(const Path& log) {
  std::error_code unknown;
  return std::filesystem::space(log.parent_path(), unknown).available < kRoomForLog;
}

/// etcd's log is JSON, but Go's runtime writes plain text: the cause, and then many lines of stack.
std::string cause_in(const Path& log) {
  std::string cause;
  std::ifstream lines(log);
  for (std::string line; std::getline(lines, line);) {
    const auto entry = nlohmann::json::parse(line, nullptr, /*allow_exceptions=*/false);
    if (entry.is_object()) {
      cause = entry.value("msg", "") + (entry.contains("error") ? ": " + entry["error"].dump() : "");
      if (entry.value("level", "") == "fatal" || entry.value("level", "") == "panic") return cause;
    } else if (line.starts_with("panic:") || line.starts_with("fatal error:") ||
               line.starts_with("runtime")) {
      return line;
    } else if (cause.empty() && !line.starts_with("[WARNING]")) {
      cause = line;
    }
  }
  return cause.empty() ? std::string(EtcdServer::kNoReason) : cause;
}

}  // namespace

EtcdProgram find_etcd() {
  const char* const search_path = std::getenv("PATH");
  const std::string_view directories = search_path != nullptr ? search_path : "/usr/bin";
  std::string too_old;
  for (const auto directory : std::views::split(directories, ':')) {
    const Path candidate = Path(directory.begin(), directory.end()) / "etcd";
    std::error_code unreadable;
    if (!candidate.is_absolute() || !std::filesystem::is_regular_file(candidate, unreadable) ||
        access(candidate.c_str(), X_OK) != 0) {
      continue;
    }
    const EtcdVersion version = version_of(candidate);
    // One that can't even say its version is started, so that its own complaint reaches the operator.
    if (version == 0 || version >= kOldestEtcd) return {candidate, version};
    if (too_old.empty())
      too_old = fmt::format(" ({} is {}.{})", candidate.string(), version / 100, version % 100);
  }
  throw Error(
      "nodes need etcd 3.4 or later, which isn't on the PATH{}; on Debian or Ubuntu, install it with "
      "`sudo apt-get install etcd-server`. Without root, install Seamgrid's wheel, which carries one",
      too_old);
}

EtcdProcess::EtcdProcess(Member self, TlsIdentity tls, const Path& directory,
                         const EtcdPortGuard::Admits& admits)
    : self_(std::move(self)), tls_(std::move(tls)), data_(directory / "etcd"), log_(directory / "etcd.log") {
  if (!tls_.enabled())
    guard_.emplace(
        self_, admits ? admits : [](const std::string&) { return true; });
  refuse({});
}

void EtcdProcess::refuse(const std::vector<std::string>& serials) {
  if (!tls_.enabled()) return;
  refuse_certificates(serials);
  revoked_.overwrite(revocation_list(tls_, serials));
  has_refused_since_start_ = true;
}

std::string EtcdProcess::alone() const {
  return fmt::format("node{}={}{}", self_.id, tls_.scheme(), etcd_peer_address(self_));
}

void EtcdProcess::found() {
  wipe();
  start(alone(), "new");
}

void EtcdProcess::join(const std::vector<EtcdMember>& members) {
  wipe();
  std::string names = alone();
  for (const EtcdMember& member : members) {
    if (member.peer_address == etcd_peer_address(self_)) continue;
    names += fmt::format(",member{}={}{}", member.id, tls_.scheme(), member.peer_address);
  }
  make_directories(data_);
  std::filesystem::permissions(data_, std::filesystem::perms::owner_all);  // Some releases of etcd insist.
  replace_file(learners_mark_, {});
  start(names, "existing");
}

bool EtcdProcess::is_surely_learner() const {
  std::error_code unreadable;
  return std::filesystem::exists(learners_mark_, unreadable);
}

void EtcdProcess::expect_promotion() {
  if (std::filesystem::remove(learners_mark_)) sync_directory(data_);
}

// With no peer to ask, etcd fails rather than start afresh if it finds its data unusable.
void EtcdProcess::restart() { start(alone(), "existing"); }

void EtcdProcess::start(const std::string& initial_cluster, const std::string& cluster_state) {
  const auto listen_url = [&](uint16_t port, const char* socket) {
    return guard_ ? std::string("unix://") + socket : url(listen_host(self_), port, tls_);
  };
  const Path run_in =
      guard_ ? guard_->prepare_directory() : Path();  // etcd's sockets can only be where it runs.
  std::vector<std::string> arguments = {
      fmt::format("--name=node{}", self_.id),
      "--data-dir=" + std::filesystem::absolute(data_).string(),
      "--listen-client-urls=" + listen_url(self_.etcd_port, EtcdPortGuard::kClientSocket),
      "--advertise-client-urls=" + url(self_.host, self_.etcd_port, tls_),
      "--listen-peer-urls=" + listen_url(self_.etcd_peer_port, EtcdPortGuard::kPeerSocket),
      "--initial-advertise-peer-urls=" + url(self_.host, self_.etcd_peer_port, tls_),
      "--initial-cluster=" + initial_cluster,
      "--initial-cluster-state=" + cluster_state,
      "--initial-cluster-token=" + random_name(),
      "--heartbeat-interval=100",
      "--election-timeout=500",
      "--pre-vote=true",
      // etcd's check refuses any change while one voter is unreachable. `MembershipRules` has its own.
      "--strict-reconfig-check=false",
      "--max-txn-ops=1024",
      // These keep its memory and its disk level. Past a snapshot it keeps 5,000 writes in memory regardless.
      "--auto-compaction-mode=periodic",
      "--auto-compaction-retention=30s",
      "--snapshot-count=250",
      "--max-wals=2",
      "--logger=zap",
      "--log-outputs=stderr",
      "--log-level=error",
  };
  if (version() < 308) arguments.emplace_back("--max-snapshots=2");
  if (tls_.enabled()) {
    for (const std::string side : {"--", "--peer-"}) {
      arguments.push_back(side + "client-cert-auth=true");
      arguments.push_back(side + "cert-file=" + tls_.certificate_and_key.string());
      arguments.push_back(side + "key-file=" + tls_.certificate_and_key.string());
      arguments.push_back(side + "trusted-ca-file=" + tls_.servers_authority.string());
    }
    for (const std::string side : {"--client-", "--peer-"})
      arguments.push_back(side + "crl-file=/proc/self/fd/3");
    // A machine may connect from another of its addresses than the one in its certificate.
    arguments.push_back(
        fmt::format("--{}peer-skip-client-san-verification=true", version() < 306 ? "experimental-" : ""));
  }
  std::filesystem::remove(log_);
  // etcd would also obey ETCD_* and proxy variables. By default Go lets the heap double between collections.
  const std::vector<std::string> environment = {"GOMAXPROCS=1", "GOGC=25"};
  has_refused_since_start_ = false;
  started_without_room_ = lacks_room_for(log_);
  pid_ = spawn({.program = program_.path,
                .arguments = arguments,
                .environment = environment,
                .log = log_,
                .descriptors = {revoked_.descriptor()},
                .directory = run_in});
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

void EtcdProcess::rename_data(const Path& to) {
  const std::lock_guard lock(data_mutex_);
  data_is_behind_ = false;
  raft_log_ = RaftLogReader(wal_);
  stop();
  if (!std::filesystem::exists(data_)) return;
  std::filesystem::rename(data_, to);
  sync_directory(data_.parent_path());
}

void EtcdProcess::wipe() {
  const Path discarded = Path(data_).replace_extension("discarded");
  std::filesystem::remove_all(discarded);
  rename_data(discarded);  // So that a crash can't leave half of the data.
  std::filesystem::remove_all(discarded);
}

void EtcdProcess::set_aside() { rename_data(Path(data_).replace_extension("aside-" + random_name())); }

std::vector<Path> EtcdProcess::data_folders() const {
  std::multimap<std::filesystem::file_time_type, Path, std::greater<>> aside;
  std::error_code missing;
  for (const auto& entry : std::filesystem::directory_iterator(data_.parent_path(), missing)) {
    if (entry.path().filename().string().starts_with("etcd.aside-") &&
        std::filesystem::exists(entry.path() / "member" / "wal", missing))
      aside.emplace(entry.last_write_time(missing), entry.path());
  }
  std::vector<Path> folders;
  if (has_data()) folders.push_back(data_);
  std::ranges::copy(aside | std::views::values, std::back_inserter(folders));
  return folders;
}

bool EtcdProcess::running() {
  if (pid_ != 0 && reap(WNOHANG)) {
    failure_ = started_without_room_ || lacks_room_for(log_) ? "no space left on device" : cause_in(log_);
    log_warning("etcd ended: {}", failure_);
  }
  return pid_ != 0;
}

bool EtcdProcess::has_data() const {
  std::error_code unreadable;
  return std::filesystem::exists(wal_, unreadable);
}

void EtcdProcess::mark_data(uint64_t revision) {
  const std::lock_guard lock(data_mutex_);
  if (!has_data() || data_is_behind_) return;
  for (const Path& folder : {data_, data_.parent_path()})
    replace_file(folder / kMark, bytes_of(std::to_string(revision)));
}

// Earlier releases save the catalog and move neither mark, so only the two marks can be compared.
void EtcdProcess::check_mark(uint64_t saved_revision) {
  const auto mark_in = [](const Path& folder) -> uint64_t {
    return std::strtoull(std::string(text_of(read_file(folder / kMark))).c_str(), nullptr, 10);
  };
  try {
    data_is_behind_ = mark_in(data_) < std::min(mark_in(data_.parent_path()), saved_revision);
  } catch (const Error&) {
    return;  // New data has no mark, and nor has that of earlier releases.
  }
  if (data_is_behind_)
    log_warning("{} is older than the catalog's copy; etcd won't vote from it", data_.string());
}

double EtcdProcess::cpu_seconds() const {
  const pid_t pid = pid_;
  return ended_cpu_seconds_ + (pid != 0 ? process_cpu_seconds(pid) : 0);
}

}  // namespace seamgrid
