#include <fmt/ranges.h>

#include <ranges>

#include "base/random.h"
#include "cli/cluster_verbs.h"
#include "control/certificates.h"
#include "control/revocation.h"
#include "control/status_json.h"
#include "control/text_table.h"

namespace seamgrid {
namespace {

struct Options {
  std::string name;
  std::string out;
  bool renew = false;
  bool is_new = false;
  bool json = false;
  std::optional<uint32_t> streams;
  std::optional<uint32_t> undecoded_mib;
  std::optional<uint32_t> unread_mib;
  std::optional<uint32_t> model_mib;
  std::optional<uint32_t> weight;
  std::optional<double> cores;
};

size_t streams_of(const Catalog& catalog, const std::string& user) {
  return std::ranges::count(catalog.streams | std::views::values, user, &StreamRecord::user);
}

void add(const Options& options, const Administration& cluster) {
  if (options.name == kAdministratorName) throw Error("\"{}\" is the administrator's name", options.name);
  const User user{.name = options.name, .key_id = random_name()};
  const std::string certificate = issue_user_certificate(cluster.cluster(), user);
  const Catalog catalog = cluster.change(NoChange{});
  if (const auto found = catalog.users.find(user.name);
      found != catalog.users.end() && !found->second.key_id.empty() && !options.renew) {
    if (!found->second.revoked) throw Error("{} already has a certificate; --renew replaces it", user.name);
    throw Error("{} was revoked; choose another name, or --renew lets them in again with their {} streams",
                user.name, streams_of(catalog, user.name));
  }
  if (const size_t streams = streams_of(catalog, user.name); streams != 0 && !options.renew) {
    throw Error("there are already {} streams under the name {}; --renew hands them over", streams,
                user.name);
  }
  std::filesystem::create_directories(options.out);
  if (!std::filesystem::is_empty(options.out))
    throw Error("{} isn't empty; choose a new directory", options.out);
  const Path file = write_user_bundle(cluster.cluster(), certificate, options.out);
  // The lead cancels them only while the user is revoked, and it may not have got to it.
  for (const auto& [id, job] : catalog.jobs) {
    if (job.owner == user.name && catalog.is_revoked(user.name) && !job.current().has_ended())
      cluster.change(JobChange{id, CancelJob{static_cast<uint32_t>(job.runs.size())}});
  }
  const Catalog added = cluster.change(AddUser{user.name, user.key_id});
  if (options.renew) warn_of_nodes_yet_to_hear(cluster.client(), added);
  fmt::print("Give {} to {}, who then passes --cluster {}\n", options.out, user.name, file.string());
}

void limit(const Options& options, const Administration& cluster) {
  // Without credentials, a user is only a name that streams are opened under.
  if (const Catalog catalog = cluster.change(NoChange{});
      !options.is_new && !cluster.cluster().credentials.empty() && options.name != kAdministratorName &&
      !catalog.users.contains(options.name) && streams_of(catalog, options.name) == 0) {
    throw Error(
        "there is no user {}; see `seamgrid user list`, or pass --new for a name that is yet to be used",
        options.name);
  }
  const auto bytes = [](std::optional<uint32_t> mib) {
    return mib ? std::optional(uint64_t{*mib} << 20) : std::nullopt;
  };
  const UserLimits limits =
      cluster
          .change(LimitUser{options.name, bytes(options.undecoded_mib), bytes(options.unread_mib),
                            options.streams, bytes(options.model_mib), options.weight, options.cores})
          .limits_of(options.name, cluster.cluster().limits.user);
  fmt::print(
      "{} may have {} streams, and on each node {} MiB undecoded, {} MiB unread and {} MiB of models.\n",
      options.name, limits.streams, limits.bounds.undecoded_bytes >> 20, limits.bounds.unread_bytes >> 20,
      limits.model_bytes >> 20);
  fmt::print("Their share of the units has weight {}, and {}.\n", limits.weight,
             limits.cores == 0 ? "no limit" : fmt::format("a limit of {} cores on each node", limits.cores));
}

void revoke(const Options& options, const Administration& cluster) {
  const Catalog catalog = cluster.change(RevokeUser{options.name});
  if (const std::vector<NodeId> unheard = nodes_yet_to_hear(cluster.client(), catalog); !unheard.empty()) {
    throw Error(
        "{0} is revoked in the catalog, but node {1} hasn't heard. If it runs, {0} can reach their own "
        "streams "
        "there until it has. Run this again once it answers, or once it is stopped and removed",
        options.name, fmt::join(unheard, ", "));
  }
  fmt::print("Revoked {}. Their jobs are cancelled, and their streams and results are kept.\n", options.name);
}

void list(const Options& options, const Administration& cluster) {
  const auto users = status_json(cluster.cluster(), cluster.current_status())["users"];
  fmt::print("{}", options.json ? json_text(users)
                                : text_table(users, {"name", "revoked", "streams", "max_streams",
                                                     "unread_bytes", "max_unread_bytes",
                                                     "max_undecoded_bytes", "weight", "max_cores"}));
}

Command::Action configure(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  app.footer(
      "Examples:\n"
      "  seamgrid user add ada --out ada --cluster cluster.toml\n"
      "  seamgrid user limit ada --streams 50 --unread_mib 512 --cluster cluster.toml\n"
      "  seamgrid user revoke ada --cluster cluster.toml");
  ClusterVerbs verbs(app);
  const auto verb = [&](const char* name, const char* summary, auto run) {
    return &verbs.add(name, summary, [=](const Administration& cluster) { run(*options, cluster); });
  };
  CLI::App* const adding = verb("add", "Issue a user's certificate", add);
  CLI::App* const limiting = verb("limit", "Set a user's limits; 0 restores the default", limit);
  CLI::App* const revoking = verb("revoke", "Shut a user out; it fails until every node has heard", revoke);
  for (CLI::App* const named : {adding, limiting, revoking}) {
    named->add_option("name", options->name, "The user's name")->required();
  }
  adding->add_option("--out", options->out, "A new directory for the user's cluster file and certificate")
      ->required();
  adding->add_flag("--renew", options->renew,
                   "Give a name that is in use a new certificate; the old one stops working");
  limiting->add_flag("--new", options->is_new, "The name may have no certificate and no streams yet");
  limiting->add_option("--streams", options->streams, "Most streams");
  limiting->add_option("--undecoded_mib", options->undecoded_mib, "Most undecoded rounds on a node");
  limiting->add_option("--unread_mib", options->unread_mib, "Most unread rounds on a node");
  limiting->add_option("--model_mib", options->model_mib, "Most models on a node, closed streams' included");
  limiting->add_option("--weight", options->weight, "Share of the units when users compete; the default is 1")
      ->check(CLI::Range(0, 1000));
  limiting->add_option("--cores", options->cores, "Most cores of decoding on a node");
  verb("list", "List users and their limits", list)->add_flag("--json", options->json, "Print JSON");
  return verbs.action();
}

const Command kUser("user", "Add, limit, revoke and list users", configure);

}  // namespace
}  // namespace seamgrid
