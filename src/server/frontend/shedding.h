// Which datagrams a frontend::Triage drops. The kernel can judge them only by their clear headers.
#pragma once

#include <linux/filter.h>

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "protocol/callers.h"
#include "seal/cookie_tag.h"
#include "seal/packet.h"

namespace tidelock::server {

inline constexpr std::uint32_t kUdpHeader = 8;  // A filter sees it before the datagram.
inline constexpr std::uint32_t kReadOnlyWord =
    nopaxos::kReadOnlyConnection >> 32;  // No cookie tag.

// A hello without a cookie, or messages of a read-only connection or under an even counter.
[[nodiscard]] inline bool may_wait(ByteView datagram) {
  const auto header = seal::peek<seal::FromClientHeader>(datagram);
  if (header && seal::carries(header->prefix.kind, seal::Kind::kFromClient)) {
    return header->id_high >> 32 == kReadOnlyWord || header->counter % 2 == 0;
  }
  const auto hello = seal::peek<seal::Hello>(datagram);
  return hello && hello->prefix.kind == seal::Kind::kHello &&
         seal::peek<std::uint32_t>(seal::bytes_of(hello->cookie)) == 0U;
}

// Drops those, and some that are too short to be valid.
[[nodiscard]] constexpr std::array<sock_filter, 12> shedding_filter() {
  constexpr std::uint32_t kCounter = kUdpHeader + offsetof(seal::FromClientHeader, counter);
  return {{
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, kUdpHeader + offsetof(seal::Prefix, kind)),
      BPF_STMT(BPF_ALU | BPF_AND | BPF_K, seal::kKindBits),
      BPF_JUMP(BPF_JMP | BPF_JEQ, static_cast<std::uint32_t>(seal::Kind::kHello), 0, 2),
      BPF_STMT(BPF_LD | BPF_ABS, kUdpHeader + offsetof(seal::Hello, cookie)),
      BPF_JUMP(BPF_JMP | BPF_JEQ, 0, 5, 6),
      BPF_JUMP(BPF_JMP | BPF_JEQ, static_cast<std::uint32_t>(seal::Kind::kFromClient), 0, 5),
      BPF_STMT(BPF_LD | BPF_ABS, kUdpHeader + seal::CookieTag::kInMessages),
      BPF_JUMP(BPF_JMP | BPF_JEQ, kReadOnlyWord, 2, 0),
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, kCounter), BPF_JUMP(BPF_JMP | BPF_JSET, 1, 1, 0),
      BPF_STMT(BPF_RET, 0),           // Drop.
      BPF_STMT(BPF_RET, UINT32_MAX),  // Keep.
  }};
}

// It lacks the cookie tag where a client's datagram would have it.
[[nodiscard]] inline bool is_from_stranger(ByteView datagram, const seal::CookieTag& cookie_tag) {
  const auto has_word_at = [&](std::size_t offset) {
    return datagram.substr(offset).starts_with(seal::bytes_of(cookie_tag.word));
  };
  const auto header = seal::peek<seal::FromClientHeader>(datagram);
  if (!header) return true;
  if (seal::carries(header->prefix.kind, seal::Kind::kFromClient)) {
    return cookie_tag.in_ids && header->id_high >> 32 != kReadOnlyWord &&
           !has_word_at(seal::CookieTag::kInMessages);
  }
  return header->prefix.kind != seal::Kind::kHello || datagram.size() != sizeof(seal::Hello) ||
         !(may_wait(datagram) || has_word_at(seal::CookieTag::kInHello));
}

// Drops those, and leaves the others to the steps that follow.
[[nodiscard]] inline std::vector<sock_filter> screening_steps(const seal::CookieTag& cookie_tag) {
  const std::uint32_t word = __builtin_bswap32(std::bit_cast<std::uint32_t>(cookie_tag.word));
  const std::uint8_t if_unmarked = cookie_tag.in_ids ? 7 : 8;
  return {
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, kUdpHeader + offsetof(seal::Prefix, kind)),
      BPF_STMT(BPF_ALU | BPF_AND | BPF_K, seal::kKindBits),
      BPF_JUMP(BPF_JMP | BPF_JEQ, static_cast<std::uint32_t>(seal::Kind::kFromClient), 0, 3),
      BPF_STMT(BPF_LD | BPF_ABS, kUdpHeader + seal::CookieTag::kInMessages),
      BPF_JUMP(BPF_JMP | BPF_JEQ, kReadOnlyWord, 9, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ, word, 8, if_unmarked),
      BPF_JUMP(BPF_JMP | BPF_JEQ, static_cast<std::uint32_t>(seal::Kind::kHello), 0, 6),
      BPF_STMT(BPF_LD | BPF_LEN, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ, kUdpHeader + sizeof(seal::Hello), 0, 4),
      BPF_STMT(BPF_LD | BPF_ABS, kUdpHeader + offsetof(seal::Hello, cookie)),
      BPF_JUMP(BPF_JMP | BPF_JEQ, 0, 3, 0),
      BPF_STMT(BPF_LD | BPF_ABS, kUdpHeader + seal::CookieTag::kInHello),
      BPF_JUMP(BPF_JMP | BPF_JEQ, word, 1, 0),
      BPF_STMT(BPF_RET, 0),  // Drop.
  };
}

// Empty if it would drop nothing.
[[nodiscard]] inline std::vector<sock_filter> filter_that(bool screens, bool sheds,
                                                          const seal::CookieTag& cookie_tag) {
  std::vector<sock_filter> steps =
      screens ? screening_steps(cookie_tag) : std::vector<sock_filter>();
  if (sheds) {
    for (const sock_filter& step : shedding_filter()) steps.push_back(step);
  } else if (screens) {
    steps.push_back(BPF_STMT(BPF_RET, UINT32_MAX));
  }
  return steps;
}

}  // namespace tidelock::server
