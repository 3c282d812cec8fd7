seamgrid_module(node USES sg_protocol sg_pool sg_system TEST_USES sg_protocol_testing sg_pool_testing)
# For the program, which is all that links this module. See cli/allocator.cc. Sanitizers bring their own.
if(NOT SEAMGRID_SANITIZE)
  target_link_libraries(sg_node INTERFACE PkgConfig::jemalloc)
endif()
