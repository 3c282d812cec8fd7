#pragma once

#include <deque>

#include "log/sim/world.testing.h"
#include "log/storage/replay.h"

namespace seamgrid::roundlog::sim {

/// What survives a power loss: each segment's bytes.
using Platter = std::map<uint64_t, Bytes>;

/// One run's use of a platter.
class SimulatedDisk final : public Disk {
 public:
  /// `post` must drop callbacks once the run has ended.
  SimulatedDisk(World& world, Platter& platter, Post post)
      : world_(world), platter_(platter), post_(std::move(post)) {}

  std::vector<uint64_t> segments() override;
  Blob read_now(const Location& location) override;
  void write(const Location& location, Fill fill, std::function<void(std::string)> done) override;
  void read(std::vector<Location> locations, ReadFrom source,
            std::function<void(std::vector<Blob>)> done) override;
  Provenance provenance(uint64_t /*last_segment*/) const override { return {.copied = was_copied}; }
  void mark_as_original(uint64_t /*after*/, const std::function<void(uint64_t)>& /*on_marked*/) override {
    was_copied = false;
  }
  std::optional<Milestone> witnessed() const override { return last_witnessed; }
  void witness(const Milestone& reached) override { last_witnessed = reached; }
  void set_aside() override;
  void keep_copy(std::optional<uint64_t> /*name*/) override { world_.count("journal copied aside"); }
  void drop_copy(uint64_t /*name*/) override { world_.count("copy of journal dropped"); }
  void remove(uint64_t segment) override;

  /// Each unsynced write is kept, lost or torn, and each recent removal may be undone.
  void lose_power();
  bool is_idle() const { return unsynced_.empty(); }

  Time stalled_until;
  Time unreadable_until;             ///< Reads fail, or give wrong bytes.
  std::optional<Location> bad_spot;  ///< Reads of it fail.
  Duration slowness{};               ///< Added to each write.
  bool was_copied = false;
  std::optional<Milestone> last_witnessed;
  bool fails_next_sync = false;
  bool reports_before_sync = false;  ///< A planted bug.

 private:
  void put(const Location& location, size_t offset, ByteView bytes);

  World& world_;
  Platter& platter_;
  Post post_;
  std::deque<std::pair<Location, Blob>> unsynced_;
  Platter removed_;  ///< Since the directory was last synced.
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();
};

Blob with_flipped_bit(World& world, const Blob& blob);

/// What a node would find on the platter, which stays as it is.
Replayed replay_copy(World& world, Platter copy);

}  // namespace seamgrid::roundlog::sim
