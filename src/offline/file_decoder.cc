#include "offline/file_decoder.h"

#include <fmt/format.h>

#include "base/error.h"
#include "base/log.h"
#include "model/compile.h"
#include "offline/detector_pairs.h"
#include "rounds/samples/splitter.h"

namespace seamgrid {
namespace {

std::string line_of(std::span<const Gap> gaps) {
  std::string line;
  for (const Gap gap : gaps)
    fmt::format_to(std::back_inserter(line), "{}{}", line.empty() ? "" : " ", to_number(gap));
  return line + '\n';
}

Model model_of(const FileOptions& options) {
  const Model own = compile_model_file(options.dem);
  Model model = with_chosen_windows(own, options.windows);
  if (const auto doubt = doubt_about_windows(own, model.windowing(), model.source_length()))
    log_warning("{}", *doubt);
  return model;
}

}  // namespace

FileDecoder::FileDecoder(const FileOptions& options)
    : model_(model_of(options)),
      shape_{whole_shot_detectors(model_), options.has_observables ? model_.observable_count() : 0},
      reader_(options.shots, options.format, shape_),
      engine_(make_engine(model_, options.engine)) {
  if (!options.edges_out.empty()) edges_out_.emplace(options.edges_out);
  if (!options.gaps_out.empty()) gaps_out_.emplace(options.gaps_out);
}

void FileDecoder::run(const OnShot& on_shot) {
  try {
    decode_all(on_shot);
  } catch (const Error&) {
    flush();
    throw;
  }
  flush();
}

void FileDecoder::flush() {
  if (edges_out_) edges_out_->flush();
  if (gaps_out_) gaps_out_->flush();
}

void FileDecoder::decode_all(const OnShot& on_shot) {
  std::vector<Shot> shots(engine_->batch_size(), {.wants_edges = edges_out_.has_value()});
  std::vector<Bytes> copies(shots.size());
  std::vector<uint64_t> positions;
  const auto decode_pending = [&] {
    decode_batch(std::span(shots).first(positions.size()), positions, on_shot);
    positions.clear();
  };
  while (true) {
    std::optional<ByteView> record;
    try {
      record = reader_.next();
    } catch (const Error&) {
      decode_pending();
      throw;
    }
    if (!record) return decode_pending();

    const size_t index = positions.size();
    positions.push_back(reader_.position());
    if (positions.size() == shots.size()) {
      shots[index].detectors = *record;
      decode_pending();
    } else {
      // The next read will overwrite the record.
      copies[index].assign(record->begin(), record->end());
      shots[index].detectors = copies[index];
    }
  }
}

void FileDecoder::decode_batch(std::span<Shot> shots, std::span<const uint64_t> positions,
                               const OnShot& on_shot) {
  engine_->decode(shots);
  for (size_t index = 0; index < shots.size(); index++) {
    const Shot& shot = shots[index];
    if (!shot.is_explained) throw Error("{}: {}", reader_.place_of(positions[index]), kUnexplained);
    if (edges_out_) write_edges(shot);
    if (gaps_out_) gaps_out_->write(line_of(shot.gaps));
    on_shot(shot.observables, shot.detectors);
  }
}

void FileDecoder::write_edges(const Shot& shot) {
  std::vector<DetectorPair> pairs;
  append_detector_pairs(model_, model_.source_length(), 0, shot.corrections, pairs);
  std::string line;
  for (const auto [low, high] : pairs) {
    fmt::format_to(std::back_inserter(line), "{}{}:{}", line.empty() ? "" : " ", low, high);
  }
  edges_out_->write(line + '\n');
}

}  // namespace seamgrid
