#include "cli/cluster_verbs.h"

namespace seamgrid {
namespace {

struct Options {
  NodeId leaving = 0;
  NodeId id = 0;
  std::string address;
  std::string rack;
  uint32_t timeout_s = 1800;

  Member arriving() const {
    Member member = member_at(id, parse_address(address));
    member.rack = rack;
    return member;
  }
};

void add(const Options& options, Administration& cluster) {
  cluster.add_machine(options.arriving(), std::nullopt);
  fmt::print("Node {} serves.\n", options.id);
}

void replace(const Options& options, Administration& cluster) {
  cluster.add_machine(options.arriving(), options.leaving);
  fmt::print("Node {} serves. Node {} has left, and can be stopped and wiped.\n", options.id,
             options.leaving);
}

void drain(const Options& options, Administration& cluster) {
  cluster.drain_machine(options.leaving);
  fmt::print("Node {} holds no streams. `machine add` would put it back to work.\n", options.leaving);
}

void remove(const Options& options, Administration& cluster) {
  cluster.remove_machine(options.leaving);
  fmt::print("Node {} has left, and can be stopped and wiped.\n", options.leaving);
}

Command::Action configure(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  app.footer(
      "Each works under load, and can be interrupted and run again. All but `drain` rewrite the cluster "
      "file.\n"
      "`add` and `replace` then wait for you to start the new node with that file.\n\nExamples:\n"
      "  seamgrid machine add --id 3 --address 10.0.0.4:7400 --cluster cluster.toml\n"
      "  seamgrid machine replace 1 --id 4 --address 10.0.0.5:7400 --cluster cluster.toml\n"
      "  seamgrid machine remove 0 --cluster cluster.toml");
  ClusterVerbs verbs(app);
  const auto verb = [&](const char* name, const char* summary, auto run) {
    CLI::App& added = verbs.add(name, summary, [=](Administration& cluster) {
      cluster.timeout = std::chrono::seconds(options->timeout_s);
      run(*options, cluster);
    });
    added.add_option("--timeout_s", options->timeout_s, "How long to wait for each step")
        ->capture_default_str();
    return &added;
  };
  CLI::App* const adding = verb("add", "Add a machine, or put a drained one back to work", add);
  CLI::App* const replacing =
      verb("replace", "Move a machine's streams to a new one, and remove it", replace);
  CLI::App* const draining = verb("drain", "Move all streams off a machine", drain);
  CLI::App* const removing = verb("remove", "Drain a machine, alive or dead, and take it out", remove);
  for (CLI::App* const command : {replacing, draining, removing}) {
    command->add_option("node", options->leaving, "The id of the machine that is to go")->required();
  }
  for (CLI::App* const command : {adding, replacing}) {
    command->add_option("--id", options->id, "The new machine's id")
        ->required()
        ->check(CLI::Range(NodeId{0}, kMaxNodeId));
    command->add_option("--address", options->address, "Its host:port; it takes the next four ports too")
        ->required();
    command->add_option("--rack", options->rack, "Its rack, in a cluster that has racks");
  }
  return verbs.action();
}

const Command kMachine("machine", "Add, drain, replace and remove machines", configure);

}  // namespace
}  // namespace seamgrid
