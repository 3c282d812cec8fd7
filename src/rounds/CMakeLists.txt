seamgrid_module(rounds USES sg_model TEST_USES sg_model_testing)
