cmake_minimum_required(VERSION 3.18)

# The version without a tag. scripts/release.sh replaces it.
set(seqkv_default_version "0.1.0")
execute_process(COMMAND git "--git-dir=${CMAKE_CURRENT_LIST_DIR}/../../.git" describe --tags --exact-match "--match=v[0-9]*"
                OUTPUT_VARIABLE seqkv_tag ERROR_QUIET)
# A CMake version has no prerelease.
string(REGEX MATCH "[0-9]+\\.[0-9]+\\.[0-9]+" seqkv_version "${seqkv_tag} ${seqkv_default_version}")
project(seqkv VERSION ${seqkv_version} LANGUAGES CXX)

include(GNUInstallDirs)
include(CMakePackageConfigHelpers)
find_package(Threads REQUIRED)
find_package(OpenSSL REQUIRED)
# Asio is header-only, and no installed header includes it.
find_path(ASIO_INCLUDE_DIR asio.hpp REQUIRED)

add_library(seqkv src/client.cpp src/connection.cpp src/consumer.cpp src/hedge.cpp src/history.cpp src/mutations.cpp
                  src/nodes.cpp src/resp.cpp src/snapshot.cpp src/transaction.cpp src/watch.cpp)
add_library(seqkv::seqkv ALIAS seqkv)
set_target_properties(seqkv PROPERTIES POSITION_INDEPENDENT_CODE ON)
target_compile_features(seqkv PUBLIC cxx_std_17)
target_include_directories(seqkv PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                                        $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
target_include_directories(seqkv SYSTEM PRIVATE ${ASIO_INCLUDE_DIR})
target_link_libraries(seqkv PRIVATE OpenSSL::SSL Threads::Threads)

set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/seqkv)
write_basic_package_version_file(seqkvConfigVersion.cmake COMPATIBILITY AnyNewerVersion)
install(TARGETS seqkv EXPORT seqkvTargets)
install(DIRECTORY include/ TYPE INCLUDE)
install(EXPORT seqkvTargets NAMESPACE seqkv:: DESTINATION ${package_directory})
install(FILES cmake/seqkvConfig.cmake ${PROJECT_BINARY_DIR}/seqkvConfigVersion.cmake DESTINATION ${package_directory})
