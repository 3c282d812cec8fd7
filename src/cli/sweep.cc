#include "sweep/sweep.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <atomic>
#include <csignal>

#include "base/error.h"
#include "cli/workload_flags.h"
#include "job/sizing.h"

namespace seamgrid {
namespace {

constexpr const char* kExamples = R"(Examples:
  seamgrid sweep examples/threshold.toml --out results
      Counts shots on all cores of this machine. Run it again to add more.
  seamgrid sweep workload.toml --check
      Finds mistakes in the file and builds its models, without running it.
  seamgrid sweep workload.toml --out results --cluster cluster.toml --detach
      Runs on your cluster, in the background.
  seamgrid sweep workload.toml --out trial --seconds 30 --scale 0.25
      Tries a quarter of the load for half a minute.

Ctrl-C stops the clock, waits for the corrections and writes the results.
The exit status is 1 if any correction was wrong or missing, a stream could not go on,
or the results couldn't be saved. See docs/sweeps.md.)";

std::atomic<int> stop_requests{0};

/// `timeout` and service managers signal a process and then its group, which is one request.
bool repeats_last_request(const siginfo_t& signal) {
  static std::atomic<Time> last;                // Two threads may each get one of the signals.
  if (signal.si_code != SI_USER) return false;  // Each Ctrl-C counts.
  const Time now = Clock::now();
  Time before = last;
  return now - before < std::chrono::seconds(1) || !last.compare_exchange_strong(before, now);
}

/// The first request stops the clock, the second stops waiting, and the third ends the process.
void on_stop_request(int number, siginfo_t* signal, void* /*context*/) {
  if (!repeats_last_request(*signal) && ++stop_requests >= 2) std::signal(number, SIG_DFL);
}

void take_over_signals() {
  struct sigaction action {};
  action.sa_sigaction = on_stop_request;
  action.sa_flags = SA_SIGINFO | SA_RESTART;
  for (const int number : {SIGINT, SIGTERM}) sigaction(number, &action, nullptr);
}

/// Goes on in a child that has no terminal.
void detach(const Path& out) {
  const Path log_path = out / "sweep.log";
  const Fd log = open_file(log_path, O_WRONLY | O_CREAT | O_APPEND, 0666);
  const Fd nothing = open_file("/dev/null", O_RDONLY);
  const pid_t child = fork();
  if (child < 0) throw_errno("can't detach");
  if (child > 0) {
    fmt::print("The sweep goes on as process {0}, and logs to {1}. `kill {0}` stops it cleanly.\n", child,
               log_path.string());
    std::fflush(stdout);
    _exit(0);
  }
  setsid();
  dup2(nothing.get(), STDIN_FILENO);
  dup2(log.get(), STDOUT_FILENO);
  dup2(log.get(), STDERR_FILENO);
}

struct Arguments {
  SweepOptions sweep;
  bool check = false;
  bool detach = false;
  pid_t parent = 0;
};

int run(Arguments& arguments) try {
  SweepOptions& sweep = arguments.sweep;
  if (arguments.check) {
    check_sweep(sweep, describe_needs);
    return 0;
  }
  if (sweep.out.empty()) throw Error("say where the results go with --out DIR, or only --check the workload");
  if (arguments.parent != 0 && (prctl(PR_SET_PDEATHSIG, SIGTERM) != 0 || getppid() != arguments.parent))
    throw Error("the process that started this sweep has ended");
  // A closed terminal stops nothing, not the Python that builds the models either.
  std::signal(SIGHUP, SIG_IGN);
  std::signal(SIGPIPE, SIG_IGN);
  sweep.on_ready = [&] {
    take_over_signals();
    if (arguments.detach) detach(sweep.out);
  };
  sweep.stop_requests = [] { return stop_requests.load(); };
  return run_sweep(sweep) ? 0 : 1;
} catch (const std::system_error& error) {
  if (error.code() != std::errc::resource_unavailable_try_again) throw;
  throw Error("can't start a thread: {}. Raise `ulimit -u`, or the container's limit on processes",
              error.what());
}

Command::Action configure(CLI::App& app) {
  auto arguments = std::make_shared<Arguments>();
  SweepOptions& sweep = arguments->sweep;
  add_workload_flags(app, sweep.workload, sweep.changes);
  app.add_option("--out", sweep.out, "Where the results go. Results that are there are extended")
      ->type_name("DIR");
  app.add_option("--cluster", sweep.cluster_file, "A cluster.toml. Default: this machine")->type_name("FILE");
  app.add_flag("--check", arguments->check, "Only checks the workload and builds its models");
  app.add_flag("--detach", arguments->detach, "Runs in the background, and logs to DIR/sweep.log");
  app.add_flag("--plots", sweep.plots, "--plots=false leaves out the plots and fits");
  app.add_option("--ended", sweep.ended_runs,
                 "Vouches that this earlier run has ended, so its streams can go")
      ->type_name("TAG")
      ->allow_extra_args(false);
  app.add_option("--parent", arguments->parent, "Stops when this process, which started it, ends")->group("");
  add_failure_flags(app, sweep.failures);
  app.footer(kExamples);
  return [arguments] { return run(*arguments); };
}

const Command kSweep("sweep", "Run a noise sweep, and report its logical error rates", configure);

}  // namespace
}  // namespace seamgrid
