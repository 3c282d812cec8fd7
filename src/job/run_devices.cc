#include "job/run_devices.h"

#include <cmath>

#include "base/parallel.h"
#include "sweep/unlogged.h"

namespace seamgrid {
namespace {

/// Devices are read in groups of about this size, so that few pieces are read twice, and few at once.
constexpr uint64_t kGroupBytes = 4 * JobFile::kPieceBytes;
constexpr size_t kMostThreads = 4;

struct Group {
  size_t first = 0;  ///< Of the devices.
  size_t end = 0;
  uint64_t offset = 0;  ///< In the file.
  uint64_t bytes = 0;
};

}  // namespace

RunDevices::RunDevices(const JobPlan& plan, const JobRun& run, const JobFiles& files)
    : slots_(plan.devices.size()) {
  if (plan.format() != kJobFormat)
    throw Error("its models are in the format of version {}; upgrade the nodes, and extend it",
                plan.format());
  if (!std::ranges::all_of(run.devices.pieces, [&](const std::string& id) { return files.has(run.tag, id); }))
    throw Unavailable("this node is still fetching the job's models");
  std::vector<Group> groups(1);
  for (const JobPlan::StoredDevice& stored : plan.devices) {
    if (const Group last = groups.back(); last.bytes >= kGroupBytes)
      groups.push_back({last.end, last.end, last.offset + last.bytes});
    Group& group = groups.back();
    if (stored.bytes > run.devices.bytes - group.offset - group.bytes)
      throw Error("the job's plan is malformed");
    ++group.end;
    group.bytes += stored.bytes;
  }
  parallel_for(groups.size(), std::min(usable_cores(), kMostThreads), [&](size_t i) {
    const auto [first, end, offset, bytes] = groups[i];
    constexpr uint64_t kPiece = JobFile::kPieceBytes;
    const auto pieces = run.devices.pieces.begin();
    const Blob part = files.load(
        run.tag, JobFile{0, {pieces + offset / kPiece, pieces + (offset + bytes + kPiece - 1) / kPiece}});
    if (part.size() < offset % kPiece + bytes) throw Error("the job's models are cut short");
    ByteView rest = part.view().subspan(offset % kPiece);
    for (size_t index = first; index < end; ++index) {
      const size_t size = plan.devices[index].bytes;
      Device device =
          Device::checked(std::exchange(rest, rest.subspan(size)).first(size), plan.shot_lengths(index));
      device.share_tables(shared_);
      slots_[index].device = std::make_shared<const Device>(std::move(device));
    }
  });
  for (const JobPlan::Entry& entry : plan.entries) {
    if (!entry.unlogged) continue;
    const std::shared_ptr<const Device>& device = slots_[entry.device].device;
    if (needs_log({entry.entry, device, entry.shot_length}))
      throw Error("the job's plan has an unlogged point that needs the log");
    // Leases and their parts are sized by it, and nothing ends one early.
    if (!(std::abs(entry.shot_work / work_of_shot(device->model, entry.shot_length) - 1) < 0.01))
      throw Error("the job's plan misstates the work of a shot");
  }
}

const KernelModel& RunDevices::tables(uint32_t device) const {
  const Slot& slot = slots_.at(device);
  std::call_once(slot.built, [&] { slot.tables.emplace(slot.device->model); });
  return *slot.tables;
}

}  // namespace seamgrid
