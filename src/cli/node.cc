#include <sys/resource.h>
#include <sys/stat.h>

#include <asio/io_context.hpp>
#include <asio/signal_set.hpp>
#include <csignal>

#include "base/log.h"
#include "base/parallel.h"
#include "cli/allocator.h"
#include "cli/command.h"
#include "control/founding.h"
#include "control/own_place.h"
#include "control/privileges.h"
#include "job/host/local_host.h"
#include "log/storage/copy_marks.h"
#include "net/local_link.h"
#include "net/lookup.h"
#include "node/local_machine.h"

namespace seamgrid {
namespace {

struct Arguments {
  Path cluster_file;
  NodeOptions node;
  LocalMachineOptions machine;
};

/// Each client takes a descriptor, and the usual soft limit is about a thousand.
void allow_all_descriptors() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

bool has_copied_journal(const Path& data_dir) {
  std::error_code none;
  std::map<std::filesystem::file_time_type, Path> segments;
  for (const auto& file : std::filesystem::directory_iterator(data_dir / "journal", none)) {
    if (file.path().extension() == ".segment") segments[file.last_write_time(none)] = file;
  }
  return !segments.empty() &&
         roundlog::read_provenance(data_dir / "journal/mark", segments.rbegin()->second).copied;
}

/// False if the node is to be made again.
bool run_node(NodeOptions options, const LocalMachineOptions& local) {
  options.log.started_at = std::chrono::system_clock::now();
  AsioLoop loop;
  asio::signal_set stop(loop.io(), SIGTERM, SIGINT);
  stop.async_wait([&](std::error_code cancelled, int) {
    if (!cancelled) stop_waiting_for_names();
    loop.stop();
  });
  LocalMachine machine(loop, options, local);
  const Node node(machine, options);
  log_info("node {} serves at {} with {} units", options.id,
           to_string(options.cluster.node(options.id).address()), local.pool.units);
  try {
    loop.run();
  } catch (const RestartNeeded&) {
    return false;
  }
  return true;
}

int serve(Arguments& arguments) {
  NodeOptions& options = arguments.node;
  options.cluster = read_cluster_file(arguments.cluster_file);
  // As if `init` had marked the file. A node that has left root no longer sees the folder of credentials.
  if (needs_order_to_found(options.cluster)) options.cluster.id = options.cluster.id.value_or(0);
  umask(077);
  leave_root(options.cluster, options.id, arguments.machine.data_dir);
  allow_all_descriptors();
  std::signal(SIGPIPE, SIG_IGN);
  wait_for_own_place(arguments.machine.data_dir, options.cluster, options.id,
                     has_copied_journal(arguments.machine.data_dir));
  keep_heap_warm();
  arguments.machine.on_socket_thread = share_warm_heap;
  const Door door;
  arguments.machine.door = &door.inside;
  arguments.machine.make_jobs =
      std::bind_front(make_local_job_host, options.cluster, options.id, arguments.machine.data_dir,
                      arguments.machine.pool.units + 1, std::cref(door.outside));
  while (!run_node(options, arguments.machine)) log_info("node {} starts again", options.id);
  log_info("node {} stops", options.id);
  return 0;
}

Command::Action configure(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  NodeOptions& options = arguments->node;
  LocalMachineOptions& machine = arguments->machine;
  machine.pool.units = std::max<size_t>(usable_cores(), 2) - 1;  // The node's own thread needs a core.
  app.add_option("--cluster", arguments->cluster_file, "The cluster file")->required();
  app.add_option("--id", options.id, "Which of the file's nodes this is")->required();
  app.add_option("--dir", machine.data_dir, "Where this node keeps its data")->required();
  app.add_option("--units", machine.pool.units, "Processes that decode; by default, one fewer than the cores")
      ->check(CLI::Range(1U, kMaxGridUnits));
  app.add_flag("--shared", options.access.shared,
               "Trust anyone who can connect: with the names on the status page, and with the whole cluster "
               "if it has no credentials");
  app.add_flag("--all_threads", machine.uses_all_threads)->group("");
  app.footer("Example:\n  seamgrid node --cluster cluster.toml --id 2 --dir /var/lib/seamgrid");
  return [arguments] { return serve(*arguments); };
}

const Command command("node", "Run one node of a cluster, until it gets SIGTERM or Ctrl-C", configure);

}  // namespace
}  // namespace seamgrid
