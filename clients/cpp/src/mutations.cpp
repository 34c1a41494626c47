#include "mutations.h"

#include <algorithm>

namespace seqkv::internal {

Command& MutationList::AddWrite(std::string_view name, std::string_view key) {
  mutations_.push_back({std::string(key), std::nullopt, {}});
  return mutations_.back().statement.Add(name, key);
}

void MutationList::AddRangeDelete(std::string_view start, std::string_view end) {
  AddWrite("DELETE-RANGE", start).Add(end);
  mutations_.back().end = end;
}

MutationList::Indexes MutationList::SelectKeys(const std::vector<std::string>& keys) const {
  if (mutations_.empty()) return {};
  std::vector<std::string_view> sorted_keys(keys.begin(), keys.end());
  std::sort(sorted_keys.begin(), sorted_keys.end());
  Indexes indexes;
  for (std::size_t index = 0; index < mutations_.size(); ++index) {
    const Mutation& mutation = mutations_[index];
    auto key = std::lower_bound(sorted_keys.begin(), sorted_keys.end(), mutation.key);
    if (key == sorted_keys.end()) continue;
    if (mutation.end ? *key < *mutation.end : *key == mutation.key) indexes.push_back(index);
  }
  return indexes;
}

MutationList::Indexes MutationList::SelectScan(const ScanOptions& options) const {
  const std::string &prefix = options.prefix, &end = options.range.end;
  const std::string& start = std::max(prefix, options.range.start);
  Indexes indexes;
  for (std::size_t index = 0; index < mutations_.size(); ++index) {
    const Mutation& mutation = mutations_[index];
    bool is_after_scan = mutation.key.compare(0, prefix.size(), prefix) > 0 || (!end.empty() && mutation.key >= end);
    if (!is_after_scan && (mutation.end ? *mutation.end > start : mutation.key >= start)) indexes.push_back(index);
  }
  return indexes;
}

void MutationList::Encode(const Indexes& indexes, Command& command) const {
  for (std::size_t index : indexes) command.Add(mutations_[index].statement);
}

void MutationList::EncodeAll(Command& command) const {
  for (const Mutation& mutation : mutations_) command.Add(mutation.statement);
}

}  // namespace seqkv::internal
