seamgrid_module(circuit USES sg_model TEST_USES sg_base_testing)
