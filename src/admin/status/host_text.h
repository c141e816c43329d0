#pragma once

#include <string>

#include "frontend/stats.h"
#include "net/address.h"

namespace tidelock::server {

// A client's IP address, for a person. It is empty for the zero host.
inline std::string host_text(const frontend::Host& host) {
  constexpr ByteView kIpv4Prefix("\0\0\0\0\0\0\0\0\0\0\xff\xff", 12);
  if (host == frontend::Host{}) return "";
  Bytes ip(host.begin(), host.end());
  if (ip.starts_with(kIpv4Prefix)) ip.erase(0, kIpv4Prefix.size());
  return net::Address::from_ip(ip, 0).host();
}

}  // namespace tidelock::server
