seamgrid_module(grid USES sg_decode TEST_USES sg_decode_testing)
