#include "seal/hello_cookies.h"

#include <algorithm>
#include <cstddef>
#include <utility>

namespace tidelock::seal {
namespace {

std::uint64_t first_word(const Cookie& cookie) { return *peek<std::uint64_t>(bytes_of(cookie)); }

}  // namespace

Cookie HelloCookies::cookie_for(const Key& secret, const Hello& hello, ByteView source) const {
  const ByteView covered = bytes_of(hello).substr(0, offsetof(Hello, cookie));
  Cookie cookie = *peek<Cookie>(bytes_of(derive(secret, "cookie", {covered, source})));
  std::ranges::copy_backward(cookie_tag_, cookie.end());
  return cookie;
}

Cookie HelloCookies::issue(const Hello& hello, ByteView source, Instant now) {
  expire(now);
  return cookie_for(periods_[0].secret, hello, source);
}

bool HelloCookies::is_fresh(const Hello& hello, ByteView source, Instant now) {
  expire(now);
  const auto spent_in = [&](const Period& period) {
    return period.spent.contains(first_word(hello.cookie));
  };
  const auto issued_in = [&](const Period& period) {
    const Cookie expected = cookie_for(period.secret, hello, source);
    return equal_in_constant_time(bytes_of(hello.cookie), bytes_of(expected));
  };
  return std::ranges::none_of(periods_, spent_in) && std::ranges::any_of(periods_, issued_in);
}

// A cookie is spent no earlier than the period that issued it, so it is remembered until it
// expires.
void HelloCookies::spend(const Hello& hello) { periods_[0].spent.insert(first_word(hello.cookie)); }

void HelloCookies::expire(Instant now) {
  if (now < period_ends_at_) return;
  periods_[1] = std::exchange(periods_[0], {});
  if (now >= period_ends_at_ + kPeriod) periods_[1] = {};
  period_ends_at_ = now + kPeriod;
}

}  // namespace tidelock::seal
