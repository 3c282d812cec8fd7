#include "base/process.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <fstream>
#include <future>
#include <iterator>
#include <set>
#include <thread>
#include <tuple>

#include "base/error.h"

namespace seamgrid {
namespace {

std::vector<char*> pointers_to(std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (std::string& text : strings) pointers.push_back(text.data());
  pointers.push_back(nullptr);
  return pointers;
}

/// Runs in the parent's memory, with all signals blocked, so only system calls are safe. Returns only on
/// failure.
void become(const SpawnOptions& options, const std::vector<Fd>& descriptors, pid_t parent, char* const* argv,
            char* const* envp) {
  const int count = static_cast<int>(descriptors.size());
  for (int target = count - 1; target >= 0; target--) {
    dup3(descriptors[target].get(), target, target == count - 1 ? O_CLOEXEC : 0);
  }
  closefrom(count);
  if (!options.log.empty()) options.dies_with_parent ? setpgid(0, 0) : setsid();
  if (options.dies_with_parent && (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || getppid() != parent)) return;
  if (!options.directory.empty() && chdir(options.directory.c_str()) != 0) return;
  for (int number = 1; number < NSIG; number++) {  // The parent's handlers must not run here.
    if (std::signal(number, SIG_DFL) == SIG_IGN) std::signal(number, SIG_IGN);
  }
  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, nullptr);
  execvpe(options.program.c_str(), argv, envp);
}

std::set<pid_t> children_of(pid_t thread) {
  std::ifstream list(fmt::format("/proc/self/task/{}/children", thread));
  return {std::istream_iterator<pid_t>(list), {}};
}

/// While it lives, no child that its maker starts can stay stopped. Until a child runs its program it holds
/// up that thread, and has a copy of each of the process's sockets and locks.
class Escort {
 public:
  Escort()
      : watcher_([maker = gettid(), older = children_of(gettid()), done = done_.get_future()] {
          watch(maker, older, done);
        }) {}
  Escort(const Escort&) = delete;
  ~Escort() {
    done_.set_value();
    watcher_.join();
  }

 private:
  static void watch(pid_t maker, const std::set<pid_t>& older, const std::future<void>& done) {
    while (done.wait_for(std::chrono::milliseconds(5)) == std::future_status::timeout) {
      for (const pid_t child : children_of(maker)) {
        if (!older.contains(child)) kill(child, SIGCONT);
      }
    }
  }

  std::promise<void> done_;
  std::thread watcher_;
};

/// The last descriptor closes when the program starts, or else is sent the `errno`. `posix_spawn` would do,
/// but for `dies_with_parent`.
pid_t start_child(const SpawnOptions& options, const std::vector<Fd>& descriptors, char* const* argv,
                  char* const* envp) {
  const pid_t parent = getpid();
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  // NOLINTBEGIN(clang-analyzer-security.insecureAPI.vfork, clang-analyzer-unix.Vfork)
  const pid_t child = vfork();
  if (child == 0) {
    become(options, descriptors, parent, argv, envp);
    std::ignore = write(static_cast<int>(descriptors.size()) - 1, &errno, sizeof errno);
    _exit(127);
  }
  // NOLINTEND(clang-analyzer-security.insecureAPI.vfork, clang-analyzer-unix.Vfork)
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  return child;
}

}  // namespace

pid_t spawn(const SpawnOptions& options) {
  std::vector<std::string> arguments = options.arguments;
  arguments.insert(arguments.begin(), options.name.empty() ? options.program.string() : options.name);
  std::vector<std::string> environment = options.environment.value_or(std::vector<std::string>{});
  const std::string failure = "can't run " + options.program.string();

  // These are copies with numbers above all their targets, so that placing one overwrites no other.
  std::vector<Fd> descriptors;
  const auto pass = [&, above = options.descriptors.size() + 4](int fd) {
    if (descriptors.emplace_back(fcntl(fd, F_DUPFD_CLOEXEC, above)).get() < 0) throw_errno(failure);
  };
  if (!options.log.empty()) {
    const Fd log = open_file(options.log, O_WRONLY | O_CREAT | O_APPEND, 0600);
    pass(open_file("/dev/null", O_RDONLY).get());
    pass(log.get());
    pass(log.get());
  }
  for (const int fd : options.descriptors) pass(fd);
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) throw_errno(failure);
  const Fd report(ends[0]);
  pass(Fd(ends[1]).get());

  std::optional<Escort> escort;
  try {
    escort.emplace();
  } catch (const std::system_error& error) {
    throw Error("{}: {}", failure, error.what());
  }
  const pid_t child = start_child(options, descriptors, pointers_to(arguments).data(),
                                  options.environment ? pointers_to(environment).data() : environ);
  if (child < 0) throw_errno(failure);
  descriptors.clear();
  int error = 0;
  if (TEMP_FAILURE_RETRY(read(report.get(), &error, sizeof error)) <= 0) return child;
  reap_child(child, 0);
  errno = error;
  throw_errno(failure);
}

std::optional<EndedChild> reap_child(pid_t pid, int wait_options) {
  EndedChild child;
  rusage usage{};
  pid_t ended = 0;
  do {
    ended = wait4(pid, &child.status, wait_options, &usage);
  } while (ended < 0 && errno == EINTR);
  if (ended == 0) return std::nullopt;
  for (const timeval& time : {usage.ru_utime, usage.ru_stime})
    child.cpu_seconds += time.tv_sec + 1e-6 * time.tv_usec;
  return child;
}

double process_cpu_seconds(pid_t pid) {
  clockid_t clock{};
  timespec used{};
  if (clock_getcpuclockid(pid, &clock) != 0 || clock_gettime(clock, &used) != 0) return 0;
  return used.tv_sec + 1e-9 * used.tv_nsec;
}

std::vector<std::string> arguments_of(pid_t pid) {
  std::ifstream command_line(fmt::format("/proc/{}/cmdline", pid));
  std::vector<std::string> words;
  for (std::string word; std::getline(command_line, word, '\0');) words.push_back(word);
  if (!words.empty()) words.erase(words.begin());
  return words;
}

std::vector<pid_t> find_processes(const std::vector<std::string>& arguments) {
  std::vector<pid_t> found;
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    const std::string name = entry.path().filename();
    if (name.find_first_not_of("0123456789") != std::string::npos) continue;
    const std::vector<std::string> words = arguments_of(std::stoi(name));
    if (std::ranges::mismatch(arguments, words).in1 == arguments.end()) found.push_back(std::stoi(name));
  }
  return found;
}

std::string last_log_line(const Path& log) {
  std::ifstream lines(log);
  std::string last;
  for (std::string line; std::getline(lines, line);) {
    if (line.find_first_not_of(" \t\r") != std::string::npos) last = line;
  }
  return last;
}

}  // namespace seamgrid
