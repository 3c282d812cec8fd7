#include "control/privileges.h"

#include <fcntl.h>
#include <grp.h>
#include <link.h>
#include <spdlog/spdlog.h>
#include <sys/fsuid.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <future>

#include "base/error.h"
#include "control/credentials.h"
#include "control/local_access.h"

namespace seamgrid {
namespace {

namespace fs = std::filesystem;

struct Account {
  uid_t user = kNobody;
  gid_t group = kNobody;
};

Account account_for(const Path& directory, const ClusterFile& cluster) {
  struct stat status {};
  if (stat(directory.c_str(), &status) != 0) throw_errno("can't examine " + directory.string());
  if (cluster.credentials.empty() && (status.st_uid == 0 || status.st_uid == kNobody))
    return {kUnnamedUser, kUnnamedUser};
  if (status.st_uid == 0) return {};
  return {status.st_uid, status.st_gid != 0 ? status.st_gid : kNobody};
}

/// So that a mistyped `--dir` can't give away someone's files.
void check_is_for_a_node(const Path& directory) {
  constexpr std::array kUsual{"control", "journal", "models", "jobs", "lost+found"};
  if (fs::exists(directory / "control" / "catalog")) return;
  for (const auto& entry : fs::directory_iterator(directory)) {
    const Path name = entry.path().filename();
    if (std::ranges::count(kUsual, name) == 0 && !name.string().starts_with("journal.aside-")) {
      throw Error("{} holds {}, which isn't a node's; give the node an empty directory of its own",
                  directory.string(), name.string());
    }
  }
}

/// Copies that root has restored into the directory are root's.
bool hand_over(const Path& directory, const Account& account) {
  const auto give = [&](const Path& path) { return lchown(path.c_str(), account.user, account.group) == 0; };
  return give(directory) && std::ranges::all_of(fs::recursive_directory_iterator(directory), give);
}

/// A wheel's libraries lie beside its program, perhaps under /root, and each unit loads them again.
bool can_load_libraries(const Account& account) {
  const auto is_hidden = [](dl_phdr_info* library, size_t, void*) {
    return library->dlpi_name[0] == '/' && Fd(open(library->dlpi_name, O_RDONLY | O_CLOEXEC)).get() < 0 ? 1
                                                                                                        : 0;
  };
  // On a thread of its own, since these calls clear their caller's parent-death signal.
  const bool can_load = std::async(std::launch::async, [&] {
                          setfsgid(account.group);
                          setfsuid(account.user);
                          return dl_iterate_phdr(is_hidden, nullptr) == 0;
                        }).get();
  prctl(PR_SET_DUMPABLE, 1);
  return can_load;
}

void become(const Account& account) {
  int parent_death_signal = 0;
  prctl(PR_GET_PDEATHSIG, &parent_death_signal);
  const pid_t parent = getppid();
  if (setgroups(0, nullptr) != 0 || setgid(account.group) != 0 || setuid(account.user) != 0) {
    throw_errno("can't leave root");
  }
  // Changing user has cleared the first two.
  prctl(PR_SET_PDEATHSIG, parent_death_signal);
  prctl(PR_SET_DUMPABLE, 1);
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  if (parent_death_signal != 0 && getppid() != parent)
    throw Error("the process that started this node has ended");
}

}  // namespace

void leave_root(ClusterFile& cluster, NodeId self, Path& data_dir) {
  if (geteuid() != 0) return;
  make_directories(data_dir);
  check_is_for_a_node(data_dir);
  make_directories(data_dir / "control");
  const Account account = account_for(data_dir, cluster);
  const bool runnable =
      (fs::status("/proc/self/exe").permissions() & fs::perms::others_exec) != fs::perms::none &&
      can_load_libraries(account);
  if (!runnable || !hand_over(data_dir, account)) {
    spdlog::warn("running as root, since user {} can't {}", account.user,
                 runnable ? "be given the node's directory" : "run this program");
    return;
  }

  std::map<Path, Bytes> credentials;
  if (const TlsIdentity tls = node_identity(cluster, self); tls.enabled()) {
    for (const Path& file : {tls.certificate_and_key, tls.servers_authority, tls.users_authority}) {
      credentials[file.filename()] = read_file(file);
    }
  }
  fs::current_path(data_dir);
  become(account);
  data_dir = fmt::format("/proc/{}/cwd", getpid());  // Not "self", since etcd may run elsewhere.
  if (credentials.empty()) return;
  cluster.credentials = data_dir / "control" / "credentials";
  fs::create_directories(cluster.credentials);
  for (const auto& [name, contents] : credentials) {
    // A node must be able to start on a full disk.
    const Path copy = cluster.credentials / name;
    if (!fs::exists(copy) || read_file(copy) != contents) replace_file(copy, contents, 0600);
  }
}

}  // namespace seamgrid
