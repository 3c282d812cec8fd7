#include "log/sim/clients.testing.h"

namespace seamgrid::roundlog::sim {

Client::Client(Cluster& cluster, StreamId stream)
    : cluster_(cluster),
      stream_(stream),
      endpoint_(cluster.add_client([this](NodeId from, const Reply& reply) {
        if (cluster_.world.now() < paused_until) return;
        proposer().receive(from, reply, cluster_.world.now());
        observe();
      })),
      checker_(cluster.checkers.at(stream)),
      known_at_start_(checker_.known()) {
  tick_later();
}

void Client::tick_later() {
  cluster_.world.after(10ms, [this, &cluster = cluster_, endpoint = endpoint_] {
    if (!cluster.clients.contains(endpoint)) return;
    tick_later();
    const Time now = cluster.world.now();
    if (now < paused_until) return;
    if (proposer().take_doubt() && cluster.catalog.contains(stream_)) {
      proposer().set_placement(cluster.catalog.at(stream_), now);
    }
    proposer().tick(now);
    observe();
  });
}

std::optional<Refused> Producer::offer(uint32_t rounds, size_t bytes) {
  RoundBatch batch = checker_.make_batch(endpoint_, {writer.end().position(), rounds, shot_length}, bytes);
  std::optional<Refused> refused = writer.offer(batch, cluster_.world.now());
  if (!refused) unacknowledged_.push_back(std::move(batch));
  return refused;
}

void Producer::seal() {
  if (!unacknowledged_.empty()) cluster_.world.count("seal with rounds unacknowledged");
  writer.seal(cluster_.world.now());
  sealing_ = true;
  observe();
}

void Producer::close() {
  writer.close(cluster_.world.now());
  sealing_ = true;
  observe();
}

bool Producer::reaches(Writer::State state, Duration limit) {
  return cluster_.world.run_until(
      limit, [&] { return writer.state() == state && (writer.all_acknowledged() || writer.superseded()); });
}

void Producer::observe() {
  const Position acknowledged = writer.acknowledged();
  while (!unacknowledged_.empty() && unacknowledged_.front().extent.end().round <= acknowledged.round) {
    checker_.saved(unacknowledged_.front());
    unacknowledged_.pop_front();
  }
  if (writer.state() != Writer::State::kOpen && writer.state() != Writer::State::kClosed) return;
  if (!std::exchange(opened_, true)) checker_.producer_opened(endpoint_, acknowledged, known_at_start_);
  if (!std::exchange(sealing_, false)) return;
  require(acknowledged == writer.end().position() && acknowledged.round_in_shot == 0,
          "a seal left a shot open");
  for (const RoundBatch& batch : std::exchange(unacknowledged_, {})) checker_.abandoned(batch);
}

void Consumer::confirm() {
  constexpr Round kLookBack = 3;
  const Position end = std::max(checker_.end(), latest_.progress.position);
  latest_ = checker_.make_cursor(latest_, {end, end.round - std::min(end.round_in_shot, kLookBack)});
  cursor_writer.save(latest_, cluster_.world.now());
}

bool Consumer::saves(Duration limit) {
  return cluster_.world.run_until(limit, [&] { return cursor_writer.all_saved(); });
}

void Consumer::observe() {
  if (!cursor_writer.open()) return;
  if (!std::exchange(opened_, true)) checker_.cursor_opened(latest_ = cursor_writer.saved(), known_at_start_);
  checker_.cursor_saved(cursor_writer.saved());
}

}  // namespace seamgrid::roundlog::sim
