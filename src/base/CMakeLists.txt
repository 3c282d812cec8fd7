seamgrid_module(base USES fmt::fmt spdlog::spdlog PkgConfig::xxhash PkgConfig::toml OpenSSL::Crypto Threads::Threads)
target_include_directories(sg_base PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
target_compile_definitions(sg_base PUBLIC MSGPACK_NO_BOOST)
target_include_directories(sg_base SYSTEM PUBLIC ${ROBIN_MAP_DIR})
