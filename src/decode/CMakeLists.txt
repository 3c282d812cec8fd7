seamgrid_module(decode USES sg_rounds TEST_USES sg_rounds_testing)
