#include "base/error.h"
#include "cli/command.h"
#include "rounds/samples/bits.h"
#include "sweep/unlogged.h"

namespace seamgrid {
namespace {

struct Arguments {
  Path workload;
  std::string point;
  RunIdentity run;
  ShotRange range;
};

/// Each shot's detectors and then its observables, both packed and padded to whole bytes.
void write_shots(const ShotSource& source, ShotRange range) {
  const Model& model = source.device->model;
  const Round length = source.shot_length;
  const size_t detector_bytes = (model.first_detector(length, length) + 7) / 8;
  const size_t observable_bytes = (model.observable_count() + 7) / 8;
  const uint64_t together = 1 + 1000 / length;
  NoiseSampler sampler;
  Sample sample;
  for (uint64_t done = 0; done < range.shots; done += together) {
    const uint64_t shots = std::min(together, range.shots - done);
    sampler.generate(*source.device, source.key,
                     {source.start_of(range.first + done), static_cast<uint32_t>(shots * length), length},
                     sample);
    Bytes rows(shots * (detector_bytes + observable_bytes));
    for (Round round = 0; round < shots * length; ++round) {
      const std::span row = std::span(rows).subspan(round / length * (detector_bytes + observable_bytes));
      const uint64_t first = model.first_detector(round % length, length);
      for (const DetectorIndex defect : sample.defects[round]) flip_bit(row, first + defect);
      const ByteView flipped =
          bits_of(std::span(sample.observables).subspan(round * observable_words(model)));
      for (size_t i = 0; i < observable_bytes; ++i) row[detector_bytes + i] ^= flipped[i];
    }
    if (std::fwrite(rows.data(), 1, rows.size(), stdout) != rows.size()) throw_errno("can't write the shots");
  }
}

int run(const Arguments& arguments) {
  ModelCache cache;
  for (const PreparedEntry& entry :
       prepare_entries(read_workload(arguments.workload, {.seconds = 1}), cache, {})) {
    if (entry.point.strong_id != arguments.point) continue;
    write_shots(shots_of(entry, arguments.run), arguments.range);
    return 0;
  }
  throw Error("{} has no point {}", arguments.workload.string(), arguments.point);
}

Command::Action configure(CLI::App& app) {
  auto arguments = std::make_shared<Arguments>();
  app.add_option("workload", arguments->workload)->required();
  app.add_option("--point", arguments->point)->required();
  app.add_option("--seed", arguments->run.seed)->required();
  app.add_option("--run", arguments->run.number)->required();
  app.add_option("--first", arguments->range.first)->required();
  app.add_option("--shots", arguments->range.shots)->required();
  return [arguments] { return run(*arguments); };
}

/// For python/seamgrid/_versus.py: prints shots that an unlogged point has counted.
const Command kRedraw("redraw", "", configure);

}  // namespace
}  // namespace seamgrid
