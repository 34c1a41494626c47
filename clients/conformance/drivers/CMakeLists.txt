cmake_minimum_required(VERSION 3.18)
project(driver CXX)

find_package(seqkv REQUIRED)
find_package(nlohmann_json 3 REQUIRED)
add_executable(driver cases.cpp driver.cpp misuse.cpp)
target_link_libraries(driver PRIVATE seqkv::seqkv nlohmann_json::nlohmann_json ${CMAKE_DL_LIBS})
