#include "client/client_state.h"

#include "base/hash.h"
#include "base/random.h"
#include "control/credentials.h"

namespace seamgrid {

ClientState::ClientState(const ClusterFile& cluster, ClientOptions options) : options_(std::move(options)) {
  const TlsContext tls = options_.as_node ? node_tls(cluster, *options_.as_node) : client_tls(cluster);
  const wire::Hello hello{.cluster = cluster.name, .client = options_.name};
  const HomeCells home{cluster.replicas, random_id()};
  while (threads_.size() < std::max<size_t>(options_.loops, 1))
    threads_.emplace_back(cluster, tls, hello, home);
  if (!options_.as_node) return;
  for (ClientThread& thread : threads_)
    thread.run([&] { thread.core().links().view().set_own(*options_.as_node); });
}

ClientThread& ClientState::thread_of(StreamId stream) {
  return threads_[checksum({}, stream) % threads_.size()];  // Most ids are multiples of a power of two.
}

}  // namespace seamgrid
