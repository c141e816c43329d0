#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <utility>

#include "base/bytes.h"

namespace tidelock::leases {

// An Actor's host in four bytes. An IPv4 address is stored as it is. Any other host is the number
// of a cell that its copies share, in the range of multicast addresses, from which nothing is sent.
// Different threads may have copies of one host.
class PackedHost {
 public:
  PackedHost() = default;
  explicit PackedHost(ByteView host);  // At most kMaxHost bytes.
  PackedHost(const PackedHost& other) : bytes_(other.bytes_) {
    if (is_shared()) share();
  }
  PackedHost(PackedHost&& other) noexcept : bytes_(std::exchange(other.bytes_, {})) {}
  ~PackedHost() {
    if (is_shared()) release();
  }
  PackedHost& operator=(PackedHost other) noexcept {
    std::swap(bytes_, other.bytes_);
    return *this;
  }

  // Comparing the arrays would call memcmp.
  [[nodiscard]] bool empty() const { return std::bit_cast<std::uint32_t>(bytes_) == 0; }
  [[nodiscard]] ByteView view() const {
    return is_shared() ? shared_view() : ByteView(bytes_.data(), empty() ? 0 : bytes_.size());
  }

 private:
  using Four = std::array<char, 4>;

  [[nodiscard]] bool is_shared() const { return (bytes_[0] & 0xf0) == 0xe0; }
  [[nodiscard]] std::uint32_t cell_number() const;
  [[nodiscard]] ByteView shared_view() const;
  void share() const;
  void release() const;

  alignas(std::uint32_t) Four bytes_{};
};

}  // namespace tidelock::leases
