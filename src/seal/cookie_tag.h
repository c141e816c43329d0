#pragma once

#include <array>
#include <cstddef>

#include "seal/packet.h"

namespace tidelock::seal {

// Four bytes that a Gate puts at the end of its cookies and connection ids, which clients send back
// in the clear. Only a key holder or an eavesdropper learns them. So a socket filter, which can
// check no MAC, can still drop a stranger's flood. They prove nothing to the Gate itself.
struct CookieTag {
  using Word = std::array<char, 4>;
  static constexpr std::size_t kInHello = offsetof(Hello, proof) - sizeof(Word);
  static constexpr std::size_t kInMessages = sizeof(FromClientHeader) - sizeof(Word);

  Word word{};
  bool in_ids = false;  // Every connection id has it, as far as the Gate knows.
};

}  // namespace tidelock::seal
