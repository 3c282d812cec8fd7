seamgrid_module(rounds USES sg_model PkgConfig::hwy TEST_USES sg_model_testing)
