#include "resp.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <stdexcept>

namespace seqkv {
namespace {

// In the order of Status.
constexpr std::array<std::string_view, 5> kStatusNames = {"COMMITTED", "CONFLICT", "CONDITION_FAILED", "DUPLICATE",
                                                          "ABORTED"};
// Limits the allocation that an array header alone can cause.
constexpr std::int64_t kMaxReservedElements = 256;

// Sets the deadlines of items from fields[field_index], which a reply lacks if no key has one.
void SetDeadlines(std::vector<Item>& items, const std::vector<internal::Reply>& fields, std::size_t field_index) {
  for (std::size_t index = 0; index < items.size() && field_index < fields.size(); ++index) {
    items[index].expire_time_microseconds = fields[field_index].elements.at(index).number;
  }
}

}  // namespace

std::string_view GetStatusName(Status status) { return kStatusNames.at(static_cast<std::size_t>(status)); }

namespace internal {

void Command::AddArgument(std::string_view argument) {
  data_.append("$").append(std::to_string(argument.size())).append("\r\n").append(argument).append("\r\n");
  ++count_;
}

void Command::AddArgument(const Command& other) {
  data_ += other.data_;
  count_ += other.count_;
}

std::string_view Command::GetName() const {
  std::string_view arguments = std::string_view(data_).substr(data_.find('\n') + 1);
  return arguments.substr(0, arguments.find('\r'));
}

void Command::Encode(const Command& prefix, std::string& output) const {
  output.append("*").append(std::to_string(prefix.count_ + count_)).append("\r\n").append(prefix.data_).append(data_);
}

void ReplyParser::Append(std::string_view data) {
  input_.erase(0, offset_).append(data);
  offset_ = 0;
}

// Consumes one value, or the header of an array, if all of it has arrived.
bool ReplyParser::ParseElement(Reply& element) {
  std::string_view input = std::string_view(input_).substr(offset_);
  std::size_t line_length = input.find("\r\n");
  if (line_length == std::string_view::npos) return false;
  std::size_t length = line_length + 2;
  element.marker = input[0];
  if (element.marker == '+' || element.marker == '-') {
    element.text = input.substr(1, line_length - 1);
  } else if ((element.marker != ':' && element.marker != '$' && element.marker != '*') ||
             std::from_chars(&input[1], &input[line_length], element.number).ec != std::errc()) {
    throw std::runtime_error("reply is not RESP; use the address of --resp-listen");
  } else if (element.marker != ':' && element.number < 0) {
    element.marker = '_';
  } else if (element.marker == '$') {
    auto text_length = static_cast<std::size_t>(element.number);
    if (input.size() < length + text_length + 2) return false;
    element.text = input.substr(length, text_length);
    length += text_length + 2;
  }
  offset_ += length;
  return true;
}

std::optional<Reply> ReplyParser::TakeReply() {
  for (Reply element; ParseElement(element); element = {}) {
    if (element.marker == '*' && element.number > 0) {
      element.elements.reserve(static_cast<std::size_t>(std::min(element.number, kMaxReservedElements)));
      open_arrays_.push_back(std::move(element));
      continue;
    }
    for (;; open_arrays_.pop_back()) {
      if (open_arrays_.empty()) return element;
      Reply& array = open_arrays_.back();
      array.elements.push_back(std::move(element));
      if (array.elements.size() < static_cast<std::size_t>(array.number)) break;
      element = std::move(array);
    }
  }
  return std::nullopt;
}

Command EncodeRead(const std::vector<std::string>& keys) {
  Command command;
  command.Add("SEQKV.READ", static_cast<std::int64_t>(keys.size()));
  for (const std::string& key : keys) command.Add(key);
  return command;
}

Command EncodeScan(const ScanOptions& options) {
  Command command;
  command.Add("SEQKV.SCAN", "PREFIX", options.prefix, "RANGE", options.range.start, options.range.end);
  command.Add("LIMIT", options.limit);
  if (options.reverse) command.Add("REVERSE");
  return command;
}

std::vector<Item> DecodeItems(std::vector<std::string> keys, std::vector<Reply>& fields) {
  std::vector<Reply>& parts = fields.at(2).elements;
  std::vector<Item> items;
  items.reserve(keys.size());
  for (std::size_t index = 0; index < keys.size(); ++index) {
    items.push_back({std::move(keys[index]), parts.at(2 * index).TakeOptionalText(), parts.at(2 * index + 1).number});
  }
  SetDeadlines(items, fields, 3);
  return items;
}

Page DecodePage(std::vector<Reply>& fields) {
  Page page{{}, fields.at(3).TakeOptionalText(), {fields.at(4).text, fields.at(5).text}};
  std::vector<Reply>& parts = fields[2].elements;
  for (std::size_t index = 0; index + 2 < parts.size(); index += 3) {
    page.items.push_back({std::move(parts[index].text), std::move(parts[index + 1].text), parts[index + 2].number});
  }
  SetDeadlines(page.items, fields, 6);
  return page;
}

Error DecodeError(const Reply& reply) {
  std::string reason = reply.text.substr(0, reply.text.find(' '));
  return {reason == "WRONGPASS" ? "UNAUTHENTICATED" : reason,
          reply.text.substr(std::min(reason.size() + 1, reply.text.size())),
          {}};
}

Outcome DecodeOutcome(const Reply& reply) {
  const std::vector<Reply>& fields = reply.elements;
  auto status = std::find(kStatusNames.begin(), kStatusNames.end(), fields.at(0).text);
  if (status == kStatusNames.end()) throw std::out_of_range("unknown status " + fields[0].text);
  Outcome outcome;
  outcome.status = static_cast<Status>(status - kStatusNames.begin());
  outcome.transaction_id = fields.at(1).text;
  outcome.version = fields.at(2).number;
  outcome.commit_time_microseconds = fields.at(3).number;
  for (const Reply& result : fields.at(4).elements) {
    outcome.add_results[result.elements.at(0).number] = result.elements.at(1).number;
  }
  if (const std::vector<Reply>& parts = fields.at(5).elements; !parts.empty()) {
    outcome.conflict = {
        parts[0].text, parts.at(1).text, {parts.at(2).text, parts.at(3).text}, parts.at(4).number, parts.at(5).text};
  }
  for (const Reply& failure : fields.at(6).elements) {
    const std::vector<Reply>& parts = failure.elements;
    outcome.failures.push_back(
        {parts.at(0).text, parts.at(1).number, parts.at(2).text, parts.at(3).number, parts.at(4).number});
  }
  if (fields.size() > 7 && !fields[7].IsNull()) outcome.script_result = fields[7].text;
  return outcome;
}

}  // namespace internal
}  // namespace seqkv
