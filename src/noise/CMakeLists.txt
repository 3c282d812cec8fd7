seamgrid_module(noise USES sg_rounds sg_decode TEST_USES sg_model_testing)
