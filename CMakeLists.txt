cmake_minimum_required(VERSION 3.25)
project(seamgrid VERSION 0.2.0 LANGUAGES CXX)

option(SEAMGRID_TESTS "Define the tests and micro-benchmarks (targets `tests` and `perf`)" ON)
option(SEAMGRID_PYTHON "Define the Python extension module" OFF)
set(SEAMGRID_SANITIZE "" CACHE STRING "Sanitizers, such as address,undefined or thread")

include(cmake/flags.cmake)
include(cmake/libraries.cmake)
include(cmake/module.cmake)

# In dependency order: a module uses only those before it.
foreach(module base model rounds decode runtime net system grid noise pool log catalog control protocol node client offline sweep job sim bench cli)
  add_subdirectory(src/${module})
endforeach()
if(SEAMGRID_PYTHON)
  add_subdirectory(src/python)
endif()
if(SEAMGRID_TESTS AND CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  add_executable(unit_cost EXCLUDE_FROM_ALL bench/unit_cost.cc)
  target_link_libraries(unit_cost sg_pool sg_rounds_testing PkgConfig::jemalloc)
  add_dependencies(perf unit_cost)
endif()
