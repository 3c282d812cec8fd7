seamgrid_module(sweep USES sg_client TEST_USES sg_client_testing)
