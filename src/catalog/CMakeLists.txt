seamgrid_module(catalog USES sg_net nlohmann_json::nlohmann_json)
