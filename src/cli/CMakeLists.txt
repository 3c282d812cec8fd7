file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(seamgrid ${sources})
target_link_libraries(seamgrid sg_node sg_offline sg_job sg_bench CLI11::CLI11)
set_target_properties(seamgrid PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
