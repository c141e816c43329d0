// Times records through the C++ library, in a space named "costs" whose quota is 1 GiB and whose
// rate is no limit. usage: with_cluster record_costs
#include <fmt/format.h>

#include <algorithm>
#include <deque>

#include "base/check.h"
#include "tidelock/client.h"

namespace {

using namespace std::chrono_literals;
using tidelock::Clock;

double millis_since(Clock::time_point began) { return (Clock::now() - began) / 1.0ms; }

void time_calls(const std::string& what, int count, std::size_t at_once, auto call) {
  std::deque<std::pair<Clock::time_point, decltype(call(0))>> out;
  std::vector<double> times;
  const auto began = Clock::now();
  for (int next = 0; next < count || !out.empty();) {
    while (next < count && out.size() < at_once) out.emplace_back(Clock::now(), call(next++));
    out.front().second.wait().value();
    times.push_back(millis_since(out.front().first));
    out.pop_front();
  }
  const double rate = 1000 * count / millis_since(began);
  std::ranges::sort(times);
  fmt::print("{:28} {:4} at once: {:7.0f} a second, median {:6.2f} ms, p99 {:6.2f} ms\n", what,
             at_once, rate, times[times.size() / 2], times[times.size() * 99 / 100]);
}

}  // namespace

int main() {
  tidelock::Client client({.retry_for = 60s});
  const tidelock::Space space = client.space("costs");
  for (const auto& [size, count] : {std::pair{100, 50'000}, {4096, 5000}, {65'536, 400}}) {
    const std::string prefix = fmt::format("{}/", size);
    const std::string value(size, 'v');
    const auto key = [&, count = count](int i) {
      return fmt::format("{}{:08}", prefix, std::int64_t{i} * 1'000'003 % count);
    };
    const auto put = [&](int i) { return space.put(key(i), value); };
    const auto get = [&](int i) { return space.get(key(i)); };
    const std::size_t many = std::max(1, count / 200);
    const tidelock::Token before = space.info().wait()->revision;
    time_calls(fmt::format("put {} bytes", size), count, many, put);
    const tidelock::Token filled = space.info().wait()->revision;
    time_calls(fmt::format("get {} bytes", size), count, many, get);

    auto began = Clock::now();
    const auto all = tidelock::KeyRange::prefix(prefix);
    tidelock::check(std::ssize(space.list(all).wait()->records) == count, "all are listed");
    fmt::print("list all {}: {:.0f} ms\n", count, millis_since(began));
    began = Clock::now();
    for (auto watch = space.watch(all, {before}).wait().value(); watch.revision() < filled;) {
      watch.next().wait().value();
    }
    fmt::print("watch all {}: {:.0f} ms\n", count, millis_since(began));
    time_calls(fmt::format("put {} bytes", size), 200, 1, put);
    time_calls(fmt::format("get {} bytes", size), 200, 1, get);
  }
}
