cmake_minimum_required(VERSION 3.18)
project(trade CXX)

find_package(seqkv REQUIRED)
add_executable(trade trade.cpp)
target_link_libraries(trade PRIVATE seqkv::seqkv)
