// Commits one trade, or trades for SECONDS with CONCURRENCY in progress: trade ENDPOINT [SECONDS CONCURRENCY].
#include <seqkv/client.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <iostream>
#include <random>

namespace {

constexpr int kPlayerCount = 1000000;
constexpr std::size_t kItemCount = 6;

// Reads six item counts of each of two players, and moves one of each of three items.
seqkv::Client::TransactionFunction NewTrade() {
  thread_local std::minstd_rand random{std::random_device()()};
  auto giver = random() % kPlayerCount, receiver = (giver + 1 + random() % (kPlayerCount - 1)) % kPlayerCount;
  std::vector<std::string> keys;
  for (std::size_t item = 0; item < kItemCount; ++item) {
    for (auto player : {giver, receiver})
      keys.push_back("example/" + std::to_string(player) + "/" + std::to_string(item));
  }
  return [keys](const seqkv::Transaction& transaction) {
    transaction.Get(keys, [transaction](std::vector<seqkv::Item> items) {
      for (std::size_t index = 0; index < kItemCount; ++index) {
        int count = std::stoi(items[index].value.value_or("100"));
        transaction.Put(items[index].key, std::to_string(count + (index % 2 == 1 ? 1 : -1)));
      }
      transaction.Commit();
    });
  };
}

void ExitOnError(const seqkv::Result& result) {
  if (!result.error) return;
  std::cerr << result.error->reason << ": " << result.error->message << '\n';
  std::_Exit(1);
}

using Clock = std::chrono::steady_clock;

// Trades until deadline, and appends the latencies in milliseconds on the client's thread.
void TradeRepeatedly(seqkv::Client& client, Clock::time_point deadline, std::vector<double>& latencies,
                     std::promise<void>& finished) {
  Clock::time_point start = Clock::now();
  if (start >= deadline) return finished.set_value();
  client.RunTransaction(NewTrade(), {}, [&, deadline, start](const seqkv::Result& result) {
    ExitOnError(result);
    latencies.push_back(std::chrono::duration<double, std::milli>(Clock::now() - start).count());
    TradeRepeatedly(client, deadline, latencies, finished);
  });
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count < 2) return 2;
  seqkv::ClientOptions options;
  options.endpoints = {arguments[1]};
  seqkv::Client client(options);
  if (argument_count < 4) {
    for (int repetition = 0; repetition < 2; ++repetition) {
      seqkv::Result result = client.RunTransaction(NewTrade(), {"example/trade/cpp"}).get();
      ExitOnError(result);
      std::cout << seqkv::GetStatusName(result.outcome->status) << '\n';
    }
    return 0;
  }
  int seconds = std::stoi(arguments[2]);
  std::vector<double> latencies;
  std::vector<std::promise<void>> loops(std::stoul(arguments[3]));
  Clock::time_point deadline = Clock::now() + std::chrono::seconds(seconds);
  for (std::promise<void>& finished : loops) TradeRepeatedly(client, deadline, latencies, finished);
  for (std::promise<void>& finished : loops) finished.get_future().wait();
  std::sort(latencies.begin(), latencies.end());
  std::size_t count = latencies.size();
  std::printf("%zu tx/s, p50 %.1f ms, p99 %.1f ms, %zu us of CPU each\n", count / seconds, latencies[count / 2],
              latencies[count * 99 / 100], std::clock() * (1000000 / CLOCKS_PER_SEC) / count);
}
