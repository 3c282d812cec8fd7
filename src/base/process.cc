#include "base/process.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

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

}  // namespace

pid_t spawn(const SpawnOptions& options) {
  std::vector<std::string> arguments = options.arguments;
  arguments.insert(arguments.begin(), options.program);
  std::vector<std::string> environment = options.environment.value_or(std::vector<std::string>{});
  const std::vector<char*> argv = pointers_to(arguments);
  const std::vector<char*> envp = pointers_to(environment);
  const Fd input = open_file("/dev/null", O_RDONLY);
  const Fd log = open_file(options.log, O_WRONLY | O_CREAT | O_APPEND, 0600);
  const pid_t parent = getpid();

  const pid_t child = fork();
  if (child < 0) throw_errno("can't start " + options.program.string());
  if (child > 0) return child;

  // Other threads may have held locks at the fork, so only system calls are safe here.
  setsid();
  if (options.dies_with_parent && (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || getppid() != parent)) _exit(127);
  if (!options.directory.empty() && chdir(options.directory.c_str()) != 0) _exit(127);
  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, nullptr);
  dup2(input.get(), STDIN_FILENO);
  dup2(log.get(), STDOUT_FILENO);
  dup2(log.get(), STDERR_FILENO);
  closefrom(STDERR_FILENO + 1);
  execve(argv[0], argv.data(), options.environment ? envp.data() : environ);
  _exit(127);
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

std::vector<pid_t> find_processes(const std::vector<std::string>& arguments) {
  std::vector<pid_t> found;
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    const std::string name = entry.path().filename();
    if (name.find_first_not_of("0123456789") != std::string::npos) continue;
    std::ifstream command_line(entry.path() / "cmdline");
    std::string word;
    bool matches = !std::getline(command_line, word, '\0').fail();
    for (const std::string& argument : arguments) {
      matches = matches && std::getline(command_line, word, '\0') && word == argument;
    }
    if (matches) found.push_back(std::stoi(name));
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
