#include "job/files/run_devices.h"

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

/// Each has consecutive devices.
std::vector<Group> groups_of(const std::set<uint32_t>& wanted, const JobPlan& plan) {
  std::vector<Group> groups;
  uint64_t offset = 0;
  for (uint32_t device = 0; device < plan.devices.size(); offset += plan.devices[device++].bytes) {
    if (!wanted.contains(device)) continue;
    if (groups.empty() || groups.back().end != device || groups.back().bytes >= kGroupBytes)
      groups.push_back({device, device, offset});
    ++groups.back().end;
    groups.back().bytes += plan.devices[device].bytes;
  }
  return groups;
}

void check_entry(const JobPlan& plan, size_t index, const std::shared_ptr<const SimulatedDevice>& device) {
  const JobPlan::Entry& entry = plan.entries[index];
  if (const auto& striping = entry.striping;
      striping &&
      *striping != Striping::of(device->model, entry.shot_length, striping->substreams, {}, striping->width))
    throw Error("the job's plan has stripes that don't suit their model");
  if (entry.unlogged) {
    if (needs_log({entry.entry, device, entry.shot_length}))
      throw Error("the job's plan has an unlogged point that needs the log");
    // Leases and their parts are sized by it.
    if (!(std::abs(entry.shot_work / work_of_shot(device->model, entry.shot_length) - 1) < 0.01))
      throw Error("the job's plan misstates the work of a shot");
  } else if (!plan.sizes.empty()) {
    // The catalog has given room by them.
    const StreamSizes& stated = plan.sizes[index];
    const StreamSizes found = StreamSizes::of(device->model, entry.shot_length);
    if (stated.reserved_bytes < found.reserved_bytes || stated.model_bytes < found.model_bytes ||
        stated.most_bytes < found.most_bytes)
      throw Error("the job's plan misstates the room that a stream needs");
  }
}

}  // namespace

RunDevices::RunDevices(const JobPlan& plan) : slots_(plan.devices.size()) {
  if (plan.format() != kJobFormat)
    throw Error("its models are in the format of version {}; upgrade the nodes, and extend it",
                plan.format());
}

void RunDevices::load(const std::set<uint32_t>& wanted, const JobPlan& plan, const JobRun& run,
                      const JobFiles& files) {
  for (const uint64_t piece : plan.pieces_of(wanted)) {
    if (!files.has(run.tag, run.devices.pieces.at(piece)))
      throw Unavailable("this node is still fetching the job's models");
  }
  // Once the clocks run, others generate the streams, and this machine has their rounds to save.
  const size_t threads = run.state == RunState::kRunning ? 1 : std::min(usable_cores(), kMostThreads);
  for (const auto& [first, end, offset, bytes] : groups_of(wanted, plan)) {
    constexpr uint64_t kPiece = JobFile::kPieceBytes;
    const auto pieces = run.devices.pieces.begin();
    const Blob part = files.load(
        run.tag, JobFile{0, {pieces + offset / kPiece, pieces + (offset + bytes + kPiece - 1) / kPiece}});
    if (part.size() < offset % kPiece + bytes) throw Error("the job's models are cut short");
    std::vector<std::pair<size_t, ByteView>> forms;
    for (size_t index = first, at = offset % kPiece; index < end; at += plan.devices[index++].bytes)
      forms.emplace_back(index, part.view().subspan(at, plan.devices[index].bytes));
    parallel_for(forms.size(), threads, [&](size_t i) {
      const auto [index, form] = forms[i];
      std::optional<Blob> model;
      if (const std::optional<uint32_t> piece = plan.devices[index].model_piece)
        model = files.load(run.tag, JobFile{0, {run.devices.pieces.at(*piece)}});
      SimulatedDevice device = SimulatedDevice::checked(form, plan.shot_lengths(index), model);
      device.share_tables(shared_);
      slots_[index].device = std::make_shared<const SimulatedDevice>(std::move(device));
    });
  }
  for (size_t i = 0; i < plan.entries.size(); ++i) {
    if (const uint32_t device = plan.entries[i].device; wanted.contains(device))
      check_entry(plan, i, slots_[device].device);
  }
}

}  // namespace seamgrid
