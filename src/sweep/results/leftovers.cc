#include "sweep/results/leftovers.h"

#include <spdlog/spdlog.h>

#include "base/error.h"
#include "base/parallel.h"
#include "control/http.h"

namespace seamgrid {

void collect_leftovers(const StreamService& service, const std::string& cluster, Tallies& tallies) {
  constexpr size_t kThreads = 32;
  std::mutex mutex;
  parallel_for(tallies.open_streams.size(), kThreads, [&](size_t i) {
    OpenStream& stream = tallies.open_streams[i];
    if (stream.cluster.empty() || stream.cluster != cluster) return;
    try {
      const Tally saved = tally_in(service.open_consumer(stream.name, {})->saved());
      const std::lock_guard lock(mutex);
      tallies.count(stream, saved);
    } catch (const Error& error) {
      // It was never opened, or is gone. If the cluster is at fault, deleting will fail too.
      spdlog::debug("{}", error.what());
    }
    try {
      service.delete_stream(stream.name);
      stream.cluster.clear();
    } catch (const Unavailable&) {
      throw;
    } catch (const Error& refusal) {
      spdlog::debug("{}", refusal.what());  // Another user's, which must not stop this one's run.
    }
  });
  std::erase_if(tallies.open_streams, [](const OpenStream& stream) { return stream.cluster.empty(); });
}

}  // namespace seamgrid
