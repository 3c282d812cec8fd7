#include "control/revocation.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>
#include <thread>

#include "base/log.h"
#include "control/credentials.h"

namespace seamgrid {

using namespace std::chrono_literals;

std::vector<NodeId> nodes_yet_to_hear(const ControlClient& client, const Catalog& catalog) {
  constexpr Duration kPatience = 5s;
  const ShutOutNames names = shut_out_names(catalog);
  std::map<NodeId, Member> unheard = catalog.members;
  for (const Time deadline = Clock::now() + kPatience;; std::this_thread::sleep_for(100ms)) {
    for (const auto& [id, node] : client.ask_all<EtcdReport>(unheard, EtcdReportRequest{}, kPatience)) {
      if (node.reply && std::ranges::includes(node.reply->shut_out, names)) unheard.erase(id);
    }
    if (unheard.empty() || Clock::now() > deadline) break;
  }
  const auto ids = unheard | std::views::keys;
  return {ids.begin(), ids.end()};
}

void warn_of_nodes_yet_to_hear(const ControlClient& client, const Catalog& catalog) {
  if (const std::vector<NodeId> unheard = nodes_yet_to_hear(client, catalog); !unheard.empty()) {
    log_warning("node {} hasn't heard; if it runs, the old certificate works there until it has",
                fmt::join(unheard, ", "));
  }
}

}  // namespace seamgrid
