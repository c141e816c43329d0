#include "leases/operations/actor.h"

#include <arpa/inet.h>
#include <fmt/core.h>

#include <array>
#include <charconv>

#include "wire/codec.h"

namespace tidelock::leases {
namespace {

constexpr std::size_t kIpv6Bytes = 16;
constexpr ByteView kMappedPrefix("\0\0\0\0\0\0\0\0\0\0\xff\xff", 12);

Bytes as_ipv6(ByteView address) {
  if (address.size() == 4) return Bytes(kMappedPrefix).append(address);
  return address.size() == kIpv6Bytes ? Bytes(address) : Bytes(kIpv6Bytes, '\0');
}

std::string address_text(ByteView address) {
  std::array<char, INET6_ADDRSTRLEN> text{};
  if (address.size() == kIpv6Bytes) {
    return ::inet_ntop(AF_INET6, address.data(), text.data(), text.size());
  }
  if (address.size() != 4) return {};
  char* end = text.data();  // A watcher does this for each change, and inet_ntop() is slow.
  for (const unsigned char byte : address) {
    end = std::to_chars(end, end + 3, byte).ptr;
    *end++ = '.';
  }
  return {text.data(), end - 1};
}

}  // namespace

ByteView shortest_address(ByteView address) {
  const bool is_mapped = address.size() == kIpv6Bytes && address.starts_with(kMappedPrefix);
  return is_mapped ? address.substr(kMappedPrefix.size()) : address;
}

Bytes relayed_host(ByteView caller, ByteView gateway) { return as_ipv6(caller) + as_ipv6(gateway); }

std::string host_text(ByteView host) {
  if (host.size() != kMaxHost) return address_text(host);
  return address_text(shortest_address(host.substr(0, kIpv6Bytes))) + " via " +
         address_text(shortest_address(host.substr(kIpv6Bytes)));
}

std::string time_text(WallTime time) {
  if (time == WallTime{}) return {};
  const auto day = std::chrono::floor<std::chrono::days>(time);
  const std::chrono::year_month_day date(day);
  const std::chrono::hh_mm_ss clock(time - day);
  return fmt::format("{:04}-{:02}-{:02}T{:02}:{:02}:{:02}.{:03}Z", static_cast<int>(date.year()),
                     static_cast<unsigned>(date.month()), static_cast<unsigned>(date.day()),
                     clock.hours().count(), clock.minutes().count(), clock.seconds().count(),
                     clock.subseconds().count());
}

Actor decode_actor(ByteView encoded) { return wire::decode<Actor>(encoded).value_or(Actor{}); }

}  // namespace tidelock::leases
