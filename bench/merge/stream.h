#pragma once

#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/time.h"
#include "net/address.h"
#include "net/descriptor.h"

namespace tidelock::bench {

// A blocking TCP connection. Every method throws Error, also if the peer is silent for too long.
class Stream {
 public:
  static constexpr Duration kLongestSilence = 150s;

  explicit Stream(net::Descriptor socket);
  // Tries again until `deadline`, since the peer may not listen yet.
  [[nodiscard]] static Stream connect(const net::Address& to, Instant deadline);

  void write(ByteView bytes) const;
  [[nodiscard]] std::string read_line();  // Without its end.
  void read_to_file(std::uint64_t size, const net::Descriptor& file);

 private:
  void read_more();

  net::Descriptor socket_;
  Bytes buffer_;  // Received, and not yet asked for.
};

class Listener {
 public:
  explicit Listener(const net::Address& local);  // Throws Error.

  [[nodiscard]] std::optional<Stream> accept(Instant deadline) const;

 private:
  net::Descriptor socket_;
};

}  // namespace tidelock::bench
