seamgrid_module(net USES sg_base OpenSSL::SSL TEST_USES sg_base_testing)
