cmake_minimum_required(VERSION 3.18)
project(seqkv VERSION 0.1.0 LANGUAGES CXX)

include(GNUInstallDirs)
include(CMakePackageConfigHelpers)
find_package(Threads REQUIRED)
find_package(OpenSSL REQUIRED)
# Asio is header-only, and no installed header includes it.
find_path(ASIO_INCLUDE_DIR asio.hpp REQUIRED)

add_library(seqkv src/client.cpp src/connection.cpp src/nodes.cpp src/resp.cpp src/snapshot.cpp
                  src/transaction.cpp src/watch.cpp)
add_library(seqkv::seqkv ALIAS seqkv)
set_target_properties(seqkv PROPERTIES POSITION_INDEPENDENT_CODE ON)
target_compile_features(seqkv PUBLIC cxx_std_17)
target_include_directories(seqkv PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                                        $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
target_include_directories(seqkv SYSTEM PRIVATE ${ASIO_INCLUDE_DIR})
target_link_libraries(seqkv PRIVATE OpenSSL::SSL Threads::Threads)

set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/seqkv)
write_basic_package_version_file(seqkvConfigVersion.cmake COMPATIBILITY SameMinorVersion)
install(TARGETS seqkv EXPORT seqkvTargets)
install(DIRECTORY include/ TYPE INCLUDE)
install(EXPORT seqkvTargets NAMESPACE seqkv:: DESTINATION ${package_directory})
install(FILES cmake/seqkvConfig.cmake ${PROJECT_BINARY_DIR}/seqkvConfigVersion.cmake DESTINATION ${package_directory})
