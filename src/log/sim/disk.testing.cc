#include "log/sim/disk.testing.h"

namespace seamgrid::roundlog::sim {

std::vector<uint64_t> SimulatedDisk::segments() {
  std::vector<uint64_t> numbers;
  for (const auto& [number, bytes] : platter_) numbers.push_back(number);
  return numbers;
}

Blob SimulatedDisk::read_now(const Location& location) {
  const auto found = platter_.find(location.segment);
  if (found == platter_.end() || location.offset > found->second.size()) return {};
  const auto begin = found->second.begin() + location.offset;
  return Blob(Bytes(begin, begin + std::min<ptrdiff_t>(location.size, found->second.end() - begin)));
}

void SimulatedDisk::put(const Location& location, size_t offset, ByteView bytes) {
  Bytes& segment = platter_[location.segment];
  segment.resize(std::max(segment.size(), location.offset + offset + bytes.size()));
  std::ranges::copy(bytes, segment.begin() + location.offset + offset);
}

void SimulatedDisk::write(const Location& location, Fill fill, std::function<void(std::string)> done) {
  require(location.offset % kDiskBlock == 0 && location.size % kDiskBlock == 0, "an unaligned write");
  require(unsynced_.empty() || reports_before_sync, "two writes at once");
  world_.counters["write"]++;
  Bytes bytes(location.size, 0xA5);  // A real disk's buffer isn't clean either.
  fill(bytes);
  unsynced_.emplace_back(location, Blob(std::move(bytes)));
  const auto sync = [this, alive = std::weak_ptr(alive_)] {
    if (alive.expired() || unsynced_.empty()) return false;
    const auto& [where, what] = unsynced_.front();
    if (where.offset == 0 && !removed_.empty()) {
      world_.count("segment reused");
      platter_[where.segment] = std::move(std::exchange(removed_, {}).begin()->second);
    }
    put(where, 0, what.view());
    unsynced_.pop_front();
    return true;
  };
  if (stalled_until == Time::max()) return;
  const Duration delay = std::max(stalled_until - world_.now(), Duration{}) + slowness +
                         world_.between(200us, world_.chance(0.02) ? 30ms : 4ms);
  if (std::exchange(fails_next_sync, false)) {
    world_.after(delay, [post = post_, done] { post([done] { done("input/output error"); }); });
  } else if (reports_before_sync) {
    world_.after(delay, [post = post_, done] { post([done] { done({}); }); });
    world_.after(delay + 15ms, sync);
  } else {
    world_.after(delay, [post = post_, done, sync] {
      if (sync()) post([done] { done({}); });
    });
  }
}

void SimulatedDisk::read(std::vector<Location> locations, ReadFrom /*source*/,
                         std::function<void(std::vector<Blob>)> done) {
  world_.count("read from disk");
  std::vector<Blob> payloads;
  payloads.reserve(locations.size());
  for (const Location& location : locations) {
    Blob& payload = payloads.emplace_back(location == bad_spot ? Blob() : read_now(location));
    if (world_.now() >= unreadable_until || payload.size() == 0) continue;
    world_.count("read error");
    payload = world_.chance(0.7) ? Blob() : with_flipped_bit(world_, payload);
  }
  world_.after(world_.between(100us, 5ms),
               [post = post_, done, payloads] { post([done, payloads] { done(payloads); }); });
}

void SimulatedDisk::set_aside() {
  world_.count("journal set aside");
  platter_.clear();
  removed_.clear();
}

void SimulatedDisk::remove(uint64_t segment) {
  world_.count("segment removed");
  removed_.insert(platter_.extract(segment));
}

void SimulatedDisk::lose_power() {
  constexpr size_t kSector = 512;
  for (const auto& [location, bytes] : std::exchange(unsynced_, {})) {
    if (world_.chance(0.3)) break;
    const bool torn = world_.chance(0.6);
    if (torn) world_.count("torn write");
    for (size_t offset = 0; offset < bytes.size(); offset += kSector) {
      if (!torn || world_.chance(0.5)) put(location, offset, bytes.view().subspan(offset, kSector));
    }
  }
  for (auto& segment : std::exchange(removed_, {})) {
    if (world_.chance(0.5)) platter_.insert(std::move(segment));
  }
}

Blob with_flipped_bit(World& world, const Blob& blob) {
  Bytes bytes(blob.view().begin(), blob.view().end());
  bytes[world.below(bytes.size())] ^= 1U << world.below(8);
  return Blob(std::move(bytes));
}

Replayed replay_copy(World& world, Platter copy) {
  SimulatedDisk disk(world, copy, {});
  return replay_journal(disk);
}

}  // namespace seamgrid::roundlog::sim
