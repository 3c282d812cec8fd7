#include "sweep/results/failed_shots.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "base/error.h"
#include "base/log.h"
#include "rounds/samples/writer.h"
#include "sweep/results/drafts.h"

namespace seamgrid {
namespace {

SampleShape shape_of(const Model& model, Round length) {
  return {model.first_detector(length, length), model.observable_count()};
}

Bytes packed_shot(const SimulatedDevice& device, Round length, const FailedShot& failed) {
  const Model& model = device.model;
  const Position& shot = failed.start;
  const SampleShape shape = shape_of(model, length);
  const size_t words = observable_words(model);
  Bytes bits(shape.bytes());
  const auto toggle = [&](uint64_t bit) { bits[bit / 8] ^= 1U << (bit % 8); };
  NoiseSampler sampler;
  Sample sample;
  for (Round first = 0; first < length; first += sample.defects.rounds()) {
    const auto rounds = static_cast<uint32_t>(std::min<Round>(length - first, kMaxBatchRounds));
    sampler.generate(device, failed.key, {{shot.round + first, shot.shot, first}, rounds, length}, sample);
    for (size_t round = 0; round < rounds; ++round) {
      const uint64_t first_detector = model.first_detector(first + round, length);
      for (const DetectorIndex defect : sample.defects[round]) toggle(first_detector + defect);
      for (uint32_t i = 0; i < shape.observables; ++i) {
        if ((sample.observables[round * words + i / 64] >> (i % 64) & 1) != 0) toggle(shape.detectors + i);
      }
    }
  }
  return bits;
}

}  // namespace

Path FailureSaving::path_in(const Path& results, const std::string& strong_id, uint32_t run) const {
  return results / "failed_shots" / fmt::format("{:.16}-run{}.{}", strong_id, run, format);
}

SampleFormat FailureSaving::sample_format() const {
  const SampleFormat parsed = parse_sample_format(format);
  if (parsed == SampleFormat::kPtb64)
    throw Error("failed shots don't come in groups of 64; use b8, not ptb64");
  return parsed;
}

void FailedShotsFile::trim(const Path& path) {
  namespace fs = std::filesystem;
  if (!fs::exists(path)) return;
  if (fs::file_size(path) < bytes) {
    log_warning("{} was cut, and lacks some of its {} failed shots", path.string(), shots);
    bytes = fs::file_size(path);
  }
  // A hard-linked snapshot and its original each keep their own count of this file.
  if (fs::hard_link_count(path) > 1) replace_result(path, text_of(read_file(path)));
  if (fs::file_size(path) > bytes) fs::resize_file(path, bytes);
}

void FailedShotsFile::append(const Path& path, SampleFormat format, const SimulatedDevice& device,
                             Round shot_length, std::span<const FailedShot> failed) {
  make_directories(path.parent_path());
  trim(path);
  try {
    SampleWriter writer(OutputFile::appending_to(path), format, shape_of(device.model, shot_length));
    for (const FailedShot& shot : failed) writer.write(packed_shot(device, shot_length, shot));
    writer.finish();
    if (fsync(open_file(path, O_RDONLY).get()) != 0) throw_errno("can't save " + path.string());
    if (shots == 0) sync_directory(path.parent_path());
  } catch (const std::exception&) {
    trim(path);
    throw;
  }
  shots += failed.size();
  bytes = std::filesystem::file_size(path);
}

}  // namespace seamgrid
