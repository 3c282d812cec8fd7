seamgrid_module(sweep USES sg_circuit sg_client sg_noise sg_stripes TEST_USES sg_client_testing)
