seamgrid_module(stripes USES sg_decode TEST_USES sg_rounds_testing)
