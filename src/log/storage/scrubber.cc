#include "log/storage/scrubber.h"

namespace seamgrid::roundlog {

void Scrubber::tick(Time now) {
  if (now < due_ || reading_) return;
  const auto found = store_.replicas().lower_bound(stream_);
  if (found == store_.replicas().end()) {
    stream_ = next_ = 0;
    last_frame_.reset();
    due_ = now + options_.scrub_rest;
    return;
  }
  Replica& replica = found->second;
  if (!last_frame_) last_frame_ = store_.journal().synced_frame();
  const Index from = std::clamp(replica.id == stream_ ? next_ : 0, replica.first(), replica.end());
  reading_ = from < replica.end() && replica.slot(from).frame <= *last_frame_;
  const Index to = reading_ ? store_.scrub(replica, from, [this] { reading_ = false; }) : from;
  const uint64_t bytes = replica.cost_from(from) - replica.cost_from(to);
  due_ = now + from_seconds(static_cast<double>(bytes) / static_cast<double>(options_.scrub_bytes_per_s));
  // A stream's pass ends at what is committed, or a busy stream would keep it for ever.
  const bool is_done = to == from || to >= replica.commit();
  stream_ = replica.id + (is_done ? 1 : 0);
  next_ = is_done ? 0 : to;
}

}  // namespace seamgrid::roundlog
