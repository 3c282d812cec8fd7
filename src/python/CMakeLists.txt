find_package(Python 3.11 REQUIRED COMPONENTS Interpreter Development.Module)
execute_process(
  COMMAND ${Python_EXECUTABLE} -m nanobind --cmake_dir
  OUTPUT_VARIABLE nanobind_ROOT OUTPUT_STRIP_TRAILING_WHITESPACE COMMAND_ERROR_IS_FATAL ANY)
find_package(nanobind CONFIG REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cc)
function(seamgrid_python_module target)
  nanobind_add_module(${target} NOMINSIZE NB_SUPPRESS_WARNINGS ${ARGN} ${sources})
  target_compile_definitions(${target} PRIVATE SEAMGRID_VERSION="${PROJECT_VERSION}")
  target_link_libraries(${target} PRIVATE sg_device sg_sweep)
endfunction()
# One wheel then serves every Python, since what depends on the version is in a package of its own.
set(split BACKEND_MODULE nanobind_backend)

if(SKBUILD)
  seamgrid_python_module(_core ${split})
  install(TARGETS _core DESTINATION seamgrid)
  install(TARGETS seamgrid DESTINATION seamgrid/bin)
  install(DIRECTORY ${PROJECT_SOURCE_DIR}/examples DESTINATION seamgrid)
  if(SEAMGRID_WHEEL_EXTRAS) # From scripts/wheel.
    install(DIRECTORY ${SEAMGRID_WHEEL_EXTRAS}/ DESTINATION seamgrid USE_SOURCE_PERMISSIONS)
  endif()
else()
  seamgrid_python_module(_core)
  # The module as the wheel has it, for tests/project/test_wheel.py.
  seamgrid_python_module(wheel_module ${split})
  set_target_properties(wheel_module PROPERTIES
    OUTPUT_NAME _core LIBRARY_OUTPUT_DIRECTORY wheel EXCLUDE_FROM_ALL ON EXPORT_COMPILE_COMMANDS OFF)

  # Completes the package in the checkout, so that an editable install needs no build of its own.
  set(package ${PROJECT_SOURCE_DIR}/python/seamgrid)
  add_custom_target(python_package
    COMMAND ${CMAKE_COMMAND} -E make_directory ${package}/bin
    COMMAND ln -sfr $<TARGET_FILE:_core> ${package}
    COMMAND ln -sfr $<TARGET_FILE:seamgrid> ${package}/bin
    COMMENT "Linking the Python package"
    DEPENDS _core seamgrid)
endif()
