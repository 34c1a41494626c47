// Keeps the exceptions of the caller's code from ending the client's thread, and with it the process.
#pragma once

#include <seqkv/client.h>

#include <cstdio>

namespace seqkv::internal {

// Runs function, and returns its exception as an error.
template <typename Function>
std::optional<Error> CatchException(const Function& function) {
  try {
    function();
  } catch (const std::exception& error) {
    return Error{"FUNCTION_FAILED", error.what(), {}};
  } catch (...) {
    return Error{"FUNCTION_FAILED", "function threw a type that is not an std::exception", {}};
  }
  return std::nullopt;
}

inline void PrintException(const Error& error) {
  static_cast<void>(std::fprintf(stderr, "seqkv: callback threw an exception: %s\n", error.message.c_str()));
}

// Returns a callback that passes an exception of callback to on_error, and then returns false if it has a result.
template <typename Return, typename Argument>
std::function<Return(Argument)> GuardCallback(std::function<Return(Argument)> callback,
                                              Client::ErrorCallback on_error = PrintException) {
  return [callback = std::move(callback), on_error = std::move(on_error)](Argument argument) {
    bool result = false;
    std::optional<Error> error = CatchException([&] {
      if constexpr (std::is_void_v<Return>) {
        callback(std::move(argument));
      } else {
        result = callback(std::move(argument));
      }
    });
    if (error) on_error(std::move(*error));
    return static_cast<Return>(result);
  };
}

}  // namespace seqkv::internal
