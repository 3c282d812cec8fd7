set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_CXX_VISIBILITY_PRESET hidden)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "" FORCE)
endif()
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")

# Fused multiply-adds would let two machines round a weight differently.
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -ffp-contract=off)
if(SEAMGRID_SANITIZE)
  add_compile_options(-fsanitize=${SEAMGRID_SANITIZE} -fno-sanitize-recover=all -fno-omit-frame-pointer)
  # Asio uses fences, which ThreadSanitizer ignores and g++ warns of.
  add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-tsan>)
  add_link_options(-fsanitize=${SEAMGRID_SANITIZE})
  # As a shared library beside libasan, g++'s libubsan ignores `log_path`.
  add_link_options("$<$<CXX_COMPILER_ID:GNU>:-static-libasan;-static-libubsan>")
endif()
if(SEAMGRID_SANITIZE STREQUAL "address,undefined")
  # Or each process relocates 200 MB of the sanitizers' tables, and some tests start 288 processes.
  add_link_options(-no-pie)
endif()
