seamgrid_module(pool USES sg_grid sg_net TEST_USES sg_grid_testing)
