#include "client/core/send_queue.h"

namespace seamgrid {
namespace {

/// What a message that waits means for the log.
struct Contents {
  template <class... Messages>
  explicit Contents(const std::variant<Messages...>& message) {
    const auto* const relay = std::get_if<wire::Relay>(&message);
    const auto* const request = relay ? &relay->request : std::get_if<roundlog::Request>(&message);
    const auto* const append = request ? std::get_if<roundlog::Append>(&request->body) : nullptr;
    if (append == nullptr) return;
    way = {request->stream, relay ? std::optional(relay->to) : std::nullopt};
    pass = {append->epoch, append->pass};
    has_entries = !append->entries.empty();
    for (const roundlog::Entry& entry : append->entries) bytes += entry.batch.defects.size() + kFieldBytes;
  }

  static constexpr size_t kFieldBytes = 32;

  std::pair<StreamId, std::optional<NodeId>> way;
  std::pair<roundlog::Epoch, uint32_t> pass;
  bool has_entries = false;
  size_t bytes = 2 * kFieldBytes;
};

}  // namespace

void SendQueue::hold_back(Waiting message) {
  const Contents contents(message);
  auto& latest = passes_[contents.way];
  latest = std::max(latest, contents.pass);
  backlog_bytes_ += contents.bytes;
  backlog_.push_back(std::move(message));
}

void SendQueue::take_part() {
  for (; !backlog_.empty() && ready_bytes() < kPartBytes; backlog_.pop_front()) {
    const Contents contents(backlog_.front());
    backlog_bytes_ -= contents.bytes;
    if (contents.has_entries && contents.pass < passes_.at(contents.way)) continue;
    std::visit([this](const auto& message) { put_behind_rounds(message); }, backlog_.front());
  }
  envelope_.seal(rounds_);
  if (backlog_.empty()) passes_.clear();
}

void SendQueue::drain_to(NodeLink& link) {
  while (size() != urgent_.size() && link.queued_bytes() < 2 * kPartBytes) {
    take_part();
    link.send(rounds_);
  }
  if (urgent_.size() != 0) link.send(urgent_);
  if (size() == 0 || std::exchange(awaits_room_, true)) return;
  link.when_written([this, &link] {
    awaits_room_ = false;
    drain_to(link);
  });
}

}  // namespace seamgrid
