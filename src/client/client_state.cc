#include "client/client_state.h"

#include "base/hash.h"
#include "base/random.h"
#include "client/full_loop.h"
#include "control/credentials.h"

namespace seamgrid {

ClientState::ClientState(const ClusterFile& cluster, ClientOptions options)
    : cluster_(cluster),
      options_(std::move(options)),
      tls_(options_.as_node ? node_tls(cluster, *options_.as_node) : client_tls(cluster)),
      home_{cluster.replicas, random_id()} {
  while (loops_.size() < std::max<size_t>(options_.loops, 1))
    loops_.push_back({start_thread(ClientThread::Pace::kThrifty)});
  first_ = loops_.front().thread.get();
}

std::unique_ptr<ClientThread> ClientState::start_thread(ClientThread::Pace pace) {
  const wire::Hello hello{
      .cluster = cluster_.name, .client = options_.name, .cluster_id = cluster_.id.value_or(0)};
  const std::function<void(const std::vector<Member>&)> on_members = [this](const auto& heard) {
    const auto known = std::ranges::find(heard_members_, heard);
    members_ = known == heard_members_.end() ? &heard_members_.emplace_back(heard) : &*known;
  };
  auto thread = std::make_unique<ClientThread>(members(), tls_, hello, home_, pace,
                                               loops_.empty() ? on_members : nullptr);
  if (options_.as_node) thread->run([&] { thread->core().links().view().set_own(*options_.as_node); });
  return thread;
}

ClientState::SharedLoop& ClientState::choose_loop(const StreamRecord& stream, double load) {
  if (stream.low_latency) {
    if (!prompt_loop_.thread) prompt_loop_.thread = start_thread(ClientThread::Pace::kPrompt);
    return prompt_loop_;
  }
  // Most ids are multiples of a power of two.
  if (load == 0) return loops_[checksum({}, stream.id) % loops_.size()];
  for (SharedLoop& loop : loops_) {
    if (loop.load + std::min(load, kFullLoop / 2) <= kFullLoop) return loop;
  }
  if (loops_.size() >= options_.most_loops) return *std::ranges::min_element(loops_, {}, &SharedLoop::load);
  return loops_.emplace_back(SharedLoop{start_thread(ClientThread::Pace::kOverflow)});
}

std::shared_ptr<ClientThread> ClientState::thread_of(const StreamRecord& stream, double load) {
  std::unique_lock lock(mutex_);
  auto seat = seats_.find(stream.id);
  if (seat == seats_.end()) {
    seat = seats_.emplace(stream.id, Seat{&choose_loop(stream, load), load}).first;
    seat->second.loop->load += load;
  }
  seat->second.holders++;
  ClientThread* const thread = seat->second.loop->thread.get();
  lock.unlock();
  return {thread, [this, seat](ClientThread*) {
            const std::lock_guard leaving(mutex_);
            if (--seat->second.holders != 0) return;
            seat->second.loop->load -= seat->second.load;
            seats_.erase(seat);
          }};
}

}  // namespace seamgrid
