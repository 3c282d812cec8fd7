#include "offline/engine.h"

#include "base/error.h"

namespace seamgrid {

std::unique_ptr<Engine> make_engine(const Model& model, const EngineOptions& options) {
  if (options.grid || !options.cluster_file.empty()) throw Error("grids and clusters are not connected yet");
  return make_local_engine(model, options);
}

}  // namespace seamgrid
