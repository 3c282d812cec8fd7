seamgrid_module(offline USES sg_pool sg_client TEST_USES sg_rounds_testing)
