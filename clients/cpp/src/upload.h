// Timeouts for commands that are slow to upload.
#pragma once

#include "connection.h"

namespace seqkv::internal {

// Tells which commands need 5 s for one attempt. A node is silent during an upload, whose progress the buffers of
// kernels and proxies hide.
class UploadHistory {
 public:
  bool IsSlow(std::size_t command_bytes) const { return slow_bytes_ > 0 && 2 * command_bytes >= slow_bytes_; }

  void RecordCall(std::size_t command_bytes, Clock::time_point start_time) {
    if (command_bytes >= kMinLargeCommandBytes && Clock::now() - start_time >= kSlowUploadTime) {
      slow_bytes_ = command_bytes;
    } else if (IsSlow(command_bytes)) {
      slow_bytes_ = 0;
    }
  }

 private:
  static constexpr std::size_t kMinLargeCommandBytes = 32 << 10;
  // The longest attempt of a call whose timeout doubles.
  static constexpr std::chrono::seconds kSlowUploadTime{2};

  // The size of the last slow command, or 0 if a similar one has been fast since.
  std::size_t slow_bytes_ = 0;
};

}  // namespace seqkv::internal
