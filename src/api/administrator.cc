#include "api/administrator.h"

#include <fmt/core.h>

#include <algorithm>

#include "api/calls.h"
#include "wire/codec.h"

namespace tidelock::api {
namespace {

static_assert(leases::kOperator == nopaxos::kOperatorCredential);

constexpr std::size_t kPagesAtOnce = 24;  // They fit a client's first batch.

// The pages overlap a little, since principals grow and shrink.
std::vector<Bytes> page_starts(std::span<const leases::Principal> all) {
  std::vector<Bytes> starts;
  std::size_t bytes = 0;
  for (std::size_t i = 0; i < all.size(); ++i) {
    const std::size_t size = wire::encode(all[i]).size();
    bytes += size;
    if (i == 0 || bytes <= nopaxos::kMaxOutputBody * 7 / 8) continue;
    starts.push_back(all[i - 1].name);
    bytes = size;
  }
  return starts;
}

// A proxy's key opens no connection that writes as the operator, and no sequencer would stamp such
// a write from a proxy.
std::shared_ptr<Engine> engine_for(config::Config config, const seal::PrincipalKey& key,
                                   Millis timeout) {
  const bool direct =
      key.credential == leases::kOperator && seal::reading_half(key.secret) != key.secret;
  if (direct) config.proxies.clear();
  return std::make_shared<Engine>(config, client::Settings{timeout, timeout}, key, Sources{},
                                  direct ? client::Routes::kIgnore : client::Routes::kFollow);
}

}  // namespace

Administrator::Administrator(const config::Config& config, const seal::PrincipalKey& key,
                             Millis timeout)
    : engine_(engine_for(config, key, timeout)) {}

Result<leases::Principal> Administrator::change(const leases::Administer& request) {
  return plain_call<leases::Principal>(*engine_, leases::Operation(request)).wait();
}

Result<std::vector<leases::Principal>> Administrator::list(
    std::span<const leases::Principal> earlier) {
  const std::vector<Bytes> starts = page_starts(earlier);
  std::vector<leases::Principal> all;
  for (Bytes last;;) {
    std::vector<std::pair<Bytes, Pending<leases::Principals>>> asked;
    const auto ask = [&](const Bytes& after) {
      const leases::Request request = leases::ListPrincipals{after};
      asked.emplace_back(after, plain_call<leases::Principals>(*engine_, request));
    };
    ask(last);
    auto start = std::ranges::upper_bound(starts, last);
    while (start != starts.end() && asked.size() < kPagesAtOnce) ask(*start++);
    for (auto& [after, pending] : asked) {
      if (after > last) break;  // The page before it ended early.
      Result<leases::Principals> page = pending.wait();
      if (!page) return page.failure();
      for (const leases::Principal& principal : page->principals) {
        if (principal.name > last) last = all.emplace_back(principal).name;
      }
      if (!page->more) return all;
    }
  }
}

Result<std::optional<leases::Principal>> Administrator::find(const std::string& name) {
  // No valid name sorts between this and `name`, so the page begins with the principal.
  std::string before = name.substr(0, leases::kMaxPrincipalName);
  if (!before.empty()) {
    --before.back();
    before += '\x7f';
  }
  const leases::Request request = leases::ListPrincipals{before};
  Result<leases::Principals> page = plain_call<leases::Principals>(*engine_, request).wait();
  if (!page) return page.failure();
  const bool exists = !page->principals.empty() && page->principals.front().name == name;
  return exists ? std::optional(page->principals.front()) : std::nullopt;
}

Result<Millis> Administrator::rival_time(const std::string& name, std::optional<Millis> time) {
  const leases::Operation ask = leases::Administer{name, leases::Administer::RivalTime{time}};
  return plain_call<leases::WaitLeft>(*engine_, ask).wait();
}

Result<std::vector<leases::Action>> Administrator::actions() {
  std::vector<leases::Action> all;
  for (bool more = true; more;) {
    const leases::Request read = leases::ListActions{all.empty() ? 0 : all.back().number};
    Result<leases::Actions> page = plain_call<leases::Actions>(*engine_, read).wait();
    if (!page) return page.failure();
    all.insert(all.end(), page->actions.begin(), page->actions.end());
    more = page->more;
  }
  return all;
}

Result<Millis> Administrator::shorten_wait(const leases::ShortenWait& word,
                                           Millis longest_anchor_ttl) {
  leases::Operation shorten = word;
  if (longest_anchor_ttl > 0ms) shorten = leases::ShortenWaits{word, longest_anchor_ttl};
  return plain_call<leases::WaitLeft>(*engine_, shorten).wait();
}

Result<Revocation> Administrator::revoke(const std::string& name, std::optional<Token> token,
                                         const std::optional<Condition>& if_held) {
  leases::Revoke revoke{name};
  if (token) revoke.token = leases::Token{*token};
  return plain_write<leases::Revoked>(*engine_, std::move(revoke), if_held).wait();
}

Result<CordonState> Administrator::set_cordon(const std::string& name,
                                              const std::optional<std::string>& reason,
                                              const std::optional<Condition>& if_held) {
  const leases::Operation change =
      reason ? leases::Operation(leases::Cordon{name, *reason}) : leases::Uncordon{name};
  return plain_write<leases::CordonState>(*engine_, change, if_held).wait();
}

Result<std::uint32_t> Administrator::clear_wait_queue(const std::string& name) {
  const leases::Operation clear = leases::ClearWaitQueue{name};
  return clear_in_steps(
      [&] { return plain_call<leases::WaitQueueCleared>(*engine_, clear).wait(); });
}

// Live waiters join again at once, so the wait queue need never be empty.
Result<std::uint32_t> clear_in_steps(
    const std::function<Result<leases::WaitQueueCleared>()>& take_step) {
  std::uint32_t removed = 0;
  for (std::uint32_t left = leases::kUnlimited; left > 0;) {
    Result<leases::WaitQueueCleared> step = take_step();
    if (!step && removed > 0) {
      return Failure{Failure::Code::kUnknown,
                     fmt::format("only {} places were cleared; run this again", removed)};
    }
    if (!step) return step.failure();
    removed += step->removed;
    left = std::min(left - std::min(left, step->removed), step->left);
  }
  return removed;
}

}  // namespace tidelock::api
