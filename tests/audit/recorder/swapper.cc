#include "audit/recorder/swapper.h"

#include <map>

#include "audit/recorder/dice.h"

namespace tidelock::audit {

// tests/promises also builds the recorders on older commits.
#if __has_include("tidelock/records.h")
namespace {

using namespace std::chrono_literals;

class Swapper {
 public:
  Swapper(const ClientOptions& options, History& history, std::uint64_t seed)
      : client_(options), history_(history), dice_(seed) {}

  void act() {
    dice_.sleep_up_to(10ms);
    const std::string key = "record/" + std::to_string(dice_.below(4));
    const std::uint64_t roll = dice_.below(10);
    if (roll < 5) return put(key);
    if (roll < 8) return list(roll == 7 ? KeyRange::prefix("record/") : KeyRange::only(key));
    watch();
  }

 private:
  // A value is its word, again and again. So one that was joined from the wrong parts shows.
  void put(const std::string& key) {
    const std::string word = history_.unique_word();
    std::string value;
    for (auto copies = dice_.one_in(4) ? 1 + dice_.below(500) : 1; copies > 0; --copies) {
      value += word + ' ';
    }
    const std::optional swaps = dice_.one_in(3) ? std::nullopt : std::optional(seen_[key]);
    Record call{{"name", key}, {"value", word}, {"size", value.size()}, {"sent", now()}};
    Result<Committed> done = space_.put(key, value, {swaps}).wait();
    const bool is_unknown = !done && done.failure().code == Failure::Code::kUnknown;
    call.update({{"op", done         ? "put"
                        : is_unknown ? "put_unknown"
                                     : "put_refused"},
                 {"swaps", swaps.has_value()},
                 {"presented", swaps.value_or(0)},
                 {"token", done ? seen_[key] = done->revision : 0},
                 {"ended", now()}});
    history_.add(call);
  }

  void list(KeyRange keys) {
    const std::int64_t sent = now();
    Result<Records> found = space_.list(keys).wait();
    if (!found) return;
    if (!keys.end && found->records.empty()) found->records.push_back({keys.from});
    for (const tidelock::Record& record : found->records) {
      seen_[record.key] = record.revision;
      note({{"op", "record_read"}, {"sent", sent}}, record);
    }
  }

  void watch() {
    if (!watch_) {
      Result<RecordWatch> begun = space_.watch(KeyRange::prefix("record/")).wait();
      if (!begun) return;
      watch_ = begun.value();
      watcher_ = history_.unique_word();
    }
    Result<RecordChanges> news = watch_->next(0ms).wait();
    if (!news && news.failure().code == Failure::Code::kHistoryGone) watch_.reset();
    if (!news) return;
    for (const tidelock::Record& change : news->changes) {
      note({{"op", "record_change"}, {"watcher", watcher_}, {"sent", now()}}, change);
    }
  }

  void note(Record event, const tidelock::Record& record) {
    const std::string word = record.value.substr(0, record.value.find(' '));
    std::string whole;
    while (whole.size() < record.value.size()) whole += word + ' ';
    event.update({{"name", record.key},
                  {"value", whole == record.value ? word : "torn"},
                  {"size", record.value.size()},
                  {"token", record.revision},
                  {"revision", record.version},
                  {"ended", now()}});
    history_.add(event);
  }

  Client client_;
  Space space_ = client_.space(kAuditsSpace);
  History& history_;
  Dice dice_;
  std::map<std::string, Token> seen_;
  std::optional<RecordWatch> watch_;
  std::string watcher_;
};

}  // namespace

void swap_records(const ClientOptions& options, History& history, std::uint64_t seed,
                  const std::stop_token& stop) {
  for (Swapper swapper(options, history, seed); !stop.stop_requested();) swapper.act();
}
#else
void swap_records(const ClientOptions&, History&, std::uint64_t, const std::stop_token&) {
  throw std::runtime_error("this commit has no records");
}
#endif

}  // namespace tidelock::audit
