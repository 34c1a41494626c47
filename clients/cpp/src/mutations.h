// The mutations of a transaction.
#pragma once

#include "resp.h"

namespace seqkv::internal {

// Keeps each mutation apart, so that a read sends only those that can affect it.
class MutationList {
 public:
  using Indexes = std::vector<std::size_t>;

  // Returns the statement, to which the caller adds its other arguments.
  Command& AddWrite(std::string_view name, std::string_view key);
  void AddRangeDelete(std::string_view start, std::string_view end);

  bool IsEmpty() const { return mutations_.empty(); }
  // These return the ascending indexes of the mutations that can affect a read.
  Indexes SelectKeys(const std::vector<std::string>& keys) const;
  Indexes SelectScan(const ScanOptions& options) const;
  void Encode(const Indexes& indexes, Command& command) const;
  void EncodeAll(Command& command) const;

 private:
  struct Mutation {
    std::string key;
    // Set for a range delete.
    std::optional<std::string> end;
    Command statement;
  };

  std::vector<Mutation> mutations_;
};

}  // namespace seqkv::internal
