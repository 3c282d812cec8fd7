seamgrid_module(decode USES sg_rounds TEST_USES sg_rounds_testing)
if(SEAMGRID_SANITIZE MATCHES fuzzer) # No fuzzer decodes, and clang takes over ten minutes to instrument this.
  set_source_files_properties(kernel/steps/portable.cc PROPERTIES COMPILE_OPTIONS -fno-sanitize=all)
endif()
