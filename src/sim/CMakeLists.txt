seamgrid_module(sim USES sg_node sg_job TEST_USES sg_client_testing sg_rounds_testing)
