// Runs the plans of the conformance suite with the C++ library. plan_test.go describes the protocol.
#include <seqkv/client.h>

#include <iostream>
#include <nlohmann/json.hpp>
#include <sstream>

namespace {

using nlohmann::json;

struct Run {
  json plan, result;
};

json EncodeRange(const seqkv::Range& range) { return {{"Start", range.start}, {"End", range.end}}; }

json EncodeSnapshot(std::optional<std::int64_t> read_version, const std::vector<seqkv::Item>& items) {
  json snapshot = {{"Version", read_version.value()}};
  for (const auto& [key, value, version, expire_time] : items) {
    snapshot["Items"].push_back({{"Key", key},
                                 {"Value", value.value_or("")},
                                 {"Version", version},
                                 {"Exists", value.has_value()},
                                 {"ExpireTime", expire_time}});
  }
  return snapshot;
}

json EncodeOutcome(const seqkv::Outcome& outcome) {
  json encoded = {{"ID", outcome.transaction_id},
                  {"Status", seqkv::GetStatusName(outcome.status)},
                  {"Version", outcome.version},
                  {"CommitTime", outcome.commit_time_microseconds}};
  for (auto [index, number] : outcome.add_results)
    encoded["AddResults"].push_back({{"Index", index}, {"Number", number}});
  if (outcome.conflict) {
    const auto& [reason, key, range, version, winner_id] = *outcome.conflict;
    encoded["Conflict"] = {
        {"Reason", reason}, {"Key", key}, {"Range", EncodeRange(range)}, {"Version", version}, {"WinnerID", winner_id}};
  }
  for (const auto& [reason, index, key, version, number] : outcome.failures) {
    encoded["Failures"].push_back(
        {{"Reason", reason}, {"Index", index}, {"Key", key}, {"Version", version}, {"Number", number}});
  }
  return encoded;
}

template <typename Value>
std::optional<Value> GetOptional(const json& value) {
  return value.is_null() ? std::nullopt : std::optional(value.get<Value>());
}

std::optional<std::chrono::milliseconds> DecodeTtl(const json& value) {
  return std::optional<std::chrono::milliseconds>(GetOptional<std::int64_t>(value));
}

void RunSteps(const std::shared_ptr<Run>& run, const seqkv::Transaction& transaction, std::size_t index) {
  for (; index < run->plan["Steps"].size(); ++index) {
    const json& step = run->plan["Steps"][index];
    std::string kind = step["Kind"], key = step["Key"], value = step["Value"], end = step["End"];
    auto add_read = [run, transaction, index](const json& snapshot) {
      run->result["Attempts"].back()["Reads"].push_back(snapshot);
      RunSteps(run, transaction, index + 1);
    };
    if (kind == "get") {
      return transaction.Get(step["Keys"],
                             [=](const auto& items) { add_read(EncodeSnapshot(transaction.GetReadVersion(), items)); });
    } else if (kind == "scan") {
      seqkv::ScanOptions options{step["Prefix"], {key, end}, step["Limit"], step["Reverse"]};
      return transaction.Scan(options, [=](const seqkv::Page& page) {
        json snapshot = EncodeSnapshot(transaction.GetReadVersion(), page.items);
        snapshot["More"] = page.continue_key.has_value();
        snapshot["ContinueKey"] = page.continue_key.value_or("");
        snapshot["Covered"] = EncodeRange(page.covered);
        add_read(snapshot);
      });
    } else if (kind == "put") {
      transaction.Put(key, value, {DecodeTtl(step["TTL"]), step["ExpireTime"]});
    } else if (kind == "delete") {
      transaction.Delete(key);
    } else if (kind == "delete_range") {
      transaction.DeleteRange(key, end);
    } else if (kind == "add") {
      transaction.Add(key, step["Delta"],
                      {GetOptional<std::int64_t>(step["Min"]), GetOptional<std::int64_t>(step["Max"]), step["Clamp"]});
    } else if (kind == "script") {
      transaction.SetScript({value, step["Keys"], step["Arguments"]});
    } else if (kind == "version") {
      transaction.RequireVersion(key, step["Version"]);
    } else if (kind == "exists") {
      transaction.RequireExists(key);
    } else if (kind == "absent") {
      transaction.RequireAbsent(key);
    } else if (kind == "value") {
      transaction.RequireValue(key, value);
    } else {
      throw std::runtime_error("the plan fails");
    }
  }
  run->result["Attempts"].back().update({{"ID", transaction.GetId()}, {"IsComplete", true}});
  transaction.Commit();
}

json EncodeEvent(const seqkv::Event& event) {
  json encoded = {
      {"Version", event.version}, {"ID", event.transaction_id}, {"CommitTime", event.commit_time_microseconds}};
  const json kinds = {"put", "delete", "delete_range"};
  for (const auto& [kind, key, value, end, expire_time, previous] : event.changes) {
    encoded["Changes"].push_back({{"Kind", kinds[static_cast<std::size_t>(kind)]},
                                  {"Key", key},
                                  {"Value", value},
                                  {"End", end},
                                  {"ExpireTime", expire_time}});
  }
  return encoded;
}

seqkv::Client::ErrorCallback NewErrorPrinter(const std::shared_ptr<Run>& run) {
  return [run](const seqkv::Error& error) {
    run->result.update({{"Reason", error.reason}, {"Message", error.message}});
    std::cout << run->result << std::endl;
  };
}

void ScanSnapshot(const std::shared_ptr<Run>& run, const seqkv::Snapshot& snapshot) {
  const json& scan = run->plan["Steps"][1];
  auto on_page = [run, version = snapshot.GetVersion(), rows = std::vector<seqkv::Item>()](seqkv::Page page) mutable {
    rows.insert(rows.end(), page.items.begin(), page.items.end());
    if (page.continue_key) return true;
    run->result["Attempts"][0]["Reads"].push_back(EncodeSnapshot(version, rows));
    std::cout << run->result << std::endl;
    return true;
  };
  snapshot.ScanAll({"", {scan["Key"], scan["End"]}, scan["Limit"], scan["Reverse"]}, on_page, NewErrorPrinter(run));
}

void StartSnapshot(seqkv::Client& client, const std::shared_ptr<Run>& run) {
  auto on_snapshot = [run](const seqkv::Snapshot& snapshot) {
    auto on_items = [run, snapshot](const std::vector<seqkv::Item>& items) {
      run->result["Attempts"][0]["Reads"].push_back(EncodeSnapshot(snapshot.GetVersion(), items));
      ScanSnapshot(run, snapshot);
    };
    snapshot.Get(run->plan["Steps"][0]["Keys"], on_items, NewErrorPrinter(run));
  };
  client.OpenSnapshot(on_snapshot, NewErrorPrinter(run));
}

void StartWatch(seqkv::Client& client, const json& plan) {
  auto run = std::make_shared<Run>(Run{plan["Watch"], {{"Tag", plan["Tag"]}}});
  auto on_event = [run](const seqkv::Event& event) {
    if (!event.changes.empty()) run->result["Events"].push_back(EncodeEvent(event));
    bool is_done = run->result["Events"].size() == run->plan["Count"];
    if (is_done) std::cout << run->result << std::endl;
    return !is_done;
  };
  client.Watch({run->plan["Prefix"], {}, GetOptional<std::int64_t>(run->plan["AfterVersion"])}, on_event,
               NewErrorPrinter(run));
}

void CopyPreviousValues(const seqkv::Transaction& transaction, const std::vector<seqkv::Event>& events) {
  for (const seqkv::Event& event : events) {
    if (event.changes.at(0).key == "p/stop") return transaction.Fail("the plan fails");
    transaction.Add("out/count", 1);
    transaction.Put("out/" + std::to_string(event.version), event.changes[0].previous.value().value.value_or("absent"));
  }
  transaction.Commit();
}

void StartConsumer(seqkv::Client& client, const std::shared_ptr<Run>& run) {
  std::string name = run->plan["Consumer"];
  auto on_end = [run](const std::optional<seqkv::Error>& error) { NewErrorPrinter(run)(error.value()); };
  client.CreateConsumer(name, {"p/", {}, true}, [&client, name, on_end](const std::optional<seqkv::Error>& error) {
    if (error) return on_end(error);
    client.RunConsumer(name, {"", 2}, CopyPreviousValues, on_end);
  });
}

void AddHistoryPages(seqkv::Client& client, const std::shared_ptr<Run>& run, std::int64_t continue_version) {
  seqkv::HistoryOptions options;
  options.prefix = "p/";
  options.limit = 1;
  options.continue_version = continue_version;
  auto on_page = [&client, run, continue_version](const seqkv::HistoryPage& page) {
    const seqkv::HistoryEntry& entry = page.entries.at(0);
    json& lines = run->result["Lines"];
    lines +=
        std::to_string(entry.event.version) + " " + entry.event.label + " through " + std::to_string(page.end_version);
    for (const seqkv::Change& change : entry.event.changes) {
      lines += change.key + " was " + change.previous.value().value.value_or("");
    }
    for (const std::string& key : entry.other_keys) lines += key;
    for (const seqkv::Range& range : entry.other_ranges) lines += range.start + " to " + range.end;
    if (continue_version == 0) return AddHistoryPages(client, run, page.continue_version);
    std::cout << run->result << std::endl;
  };
  client.ReadHistory(options, on_page, NewErrorPrinter(run));
}

void AddPastRows(seqkv::Client& client, const std::shared_ptr<Run>& run, std::int64_t version, bool is_last) {
  seqkv::ScanAsOfOptions options;
  options.prefix = "p/";
  options.version = version;
  auto on_page = [&client, run, is_last](const seqkv::PastPage& page) {
    for (const seqkv::Item& item : page.items) {
      run->result["Lines"] += item.key + "=" + item.value.value() + "@" + std::to_string(item.version);
    }
    is_last ? AddHistoryPages(client, run, 0) : AddPastRows(client, run, page.version - 1, true);
  };
  client.ScanAsOf(options, on_page, NewErrorPrinter(run));
}

void StartHistory(seqkv::Client& client, const std::shared_ptr<Run>& run) {
  auto trade = [](const seqkv::Transaction& transaction) {
    transaction.Put("p/a", "new");
    transaction.Put("q/a", "other");
    transaction.DeleteRange("p/b", "q/");
    transaction.Commit();
  };
  seqkv::TransactionOptions options;
  options.label = "tráde";
  client.RunTransaction(trade, options, [&client, run](const seqkv::Result& result) {
    if (result.error) return NewErrorPrinter(run)(*result.error);
    auto on_event = [&client, run](const seqkv::Event& event) {
      if (event.changes.empty()) return true;
      run->result["Lines"] += event.label;
      AddPastRows(client, run, event.version, false);
      return false;
    };
    client.Watch({"p/", {}, result.outcome->version - 1, false, true}, on_event, NewErrorPrinter(run));
  });
}

void StartPlan(seqkv::Client& client, const json& plan) {
  if (!plan["Watch"].is_null()) return StartWatch(client, plan);
  auto run = std::make_shared<Run>(Run{plan, {{"Tag", plan["Tag"]}}});
  if (plan["Consumer"] != "") return StartConsumer(client, run);
  if (plan["ReadsHistory"]) return StartHistory(client, run);
  if (plan["ReadsSnapshot"]) return StartSnapshot(client, run);
  auto run_attempt = [run](const seqkv::Transaction& transaction) {
    run->result["Attempts"].push_back(json::object());
    RunSteps(run, transaction, 0);
  };
  seqkv::TransactionOptions options{GetOptional<std::string>(plan["IdempotencyKey"]), plan["MaxAttempts"]};
  options.idempotency_ttl = DecodeTtl(plan["IdempotencyTTL"]);
  client.RunTransaction(run_attempt, options, [run](const seqkv::Result& result) {
    if (result.outcome) run->result["Outcome"] = EncodeOutcome(*result.outcome);
    if (result.outcome && result.outcome->script_result) run->result["ScriptResult"] = *result.outcome->script_result;
    if (const auto& error = result.error) {
      run->result.update(
          {{"Reason", error->reason}, {"Message", error->message}, {"UnknownID", error->transaction_id}});
    }
    std::cout << run->result << std::endl;
  });
}

}  // namespace

int RunMisuseTests();
int RunCase(const std::string& name);

int main(int argument_count, char** arguments) {
  if (argument_count == 2) return RunMisuseTests();
  if (argument_count == 3) return RunCase(arguments[2]);
  seqkv::ClientOptions options{{}, arguments[2], arguments[3]};
  std::istringstream endpoints(arguments[1]);
  for (std::string endpoint; std::getline(endpoints, endpoint, ',');) options.endpoints.push_back(endpoint);
  seqkv::Client client(options);
  std::cin.tie(nullptr);
  for (std::string line; std::getline(std::cin, line);) StartPlan(client, json::parse(line));
}
