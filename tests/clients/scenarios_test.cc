// Plays scenarios.txt, as the Go and Python clients do.
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <fstream>
#include <map>

#include "client/connection.h"
#include "wire/codec.h"

namespace tidelock::client {
namespace {

using namespace nopaxos;
using Words = std::vector<std::string>;

constexpr Instant kStart{1000h};

Micros from_millis(const std::string& text) { return round<Micros>(1ms * std::stod(text)); }
double in_millis(Duration time) { return static_cast<double>(floor<Micros>(time).count()) / 1000; }

class Arguments {
 public:
  explicit Arguments(const Words& words) {
    for (const std::string& word : words) values_.insert(absl::StrSplit(word, '='));
    values_.insert({{"count", "1"},
                    {"size", "1"},
                    {"random", "0"},
                    {"from", "0"},
                    {"urgent", "0"},
                    {"write", "0"},
                    {"upkeep", "0"}});
  }

  [[nodiscard]] std::uint64_t number(const std::string& key) const { return numbers(key).at(0); }

  [[nodiscard]] std::vector<Endpoint> frontends(const std::string& key) const {
    std::vector<Endpoint> all;
    for (const std::uint64_t port : numbers(key)) {
      all.push_back({{10, 0, 0, 1}, static_cast<std::uint16_t>(port)});
    }
    return all;
  }

  [[nodiscard]] Bytes datagram() const {
    Bytes bytes;
    const auto add = [&](const ToClient& message) { wire::put(bytes, message); };
    if (values_.contains("echo")) add(Advice{time("echo"), time("wait")});
    if (values_.contains("route")) {
      add(Route{{number("route")}, frontends("sender").at(0), frontends("via")});
    }
    for (const std::uint64_t id : numbers("defer")) {
      add(Deferral{{id}, static_cast<Deferral::Reason>(number("reason")), time("delay")});
    }
    for (const std::uint64_t id : numbers("answer")) {
      add(Members{{0, 1, 2}});
      add(Certified{{.votes = {{.replica = 0}, {.replica = 1}}}});
      add(Answer{{id}, wire::encode<leases::Result>(leases::Released{})});
    }
    if (values_.contains("pace")) add(Credit{time("pace")});
    return bytes;
  }

 private:
  [[nodiscard]] Micros time(const std::string& key) const { return from_millis(values_.at(key)); }

  [[nodiscard]] std::vector<std::uint64_t> numbers(const std::string& key) const {
    if (!values_.contains(key)) return {};
    std::vector<std::uint64_t> all;
    for (const std::string& text : Words(absl::StrSplit(values_.at(key), ','))) {
      all.push_back(std::stoull(text));
    }
    return all;
  }

  std::map<std::string, std::string> values_;
};

// Gives a connection the inputs of one scenario, and writes down inputs and outputs.
class Player : private Link {
 public:
  void play(const Words& words) {
    const Instant at = kStart + from_millis(words.at(0));
    while (next_ < at && words.at(1) != "wake") {
      now_ = next_;
      next_ = connection_.value().advance(now_);
    }
    now_ = at;
    transcript += absl::StrJoin(words, " ") + "\n";
    apply(words.at(1), Arguments({words.begin() + 2, words.end()}));
    if (connection_) next_ = connection_->advance(now_);
  }

  std::string transcript;

 private:
  void apply(const std::string& verb, const Arguments& args) {
    if (verb == "open") {
      Topology topology{{args.frontends("proxies"), args.frontends("sequencers")}};
      connection_.emplace(std::move(topology), static_cast<Link&>(*this),
                          [random = args.number("random")] { return random; });
    } else if (verb == "call") {
      for (std::uint64_t i = 0; i < args.number("count"); ++i) call(args);
    } else if (verb == "cancel") {
      connection_.value().cancel({args.number("call")});
    } else if (verb == "welcome") {
      connection_.value().on_welcome();
    } else if (verb == "receive") {
      receive(args);
    }
  }

  void call(const Arguments& args) {
    const auto id = std::make_shared<CallId>();
    const leases::Request read = leases::Get{Bytes(args.number("size"), 'n')};
    leases::Write write{.operation = leases::Resolve{}};
    if (args.number("upkeep") == 1) write.operation = leases::HandOff{};
    *id = connection_.value().call(
        args.number("write") == 1 ? write : read, now_,
        [this, id](auto&&, auto) { output(fmt::format("answered call={}", id->value)); },
        static_cast<Priority>(args.number("urgent")));
  }

  void receive(const Arguments& args) {
    connection_.value().receive(args.datagram(), now_, args.frontends("from").at(0));
    if (const auto refusal = connection_->last_refusal(); refusal && refusal->at == now_) {
      output(fmt::format("refused reason={}", fmt::underlying(refusal->reason)));
    }
  }

  void send(const Endpoint& to, ByteView datagram) override {
    std::vector<ToFrontend> messages;
    wire::decode_each<ToFrontend>(datagram, [&](const auto& each) { messages.push_back(each); });
    Words runs;
    std::uint64_t first = 0;
    std::uint64_t last = 0;
    for (std::size_t i = 1; i < messages.size(); ++i) {
      const Call& call = std::get<Call>(messages[i]);
      std::uint64_t id = call.id.value;
      if (call.priority == Priority::kUrgent) {
        runs.push_back(fmt::format("{}!", std::exchange(id, 0)));
      } else if (last != 0 && id == last + 1) {
        runs.back() = fmt::format("{}-{}", first, id);
      } else {
        runs.push_back(std::to_string(first = id));
      }
      last = id;
    }
    const auto& head = std::get<Preamble>(messages.at(0));
    output(fmt::format("send to={} timestamp={} wait={} route={} calls={}", to.port,
                       in_millis(head.timestamp), in_millis(head.wait), head.route.value,
                       absl::StrJoin(runs, ",")));
  }

  void output(const std::string& text) {
    transcript += fmt::format("{} -> {}\n", in_millis(now_ - kStart), text);
  }

  std::optional<Connection> connection_;
  Instant now_ = kStart;
  Instant next_ = kNever;
};

TEST(Scenarios, TheConnectionGivesExactlyTheListedOutputs) {
  std::vector<std::pair<std::string, std::vector<Words>>> scenarios;
  std::ifstream file(SCENARIOS);
  for (std::string line; std::getline(file, line);) {
    const Words words = absl::StrSplit(line.substr(0, line.find('#')), ' ', absl::SkipEmpty());
    if (line.starts_with("scenario ")) {
      scenarios.push_back({line, {}});
    } else if (!words.empty()) {
      scenarios.back().second.push_back(words);
    }
  }
  ASSERT_FALSE(scenarios.empty());
  for (const auto& [title, lines] : scenarios) {
    Player player;
    std::string expected;
    for (const Words& words : lines) {
      expected += absl::StrJoin(words, " ") + "\n";
      if (words.at(1) != "->") player.play(words);
    }
    EXPECT_EQ(player.transcript, expected) << title;
  }
}

}  // namespace
}  // namespace tidelock::client
