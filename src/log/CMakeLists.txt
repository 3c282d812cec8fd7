seamgrid_module(log USES sg_rounds TEST_USES sg_rounds_testing)
