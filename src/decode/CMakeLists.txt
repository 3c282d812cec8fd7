seamgrid_module(decode USES sg_rounds TEST_USES sg_rounds_testing)
# A fuzzer runs this only where there is no AVX2, and clang takes over ten minutes to instrument it.
if(SEAMGRID_SANITIZE MATCHES fuzzer)
  set_source_files_properties(kernel/steps/portable.cc PROPERTIES COMPILE_OPTIONS -fno-sanitize=all)
endif()
