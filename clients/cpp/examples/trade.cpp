// Commits one trade, or trades for SECONDS with CONCURRENCY in progress: trade ENDPOINT [SECONDS CONCURRENCY].
#include <seqkv/client.h>

#include <atomic>
#include <cstdlib>
#include <ctime>
#include <iostream>
#include <random>
#include <thread>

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

std::atomic<long> trade_count;
std::atomic<bool> is_finished;

void TradeRepeatedly(seqkv::Client& client) {
  client.RunTransaction(NewTrade(), {}, [&client](const seqkv::Result& result) {
    if (is_finished) return;
    ExitOnError(result);
    ++trade_count;
    TradeRepeatedly(client);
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
  for (int index = std::stoi(arguments[3]); index > 0; --index) TradeRepeatedly(client);
  std::this_thread::sleep_for(std::chrono::seconds(seconds));
  is_finished = true;
  std::cout << trade_count / seconds << " tx/s, " << std::clock() * (1000000 / CLOCKS_PER_SEC) / trade_count
            << " us of CPU per transaction\n";
}
