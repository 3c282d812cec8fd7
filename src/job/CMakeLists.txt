seamgrid_module(job USES sg_sweep TEST_USES sg_sweep_testing)
