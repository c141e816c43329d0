#include "gateway/idempotency.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <algorithm>
#include <charconv>

#include "base/overloaded.h"
#include "gateway/refusal.h"
#include "wire/codec.h"

namespace tidelock::gateway {
namespace {

constexpr std::size_t kFewestRandomCharacters = 16;
constexpr std::size_t kMostRandomCharacters = 64;

void set_secrets(leases::LeaseOperation& operation, auto next) {
  std::visit(Overloaded{
                 [&](leases::Acquire& acquire) { acquire.secret = {next()}; },
                 [&](leases::AcquireAll& all) {
                   for (auto& member : all.members) member.secret = {next()};
                 },
                 [&](leases::AcquireSome& some) {
                   for (leases::Secret& secret : some.secrets) secret = {next()};
                 },
                 [&](leases::Transfer& transfer) { transfer.ticket_secret = {next()}; },
                 [&](leases::Redeem& redeem) { redeem.secret = {next()}; },
                 [&](leases::Preempt& preempt) { preempt.acquire.secret = {next()}; },
                 [&](leases::Adopt& adopt) {
                   if (adopt.secret != adopt.handle.secret) adopt.secret = {next()};
                 },
                 [](auto&) {},
             },
             operation);
}

bool is_random_part(std::string_view text) {
  return text.size() >= kFewestRandomCharacters && text.size() <= kMostRandomCharacters &&
         std::ranges::all_of(text,
                             [](char c) { return absl::ascii_isalnum(c) || c == '-' || c == '_'; });
}

nopaxos::Date date_in(std::string_view header, std::chrono::system_clock::time_point now) {
  std::uint32_t seconds = 0;
  const std::string_view rest(std::from_chars(header.begin(), header.end(), seconds).ptr,
                              header.end());
  const std::chrono::sys_seconds made{std::chrono::seconds(seconds)};
  if (made < nopaxos::kDateOrigin || !rest.starts_with('-') || !is_random_part(rest.substr(1))) {
    throw Refusal{
        kInvalid,
        fmt::format("Idempotency-Key must be the Unix time in seconds, a dash, and {} to {} "
                    "random letters, digits or dashes, as in $(date +%s)-$(uuidgen)",
                    kFewestRandomCharacters, kMostRandomCharacters)};
  }
  if (made > now + leases::kMaxKeyLead) {
    // A gateway whose clock is further on may have taken an earlier attempt.
    throw Refusal{
        kInvalid,
        fmt::format("the time in Idempotency-Key is {} s ahead of the gateway's clock, and "
                    "may be at most {} s ahead; set the clock that is wrong",
                    (made - now) / 1s, leases::kMaxKeyLead / 1s),
        Outcome::kUnknown};
  }
  return {static_cast<std::uint64_t>(nopaxos::DateTick(made - nopaxos::kDateOrigin).count())};
}

}  // namespace

void draw_secrets(leases::LeaseOperation& operation) { set_secrets(operation, seal::random_word); }

Idempotency::Idempotency(std::string_view header, const leases::Relay& write,
                         std::chrono::system_clock::time_point now)
    : root_(seal::derive({}, "idempotency key", {header})) {
  const seal::Key id = seal::derive(root_, "id");
  key_ = {
      .id = {{id[0].value}, {id[1].value}},
      .date = date_in(header, now),
      .request = {seal::derive(root_, "request",
                               {wire::encode(write.operation) + wire::encode(write.condition)})[0]
                      .value}};
}

void Idempotency::derive_salt(const seal::Key& principal_secret) {
  key_.salt = {
      seal::derive(principal_secret, "idempotency salt", {seal::bytes_of(root_)})[0].value};
}

void Idempotency::derive_secrets(leases::LeaseOperation& operation, leases::Nonce salt) const {
  std::uint64_t count = 0;
  set_secrets(operation, [&] {
    return seal::derive(root_, "handle", {seal::bytes_of(salt), seal::bytes_of(++count)})[0].value;
  });
}

}  // namespace tidelock::gateway
