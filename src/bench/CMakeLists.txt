seamgrid_module(bench USES sg_pool sg_sweep)
