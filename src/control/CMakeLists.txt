seamgrid_module(control USES sg_catalog sg_system PkgConfig::httplib nlohmann_json::nlohmann_json TEST_USES sg_net_testing)
