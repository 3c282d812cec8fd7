#include "job/files/job_failures.h"

#include "sweep/results/replay.h"

namespace seamgrid {
namespace {

Blob stored_device(const JobRun& run, const JobPlan& plan, uint32_t device, const ReadJobFile& read) {
  const uint64_t bytes = plan.devices.at(device).bytes;
  uint64_t offset = 0;
  for (uint32_t earlier = 0; earlier < device; ++earlier) offset += plan.devices[earlier].bytes;
  offset %= JobFile::kPieceBytes;
  JobFile part;
  std::optional<Blob> model;
  for (const uint64_t piece : plan.pieces_of({device})) {
    if (const std::string& id = run.devices.pieces.at(piece); piece == plan.devices[device].model_piece) {
      model = read(run.tag, JobFile{0, {id}});
    } else {
      part.pieces.push_back(id);
    }
  }
  const Blob pieces = read(run.tag, part);
  if (pieces.size() < offset || pieces.size() - offset < bytes) throw Error("the job's models are cut short");
  return Blob(SimulatedDevice::checked(pieces.view().subspan(offset, bytes), plan.shot_lengths(device), model)
                  .stored_form());
}

}  // namespace

void fetch_failed_shots(const JobRun& run, const JobPlan& plan, const nlohmann::ordered_json& report,
                        const ReadJobFile& read, const Path& out) {
  if (!report.contains("failed_shots")) return;
  const RunIdentity identity{plan.seed, report.at("run")};
  const SampleFormat format = plan.failures.sample_format();
  for (const JobPlan::Entry& stored : plan.entries) {
    const auto shots = report["failed_shots"].value(stored.strong_id, std::vector<uint64_t>());
    const Path path = Replay::path_in(out, stored.strong_id, identity.number);
    if (shots.size() <= Replay::read(path).shots.size()) continue;
    const Replay replay{stored_device(run, plan, stored.device, read), stored.entry.rule, stored.shot_length,
                        shots};
    const ShotSource source = replay.source(identity.noise_key(stored.strong_id, 0));
    std::vector<FailedShot> failed;
    failed.reserve(shots.size());
    for (const uint64_t shot : shots) failed.push_back({source.key, source.start_of(shot)});
    FailedShotsFile().append(plan.failures.path_in(out, stored.strong_id, identity.number), format,
                             *source.device, source.shot_length, failed);
    replay.write(path);
  }
}

}  // namespace seamgrid
