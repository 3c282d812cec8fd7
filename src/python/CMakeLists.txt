find_package(Python 3.11 REQUIRED COMPONENTS Interpreter Development.Module)
execute_process(
  COMMAND ${Python_EXECUTABLE} -m nanobind --cmake_dir
  OUTPUT_VARIABLE nanobind_ROOT OUTPUT_STRIP_TRAILING_WHITESPACE COMMAND_ERROR_IS_FATAL ANY)
find_package(nanobind CONFIG REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cc)
nanobind_add_module(_core NOMINSIZE NB_SUPPRESS_WARNINGS ${sources})
target_compile_definitions(_core PRIVATE SEAMGRID_VERSION="${PROJECT_VERSION}")
target_link_libraries(_core PRIVATE sg_offline sg_sweep)

if(SKBUILD)
  install(TARGETS _core DESTINATION seamgrid)
  install(TARGETS seamgrid DESTINATION seamgrid/bin)
else()
  # Completes the package in the checkout, so that an editable install needs no build of its own.
  set(package ${PROJECT_SOURCE_DIR}/python/seamgrid)
  add_custom_target(python_package
    COMMAND ${CMAKE_COMMAND} -E make_directory ${package}/bin
    COMMAND ln -sfr $<TARGET_FILE:_core> ${package}
    COMMAND ln -sfr $<TARGET_FILE:seamgrid> ${package}/bin
    COMMENT "Linking the Python package"
    DEPENDS _core seamgrid)
endif()
