seamgrid_module(log USES sg_rounds sg_runtime TEST_USES sg_rounds_testing)
