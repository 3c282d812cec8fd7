seamgrid_module(client USES sg_protocol sg_decode TEST_USES sg_runtime_testing sg_protocol_testing sg_pool_testing)

# manual.test.cc runs the manual's example.
if(SEAMGRID_TESTS)
  set(manual ${PROJECT_SOURCE_DIR}/docs/client.md)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${manual})
  file(READ ${manual} text)
  string(REGEX MATCH "```cpp\n([^`]*)```" example "${text}")
  file(CONFIGURE OUTPUT manual_example.inc CONTENT "@CMAKE_MATCH_1@" @ONLY)
  target_include_directories(client_test PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
endif()
