#include <fmt/format.h>
#include <fmt/ranges.h>

#include "base/printable.h"
#include "cli/command.h"
#include "control/recovery/recovery.h"

namespace seamgrid {
namespace {

struct Options {
  std::string cluster_file;
  bool yes = false;
  std::set<NodeId> gone;
  uint32_t timeout_s = 240;
};

void print_catalog(const RebuiltCatalog& rebuilt) {
  const Catalog& catalog = rebuilt.catalog;
  fmt::print("The catalog is to be rebuilt from the nodes' copies, of which node {}'s is the newest.\n",
             rebuilt.source);
  fmt::print(
      "It keeps {} machines and {} streams. Streams opened after that copy was made are lost, unless a "
      "journal has them.\n",
      catalog.members.size(), catalog.streams.size());
  for (const auto& [gone, successor] : rebuilt.replaced)
    fmt::print(
        "Node {0} takes the place of node {1}, which the cluster file no longer names. That needs --gone "
        "{1}.\n",
        successor, gone);
  std::vector<std::string> admitted;
  for (const auto& [name, user] : catalog.users) {
    if (!user.key_id.empty() && !user.revoked) admitted.push_back(printable(name));
  }
  if (!admitted.empty()) {
    fmt::print("These users' certificates are valid; revoke any that were revoked since: {}\n",
               fmt::join(admitted, ", "));
  }
  for (const std::string& name : rebuilt.disputed_limits)
    fmt::print("Two histories have different limits for {}; `user list` will show which were kept.\n",
               printable(name));
  for (const auto& [id, name] : rebuilt.renamed) {
    fmt::print("{} has two streams called {}. One is now called recovered-{}.\n",
               printable(catalog.stream(id)->user), printable(name), id);
  }
}

/// Those that aren't in `said` yet.
void print_given_up(const RecoveryReport& report, std::set<std::string>& said) {
  std::vector<std::string> lines;
  lines.reserve(report.given_up.size() + report.more_given_up.size());
  for (const auto& [key, stream] : report.given_up)
    lines.push_back(
        fmt::format("{}, on node {}", describe_stream(stream.record), fmt::join(stream.nodes, ", ")));
  for (const auto& [node, count] : report.more_given_up)
    lines.push_back(fmt::format("{} more on node {}, whose log has their ids", count, node));
  std::erase_if(lines, [&](const std::string& line) { return !said.insert(line).second; });
  if (lines.empty()) return;
  fmt::print(
      "Another history has replaced these streams, or may have replaced rounds of theirs, which stay in "
      "journal/aside-*:\n  {}\n",
      fmt::join(lines, "\n  "));
  std::fflush(stdout);
}

void print_findings(const RecoveryReport& report) {
  for (const auto& [id, runs] : report.runs_left_out) {
    fmt::print("Job {} was extended in two histories. One's runs can't be kept, and stay in jobs/{:016x}.\n",
               printable(id), fmt::join(runs, ", jobs/"));
  }
  if (!report.absent.empty()) {
    fmt::print(
        "No answer from node {}. If a disk there is intact, start its node instead: it may have the newest "
        "data.\n",
        fmt::join(report.absent, ", "));
  }
  if (!report.unnamed.empty()) {
    fmt::print(
        "The cluster file doesn't name node {}. Either the file is old, or that node was removed after these "
        "disks were copied. If it was, run this again with --gone {}.\n",
        fmt::join(report.unnamed, ", "), fmt::join(report.unnamed, " "));
  }
  if (!report.missing.empty()) {
    fmt::print(
        "Node {} is in the cluster file, but is silent and no member. To add it, start it and run this "
        "again.\n",
        fmt::join(report.missing, ", "));
  }
  for (const NodeId id : report.spared) {
    fmt::print(
        "Node {0} is no member, and its certificate stays valid. If it has left for good, revoke that with "
        "`machine remove {0}`.\n",
        id);
  }
  if (report.takes_in_added() || (!report.added.empty() && report.unnamed.empty())) {
    fmt::print("These nodes came after the disks were copied: {}. {}\n", fmt::join(report.added, ", "),
               report.takes_in_added() ? "They are to be added again."
                                       : "Once all nodes serve, run `machine add` for each again.");
  }
  if (report.rebuilt) print_catalog(*report.rebuilt);
  if (report.may_lose_changes) {
    fmt::print(
        "Any change that only silent nodes or lost disks had is lost. Afterwards, check the last jobs, "
        "deletions and changes to users.\n");
  }
  if (!report.rebuilt && !report.left.empty())
    fmt::print("The certificate of node {} is yet to be revoked.\n", fmt::join(report.left, ", "));
  if (!report.nameless.empty()) {
    fmt::print(
        "The streams with these ids are lost, since no copy names them; their rounds stay in the journals: "
        "{}\n",
        fmt::join(report.nameless, ", "));
  }
  std::fflush(stdout);
}

void print_no_need(const RecoveryReport& report) {
  if (report.awaits_unnamed) throw Error("streams wait for node {}", fmt::join(report.unnamed, " or "));
  if (report.unsettled.empty())
    return fmt::print("The cluster needs no recovery, and nothing was changed.\n");
  fmt::print(
      "The cluster needs no recovery as far as the other nodes know, and nothing was changed. Run this "
      "again once node {} serves.\n",
      fmt::join(report.unsettled, ", "));
}

/// Names the streams that may have lost something, and recovers if `yes`. False if it must look again.
bool carry_out(Recovery& recovery, RecoveryReport& report, bool yes) {
  std::set<std::string> named;
  std::set<std::string> said;
  const auto name_doubts = [&] {
    print_given_up(report, said);
    std::string lines;  // A striped stream's records all have its name.
    for (const auto& [id, stream] : report.in_doubt) {
      if (const std::string name = describe_stream(stream); named.insert(name).second)
        lines += fmt::format("  {}\n", name);
    }
    if (lines.empty()) return;
    fmt::print(
        "These streams go on from the best copy that is left, and may have lost rounds or a cursor:\n{}",
        lines);
    std::fflush(stdout);
  };
  name_doubts();
  if (!yes) return true;
  try {
    const bool has_ended = recovery.run(report, name_doubts);
    name_doubts();
    return has_ended;
  } catch (const Error&) {
    name_doubts();
    if (report.takes_in_added()) {  // A second run can't tell those that are members by now from any others.
      fmt::print("Once the cluster serves, run `machine add` again for each of these nodes: {}.\n",
                 fmt::join(report.added, ", "));
    }
    throw;
  }
}

int recover(const Options& options) {
  Administration cluster = Administration::for_recovery(options.cluster_file);
  cluster.timeout = std::chrono::seconds(options.timeout_s);
  Recovery recovery(cluster, options.gone);
  RecoveryReport report = recovery.examine();
  print_findings(report);
  if (!report.has_work()) {
    print_no_need(report);
    return 0;
  }
  while (!carry_out(recovery, report, options.yes)) {
    fmt::print("Node {} has begun to answer, so the nodes are examined again.\n",
               fmt::join(report.appeared, ", "));
    report = recovery.examine();
    print_findings(report);
  }
  fmt::print("{}\n", options.yes ? "The cluster serves." : "Nothing was changed. Add --yes to recover.");
  return 0;
}

Command::Action configure(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  app.add_option("--cluster", options->cluster_file, "The cluster file")->required();
  app.add_flag("--yes", options->yes, "Recover; without this it only says what it would do");
  app.add_option("--gone", options->gone, "Members that have left for good since the disks were copied");
  app.add_option("--timeout_s", options->timeout_s, "How long to wait for each step")->capture_default_str();
  app.footer(
      "For nodes that run but wait, because most of their disks are old or gone. It\n"
      "changes nothing on a healthy cluster.\n\nExample:\n  seamgrid recover --cluster cluster.toml --yes");
  return [options] { return recover(*options); };
}

const Command kRecover("recover", "Bring back a cluster whose majority has lost its data", configure);

}  // namespace
}  // namespace seamgrid
