#include "log/replication/waiting_writers.h"

#include "log/replication/voter.h"

namespace seamgrid::roundlog {

void WaitingWriters::add(StreamId stream, const Appended& told, Respond respond) {
  // The host may refuse a batch for a reason other than room, so then it says how long to wait.
  const auto wait = std::chrono::milliseconds(told.refused ? told.refused->retry_after_ms : 0);
  waiting_[stream] = {told.epoch, host_.now() + wait, std::move(respond)};
}

void WaitingWriters::tick() {
  const Time now = host_.now();
  std::erase_if(waiting_, [&](const auto& entry) {
    const auto& [stream, writer] = entry;
    const Replica* replica = store_.find(stream);
    if (replica == nullptr || replica->votes.promised != writer.epoch) return true;
    if (now < writer.due || lack_of_room(store_, host_, stream)) return false;
    // No writer has this pass, so one that doesn't know `has_room` ignores it all.
    const Appended room{.epoch = writer.epoch, .pass = UINT32_MAX, .has_room = true};
    // It must not overtake the answer that it takes back.
    store_.when_saved(*replica, std::bind_front(writer.respond, Reply{stream, replica->votes.incarnations, room}));
    return true;
  });
}

}  // namespace seamgrid::roundlog
