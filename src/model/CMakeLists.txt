seamgrid_module(model USES sg_base TEST_USES sg_base_testing)
