#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "model/windowing.h"
#include "offline/engine.h"
#include "rounds/samples/reader.h"

namespace seamgrid {

struct FileOptions {
  Path dem;
  Path shots;  ///< Empty for standard input.
  SampleFormat format = SampleFormat::kB8;
  bool has_observables = false;  ///< Each shot has them after its detectors.
  Path edges_out;                ///< Empty for none.
  Path gaps_out;                 ///< Empty unless the engine `finds_gaps`.
  WindowChoice windows;
  EngineOptions engine;
};

/// Decodes a file of shots. The constructor does all that comes before the first shot is read.
class FileDecoder {
 public:
  /// `observables` are the prediction, and `record` the shot's packed bits as they were read.
  using OnShot = std::function<void(std::span<const uint64_t> observables, ByteView record)>;

  explicit FileDecoder(const FileOptions& options);

  const Model& model() const { return model_; }
  const SampleShape& shape() const { return shape_; }

  /// Calls `on_shot` for each shot in order. At a malformed or unexplained one, it throws `Error`, having
  /// dealt with all before it.
  void run(const OnShot& on_shot);

 private:
  void decode_all(const OnShot& on_shot);
  void decode_batch(std::span<Shot> shots, std::span<const uint64_t> positions, const OnShot& on_shot);
  void write_edges(const Shot& shot);
  void flush();

  Model model_;
  SampleShape shape_;
  SampleReader reader_;
  std::unique_ptr<Engine> engine_;
  std::optional<OutputFile> edges_out_;
  std::optional<OutputFile> gaps_out_;
};

}  // namespace seamgrid
