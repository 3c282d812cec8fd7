#include "log/replication/waiting_writers.h"

#include "log/replication/voter.h"

namespace seamgrid::roundlog {

void WaitingWriters::add(StreamId stream, const Appended& told, Respond respond) {
  // The host may refuse a batch for a reason other than room, so then it says how long to wait.
  const auto wait = std::chrono::milliseconds(told.refused ? told.refused->retry_after_ms : 0);
  waiting_[stream] = {told.epoch, host_.now() + wait, std::move(respond)};
}

void WaitingWriters::tick() {
  // When a shared bound frees a little, all have room, but only until the first few batches come.
  constexpr size_t kMostTold = 32;
  auto at = waiting_.upper_bound(last_told_);
  for (size_t left = waiting_.size(), told = 0; left > 0 && told < kMostTold; --left) {
    if (at == waiting_.end()) at = waiting_.begin();
    const Replica* replica = store_.find(at->first);
    if (replica == nullptr || replica->votes.promised != at->second.epoch) {
      at = waiting_.erase(at);
    } else if (tell(*replica, at->second)) {
      told++;
      last_told_ = at->first;
      at = waiting_.erase(at);
    } else {
      ++at;
    }
  }
}

bool WaitingWriters::tell(const Replica& replica, const Waiting& writer) {
  if (host_.now() < writer.due || lack_of_room(store_, host_, replica.id)) return false;
  // No writer has this pass, so one that doesn't know `has_room` ignores it all.
  const Appended room{.epoch = writer.epoch, .pass = UINT32_MAX, .has_room = true};
  // It must not overtake the answer that it takes back.
  store_.when_saved(replica,
                    std::bind_front(writer.respond, Reply{replica.id, replica.votes.incarnations, room}));
  return true;
}

}  // namespace seamgrid::roundlog
