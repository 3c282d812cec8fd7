// Prints what a stopped node's journal holds, as a line of JSON for each stream, and changes nothing.
// tests/faults/majority.py compares the nodes.

#include <fmt/ranges.h>

#include "base/error.h"
#include "log/storage/replay.h"

namespace seamgrid::roundlog {
namespace {

/// Keeps only the segment that it read last in memory.
class ReadOnlyDisk final : public Disk {
 public:
  explicit ReadOnlyDisk(const Path& directory) {
    for (const auto& file : std::filesystem::directory_iterator(directory)) {
      if (file.path().extension() == ".segment") paths_[std::stoull(file.path().stem())] = file.path();
    }
  }

  std::vector<uint64_t> segments() override {
    std::vector<uint64_t> numbers;
    numbers.reserve(paths_.size());
    for (const auto& [number, path] : paths_) numbers.push_back(number);
    return numbers;
  }
  Blob read_now(const Location& location) override {
    if (std::exchange(loaded_, location.segment) != location.segment)
      bytes_ = Blob(read_file(paths_.at(location.segment)));
    const size_t offset = std::min<size_t>(location.offset, bytes_.size());
    return bytes_.slice(offset, std::min<size_t>(location.size, bytes_.size() - offset));
  }
  void remove(uint64_t /*segment*/) override {}

  void set_aside() override { SG_CHECK(false); }
  void write(const Location&, Fill, std::function<void(std::string)>) override { SG_CHECK(false); }
  void read(std::vector<Location>, ReadFrom, std::function<void(std::vector<Blob>)>) override {
    SG_CHECK(false);
  }

 private:
  std::map<uint64_t, Path> paths_;
  std::optional<uint64_t> loaded_;
  Blob bytes_;
};

/// The entries whose bytes are on the disk, and match their hash.
std::set<std::pair<StreamId, Index>> find_held(Disk& disk, const std::map<StreamId, Replica>& replicas) {
  std::multimap<uint64_t, std::pair<StreamId, Index>> by_segment;
  for (const auto& [id, replica] : replicas) {
    for (Index index = replica.first(); index < replica.end(); ++index)
      by_segment.emplace(replica.slot(index).location.segment, std::pair(id, index));
  }
  std::set<std::pair<StreamId, Index>> held;
  for (const auto& [segment, entry] : by_segment) {
    const auto& [id, index] = entry;
    const Replica& replica = replicas.at(id);
    const Slot& slot = replica.slot(index);
    const Entry read{{slot.extent, disk.read_now(slot.location)}, slot.closes};
    if (replica.mark_at(index).after(read).hash == slot.hash) held.insert(entry);
  }
  return held;
}

void print_holdings(const Path& directory) {
  ReadOnlyDisk disk(directory);
  const Replayed replayed = replay_journal(disk);
  const std::set<std::pair<StreamId, Index>> held = find_held(disk, replayed.replicas);
  for (const auto& [id, replica] : replayed.replicas) {
    std::vector<std::string> entries;
    for (Index index = replica.first(); index < replica.end(); ++index) {
      const Slot& slot = replica.slot(index);
      entries.push_back(fmt::format(R"({{"hash":{},"end":{},"committed":{},"held":{}}})", slot.hash,
                                    slot.extent.end().round, index < replica.commit(),
                                    held.contains({id, index})));
    }
    const Placement& placement = replica.votes.placement;
    fmt::print(R"({{"stream":{},"token":{},"placement":{},"replicas":{},"needed_from":{},"entries":[{}]}})"
               "\n",
               id, placement.token, placement.version, placement.replicas,
               std::max(replica.votes.released.first_needed, replica.start().position().round),
               fmt::join(entries, ","));
  }
}

}  // namespace
}  // namespace seamgrid::roundlog

int main(int count, char** arguments) {
  try {
    if (count != 2) throw seamgrid::Error("usage: log_holdings DATA_DIRECTORY/journal");
    seamgrid::roundlog::print_holdings(arguments[1]);
    return 0;
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}
