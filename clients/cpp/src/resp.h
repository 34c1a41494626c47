// Commands and replies in RESP2.
#pragma once

#include <seqkv/client.h>

namespace seqkv::internal {

// The arguments of a command, without their array header.
class Command {
 public:
  template <typename... Arguments>
  Command& Add(const Arguments&... arguments) {
    (AddArgument(arguments), ...);
    return *this;
  }

  bool IsEmpty() const { return count_ == 0; }
  std::size_t GetByteCount() const { return data_.size(); }
  // Returns the first argument.
  std::string_view GetName() const;
  // Appends the command, with its header and after the arguments of prefix, to output.
  void Encode(const Command& prefix, std::string& output) const;

 private:
  void AddArgument(std::string_view argument);
  void AddArgument(std::int64_t number) { AddArgument(std::to_string(number)); }
  void AddArgument(const Command& other);

  std::string data_;
  std::size_t count_ = 0;
};

struct Reply {
  // The first byte of the reply, or '_' for null.
  char marker = '_';
  std::int64_t number = 0;
  std::string text;
  std::vector<Reply> elements;

  bool IsNull() const { return marker == '_'; }
  std::optional<std::string> TakeOptionalText() { return IsNull() ? std::nullopt : std::optional(std::move(text)); }
};

// Parses replies as their bytes arrive, in time that is linear in their size.
class ReplyParser {
 public:
  void Append(std::string_view data);
  // Returns the next reply if it is complete. Throws std::runtime_error if the input is not RESP.
  std::optional<Reply> TakeReply();

 private:
  bool ParseElement(Reply& element);

  std::string input_;
  std::size_t offset_ = 0;
  // The arrays that still lack elements, outermost first.
  std::vector<Reply> open_arrays_;
};

Command EncodeRead(const std::vector<std::string>& keys);
Command EncodeScan(const ScanOptions& options);
// These take the texts out of fields. They throw std::out_of_range unless fields are the reply to a read or a scan.
std::vector<Item> DecodeItems(std::vector<std::string> keys, std::vector<Reply>& fields);
Page DecodePage(std::vector<Reply>& fields);

Error DecodeError(const Reply& reply);
// Throws std::out_of_range unless reply is an outcome.
Outcome DecodeOutcome(const Reply& reply);

}  // namespace seqkv::internal
