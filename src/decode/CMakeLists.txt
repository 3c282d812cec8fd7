seamgrid_module(decode USES sg_rounds PkgConfig::hwy TEST_USES sg_rounds_testing)
