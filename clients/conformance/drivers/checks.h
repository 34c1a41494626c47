// What cases.cpp and misuse.cpp share.
#pragma once

#include <seqkv/client.h>

#include <cstdlib>
#include <iostream>

// The driver's resolver gives kTwoAddressHost the addresses kFirstAddress and 127.0.0.1.
inline constexpr const char* kTwoAddressHost = "two.invalid";
inline constexpr const char* kFirstAddress = "127.0.0.2";

inline void Require(bool condition, const std::string& expected) {
  if (condition) return;
  std::cerr << "expected " << expected << std::endl;
  std::_Exit(1);
}

inline std::string GetReason(const seqkv::Result& result) { return result.error ? result.error->reason : ""; }
