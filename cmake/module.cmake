if(SEAMGRID_TESTS)
  enable_testing()
  add_custom_target(tests)
  add_custom_target(perf)
endif()

# seamgrid_module(NAME USES libraries... [TEST_USES libraries...])
#
# Builds the current folder, subfolders included, by the files' names:
#   x.cc          the library sg_NAME
#   x.testing.cc  the library sg_NAME_testing: fixtures that later modules' tests may use too
#   x.test.cc     the test program NAME_test
#   x.perf.cc     the benchmark program NAME_perf
#   x.fuzz.cc     left to the fuzzing build
function(seamgrid_module name)
  cmake_parse_arguments(arg "" "" "USES;TEST_USES" ${ARGN})
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  foreach(role testing test perf fuzz)
    set(${role}_sources ${sources})
    list(FILTER ${role}_sources INCLUDE REGEX "\\.${role}\\.cc$")
    list(FILTER sources EXCLUDE REGEX "\\.${role}\\.cc$")
  endforeach()

  seamgrid_library(sg_${name} "${sources}" ${arg_USES})
  if(NOT SEAMGRID_TESTS)
    return()
  endif()
  seamgrid_library(sg_${name}_testing "${testing_sources}" sg_${name} ${arg_TEST_USES} GTest::gmock)
  set_target_properties(sg_${name}_testing PROPERTIES EXCLUDE_FROM_ALL ON)
  if(test_sources)
    add_executable(${name}_test EXCLUDE_FROM_ALL ${test_sources})
    target_link_libraries(${name}_test sg_${name}_testing GTest::gmock_main)
    add_dependencies(tests ${name}_test seamgrid)
    add_test(NAME ${name} COMMAND ${name}_test WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
    set_tests_properties(${name} PROPERTIES ENVIRONMENT SEAMGRID_PROGRAM=$<TARGET_FILE:seamgrid>)
  endif()
  if(perf_sources)
    add_executable(${name}_perf EXCLUDE_FROM_ALL ${perf_sources})
    target_link_libraries(${name}_perf sg_${name}_testing benchmark::benchmark_main)
    add_dependencies(perf ${name}_perf)
  endif()
endfunction()

function(seamgrid_library target sources)
  if(sources)
    add_library(${target} STATIC ${sources})
    target_link_libraries(${target} PUBLIC ${ARGN})
  else()
    add_library(${target} INTERFACE)
    target_link_libraries(${target} INTERFACE ${ARGN})
  endif()
endfunction()
