seamgrid_module(system USES sg_runtime sg_net)
