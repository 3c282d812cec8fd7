#include <fmt/format.h>

#include "cli/command.h"
#include "control/administration.h"
#include "control/certificates.h"

namespace seamgrid {
namespace {

Command::Action configure(CLI::App& app) {
  const auto cluster_file = std::make_shared<std::string>();
  app.add_option("--cluster", *cluster_file, "The cluster file, which names the directory")->required();
  const auto renew = std::make_shared<bool>();
  app.add_flag("--renew_admin", *renew,
               "Replace the administrator's certificate in the running cluster; the old one stops working");
  app.footer(
      "Makes only what is missing, or out of date for a node.\nCopy nodeN.pem and the two *-ca.pem files to "
      "machine N. Keep authority/\n"
      "and client.pem, the administrator's certificate, to yourself.\n\n"
      "Example:\n  seamgrid credentials --cluster cluster.toml");
  return [cluster_file, renew] {
    if (*renew) {
      fmt::print("Replaced {}\n", Administration::renew_administrator(*cluster_file).string());
      return 0;
    }
    const std::vector<Path> made = make_credentials(read_cluster_file(*cluster_file));
    for (const Path& file : made) fmt::print("Made {}\n", file.string());
    if (made.empty()) fmt::print("Nothing was missing.\n");
    return 0;
  };
}

const Command kCredentials("credentials", "Make the certificates of a cluster's nodes and administrator",
                           configure);

}  // namespace
}  // namespace seamgrid
