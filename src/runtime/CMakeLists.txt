seamgrid_module(runtime USES sg_base)
