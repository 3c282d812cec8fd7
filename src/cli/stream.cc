#include "cli/cluster_verbs.h"
#include "control/status_json.h"
#include "control/text_table.h"
#include "model/model.h"
#include "rounds/named_model.h"

namespace seamgrid {
namespace {

struct Options {
  std::string user;
  std::string name;
  bool all = false;
  bool json = false;
};

void list(const Options& options, const Administration& cluster) {
  ClusterStatus status = cluster.current_status();
  std::erase_if(status.catalog.streams, [&](const auto& stream) {
    return !options.user.empty() && stream.second.user != options.user;
  });
  const auto streams = status_json(cluster.cluster(), status)["streams"];
  fmt::print("{}", options.json ? json_text(streams)
                                : text_table(streams, {"user", "name", "replicas", "closed", "acknowledged",
                                                       "backlog", "unread_bytes"}));
}

void erase(const Options& options, const Administration& cluster) {
  if (options.name.empty() && !options.all) throw Error("give a stream's name, or --user and --all");
  const std::string user = options.user.empty() ? own_user_name(cluster.cluster()) : options.user;
  std::vector<StreamStatus> chosen = cluster.current_status().streams();
  std::erase_if(chosen, [&](const StreamStatus& stream) {
    const StreamRecord& record = stream.record;
    const bool is_its_noise =
        suits_programs(record.rule_version) && stream_beside(record.name) == options.name;
    return record.user != user || (!options.all && record.name != options.name && !is_its_noise);
  });
  if (!options.all && chosen.empty()) {
    throw Error(
        "there is no such stream of {}'s; see `seamgrid stream list`, and name another user with --user",
        user);
  }
  DeleteStreams deletion;
  for (const StreamStatus& stream : chosen) {
    deletion.acknowledged[stream.record.id] = stream.report.acknowledged;
    for (const StreamStatus& part : stream.substreams)
      deletion.acknowledged[part.record.id] = part.report.acknowledged;
  }
  cluster.change(deletion);
  fmt::print("Streams deleted: {}\n", chosen.size());
}

Command::Action configure(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  app.footer(
      "Examples:\n"
      "  seamgrid stream list --user ada --cluster cluster.toml\n"
      "  seamgrid stream delete night-3 --user ada --cluster cluster.toml\n"
      "  seamgrid stream delete --all --user ada --cluster cluster.toml");
  ClusterVerbs verbs(app);
  CLI::App& listing =
      verbs.add("list", "List streams", [=](const Administration& cluster) { list(*options, cluster); });
  listing.add_option("--user", options->user, "Only this user's");
  listing.add_flag("--json", options->json, "Print JSON");

  CLI::App& deleting = verbs.add("delete", "Discard a stream, unread rounds included",
                                 [=](const Administration& cluster) { erase(*options, cluster); });
  CLI::Option* const name = deleting.add_option("name", options->name, "The stream's name");
  CLI::Option* const user =
      deleting.add_option("--user", options->user, "Whose it is, if not your own")
          ->check([](const std::string& given) { return given.empty() ? "is empty" : ""; });
  deleting.add_flag("--all", options->all, "Every stream of that user")->needs(user)->excludes(name);
  return verbs.action();
}

const Command kStream("stream", "List and delete streams", configure);

}  // namespace
}  // namespace seamgrid
