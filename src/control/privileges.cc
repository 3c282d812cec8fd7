#include "control/privileges.h"

#include <fcntl.h>
#include <grp.h>
#include <link.h>
#include <sys/fsuid.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <thread>

#include "base/error.h"
#include "base/log.h"
#include "base/memory_file.h"
#include "control/credentials.h"
#include "control/local_access.h"
#include "control/locked_directory.h"

namespace seamgrid {
namespace {

namespace fs = std::filesystem;
using namespace std::string_view_literals;

constexpr const char* kStayRoot = "SEAMGRID_STAY_ROOT";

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

/// As in a container that an ordinary user has started, where root is only that user's name.
bool is_the_only_user() {
  std::ifstream map("/proc/self/uid_map");
  uint64_t users = 0;
  for (uint64_t inside = 0, outside = 0, count = 0; map >> inside >> outside >> count;) users += count;
  return users == 1;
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

/// Copies that root has restored into the directory are root's. A change of owner must neither make the
/// journal look like a copy nor hide that it is one. See log/storage/copy_marks.h.
bool hand_over(const Path& directory, const Account& account) {
  const auto time = [](const timespec& stamp) { return std::pair(stamp.tv_sec, stamp.tv_nsec); };
  struct stat mark {};
  lstat((directory / "journal/mark").c_str(), &mark);
  std::vector<Path> as_written;
  const auto give = [&](const Path& path) {
    struct stat status {};
    if (lstat(path.c_str(), &status) == 0 && status.st_uid == account.user) return true;
    if (path.extension() == ".segment" &&
        std::max(time(status.st_ctim), time(mark.st_ctim)) == time(status.st_mtim))
      as_written.push_back(path);
    return lchown(path.c_str(), account.user, account.group) == 0;
  };
  // Only the link that root has named is followed. Those inside may be the user's.
  const bool is_given =
      give(directory / ".") && std::ranges::all_of(fs::recursive_directory_iterator(directory), give);
  // Last of all, so that the mark hasn't changed after them.
  for (const Path& segment : as_written) utimensat(AT_FDCWD, segment.c_str(), nullptr, AT_SYMLINK_NOFOLLOW);
  return is_given;
}

std::vector<Path> libraries_hidden_from(const Account& account) {
  const auto add_if_hidden = [](dl_phdr_info* library, size_t, void* found) {
    if (library->dlpi_name[0] == '/' && Fd(open(library->dlpi_name, O_RDONLY | O_CLOEXEC)).get() < 0 &&
        errno == EACCES)
      static_cast<std::vector<Path>*>(found)->emplace_back(library->dlpi_name);
    return 0;
  };
  std::vector<Path> hidden;
  // On a thread of its own, since these calls clear their caller's parent-death signal.
  std::thread([&] {
    setfsgid(account.group);
    setfsuid(account.user);
    dl_iterate_phdr(add_if_hidden, &hidden);
  }).join();
  prctl(PR_SET_DUMPABLE, 1);
  return hidden;
}

/// A wheel's libraries lie beside its program, perhaps under /root, and each unit loads them again. So the
/// units get copies in memory, which last as long as this process.
void pass_on_libraries(const Account& account) {
  const char* const inherited = std::getenv("LD_PRELOAD");
  std::string preloaded = inherited != nullptr ? inherited : "";
  for (const Path& library : libraries_hidden_from(account)) {
    static std::vector<MemoryFile> copies;
    const MemoryFile& copy = copies.emplace_back(library.filename(), read_file(library));
    preloaded += (preloaded.empty() ? "" : ":") + copy.path().string();
    setenv("LD_PRELOAD", preloaded.c_str(), 1);
  }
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
  if (geteuid() != 0 || is_the_only_user()) return;
  make_directories(data_dir);
  const Fd lock = lock_directory(data_dir);
  check_is_for_a_node(data_dir);
  make_directories(data_dir / "control");
  const Account account = account_for(data_dir, cluster);
  const auto stay_root = [&](std::string_view what, std::string_view cure) {
    const std::string reason = fmt::format("user {} can't {}", account.user, what);
    if (const char* const allowed = std::getenv(kStayRoot); allowed != nullptr && allowed == "1"sv)
      return log_warning("running as root, since {}", reason);
    throw Error("a node doesn't run as root, and {}. {}, or start it as another user. {}=1 lets it stay root",
                reason, cure, kStayRoot);
  };
  if ((fs::status("/proc/self/exe").permissions() & fs::perms::others_exec) == fs::perms::none)
    return stay_root("run this program",
                     "Run `chmod o+rx " + fs::read_symlink("/proc/self/exe").string() + "`");
  if (!hand_over(data_dir, account))
    return stay_root("be given " + data_dir.string(), "Choose a directory on another file system");
  pass_on_libraries(account);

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
