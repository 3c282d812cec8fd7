seamgrid_module(catalog USES sg_net sg_stripes nlohmann_json::nlohmann_json)
