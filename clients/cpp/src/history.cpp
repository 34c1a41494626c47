#include <stdexcept>
#include <utility>

#include "callbacks.h"
#include "nodes.h"
#include "watch.h"

namespace seqkv {
namespace {

using internal::Command;
using internal::NodeSet;
using internal::Reply;

HistoryPage DecodeHistoryPage(std::vector<Reply>& fields) {
  HistoryPage page{{},
                   fields.at(1).number,
                   fields.at(2).number,
                   fields.at(3).number,
                   fields.at(4).number,
                   fields.at(5).number,
                   fields.at(6).number,
                   fields.at(7).number};
  for (Event& event : internal::DecodeEvents(fields[0])) {
    std::vector<Reply>& others = fields[0].elements[page.entries.size()].elements;
    HistoryEntry& entry = page.entries.emplace_back(HistoryEntry{std::move(event), {}, {}});
    for (Reply& key : others.at(5).elements) entry.other_keys.push_back(std::move(key.text));
    for (Reply& range : others.at(6).elements) {
      entry.other_ranges.push_back({std::move(range.elements.at(0).text), std::move(range.elements.at(1).text)});
    }
  }
  return page;
}

PastPage DecodePastPage(std::vector<Reply>& fields) {
  PastPage page{fields.at(0).number, {}, fields.at(2).TakeOptionalText()};
  for (Reply& row : fields[1].elements) {
    std::vector<Reply>& item = row.elements;
    page.items.push_back(
        {std::move(item.at(0).text), std::move(item.at(1).text), item.at(2).number, item.at(3).number});
  }
  return page;
}

template <typename Page>
void FetchPage(NodeSet& nodes, const Command& command, Page (*decode)(std::vector<Reply>&),
               std::function<void(Page)> on_page, Client::ErrorCallback on_error) {
  on_error = internal::GuardCallback(std::move(on_error));
  if (std::optional<Error> error = nodes.CheckProcess()) return on_error(*error);
  on_page = internal::GuardCallback(std::move(on_page), on_error);
  nodes.CallArchive(command, [decode, on_page, on_error](internal::Response response) {
    if (response.error) return on_error(std::move(*response.error));
    try {
      on_page(decode(response.reply.elements));
    } catch (const std::out_of_range& error) {
      on_error({"MALFORMED", error.what(), {}});
    }
  });
}

}  // namespace

void Client::ReadHistory(const HistoryOptions& options, std::function<void(HistoryPage)> on_page,
                         ErrorCallback on_error) {
  Command command;
  command.Add("SEQKV.HISTORY", "PREFIX", options.prefix, "RANGE", options.range.start, options.range.end);
  command.Add("MIN-VERSION", options.min_version, "MAX-VERSION", options.max_version);
  command.Add("SINCE", options.since_microseconds, "UNTIL", options.until_microseconds);
  command.Add("LIMIT", std::int64_t{options.limit}, "CONTINUE", options.continue_version);
  if (options.key) command.Add("KEY", *options.key);
  if (options.oldest_first) command.Add("OLDEST-FIRST");
  if (options.omit_previous) command.Add("OMIT-PREVIOUS");
  FetchPage(*nodes_, command, DecodeHistoryPage, std::move(on_page), std::move(on_error));
}

void Client::ScanAsOf(const ScanAsOfOptions& options, std::function<void(PastPage)> on_page, ErrorCallback on_error) {
  Command command;
  command.Add("SEQKV.SCANASOF", "PREFIX", options.prefix, "RANGE", options.range.start, options.range.end);
  command.Add("TIME", options.time_microseconds, "LIMIT", std::int64_t{options.limit}, "CONTINUE",
              options.continue_key);
  if (options.version) command.Add("VERSION", *options.version);
  FetchPage(*nodes_, command, DecodePastPage, std::move(on_page), std::move(on_error));
}

}  // namespace seqkv
