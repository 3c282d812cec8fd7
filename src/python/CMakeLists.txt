find_package(Python 3.11 REQUIRED COMPONENTS Interpreter Development.Module)
execute_process(
  COMMAND ${Python_EXECUTABLE} -m nanobind --cmake_dir
  OUTPUT_VARIABLE nanobind_ROOT OUTPUT_STRIP_TRAILING_WHITESPACE COMMAND_ERROR_IS_FATAL ANY)
find_package(nanobind CONFIG REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cc)
if(SKBUILD)
  # One wheel then serves every Python, since what depends on the version is in a package of its own.
  set(backend BACKEND_MODULE nanobind_backend)
endif()
nanobind_add_module(_core NOMINSIZE NB_SUPPRESS_WARNINGS ${backend} ${sources})
target_compile_definitions(_core PRIVATE SEAMGRID_VERSION="${PROJECT_VERSION}")
target_link_libraries(_core PRIVATE sg_offline sg_sweep)

if(SKBUILD)
  install(TARGETS _core DESTINATION seamgrid)
  install(TARGETS seamgrid DESTINATION seamgrid/bin)
  install(DIRECTORY ${PROJECT_SOURCE_DIR}/examples DESTINATION seamgrid)
  if(SEAMGRID_WHEEL_EXTRAS) # From scripts/wheel.
    install(DIRECTORY ${SEAMGRID_WHEEL_EXTRAS}/ DESTINATION seamgrid USE_SOURCE_PERMISSIONS)
  endif()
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
