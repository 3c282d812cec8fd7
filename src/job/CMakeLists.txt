seamgrid_module(job USES sg_sweep TEST_USES sg_sweep_testing)
# Jobs outlive upgrades, so nothing here may go by the version. No test would notice until that changes.
target_compile_options(sg_job PRIVATE -USEAMGRID_VERSION)
