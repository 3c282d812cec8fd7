#pragma once

#include <map>

#include "cli/command.h"
#include "control/administration.h"

namespace seamgrid {

inline void add_cluster_flag(CLI::App& app, auto& cluster_file) {
  app.add_option("--cluster", cluster_file, "The cluster file")
      ->envname("SEAMGRID_CLUSTER")
      ->required()
      ->type_name("FILE");
}

/// The verbs of a command such as `user`, each of which works on a running cluster.
class ClusterVerbs {
 public:
  using Run = std::function<void(Administration&)>;

  explicit ClusterVerbs(CLI::App& command) : command_(command) { command.require_subcommand(1); }

  /// Returns the verb, for adding its other options.
  CLI::App& add(const char* name, const char* summary, Run run) {
    CLI::App* const verb = command_.add_subcommand(name, summary);
    verbs_[verb].run = std::move(run);
    add_cluster_flag(*verb, *verbs_[verb].cluster_file);
    return *verb;
  }

  Command::Action action() const {
    return [*this] {
      const Verb& verb = verbs_.at(command_.get_subcommands().front());
      Administration administration(*verb.cluster_file);
      verb.run(administration);
      return 0;
    };
  }

 private:
  struct Verb {
    Run run;
    /// Not shared among verbs: CLI11 fills it from the environment even if another verb was named.
    std::shared_ptr<std::string> cluster_file = std::make_shared<std::string>();
  };

  CLI::App& command_;
  std::map<const CLI::App*, Verb> verbs_;
};

}  // namespace seamgrid
