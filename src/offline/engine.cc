#include "offline/engine.h"

namespace seamgrid {

std::unique_ptr<Engine> make_engine(const Model& model, const EngineOptions& options) {
  if (!options.cluster_file.empty()) return make_cluster_engine(model, options);
  if (options.grid) return make_grid_engine(model, options);
  return make_local_engine(model, options);
}

}  // namespace seamgrid
