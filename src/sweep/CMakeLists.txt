seamgrid_module(sweep USES sg_circuit sg_client sg_noise TEST_USES sg_client_testing)
