// Keeps a client from a former primary that is not fenced yet.
#pragma once

#include <atomic>

#include "resp.h"

namespace seqkv::internal {

// The version that a connection must have shown before it gets a command. It is 0 in a first history. Threads can
// share it.
class VersionFloor {
 public:
  std::int64_t GetVersion() const { return version_; }

  // Returns the index of the version in the reply to command, if that has one.
  static std::optional<std::size_t> FindVersionIndex(const Command& command) {
    std::string_view name = command.GetName();
    if (name == "SEQKV.READ" || name == "SEQKV.SCAN") return 0;
    if (name == "SEQKV.COMMIT" || name == "SEQKV.GETOUTCOME" || name == "SEQKV.LOOKUPOUTCOME") return 2;
    return std::nullopt;
  }

  // Returns the version at index of reply, or 0. The reads of a transaction can be answered with its outcome.
  std::int64_t RecordReply(const Reply& reply, std::size_t index) {
    if (index >= reply.elements.size() || reply.elements[index].marker != ':') return 0;
    std::int64_t version = reply.elements[index].number, floor = version - version % kStep, previous = version_;
    while (floor >= kMinReplacingVersion && floor > previous && !version_.compare_exchange_weak(previous, floor)) {
    }
    return version;
  }

 private:
  // A history that replaces another starts above this version, and a first history stays below it.
  static constexpr std::int64_t kMinReplacingVersion = std::int64_t{1} << 52;
  // Less than the distance of two histories that start a second apart.
  static constexpr std::int64_t kStep = 1 << 20;

  std::atomic<std::int64_t> version_ = 0;
};

}  // namespace seqkv::internal
