seamgrid_module(control USES sg_net PkgConfig::httplib PkgConfig::toml nlohmann_json::nlohmann_json TEST_USES sg_net_testing)
