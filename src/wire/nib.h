#pragma once

#include <cstdint>
#include <cstring>

#include "base/short_bytes.h"
#include "wire/codec.h"

namespace tidelock::wire {

// A Pen that writes in place, and never checks for room.
struct Nib {
  char* next;

  void varint(std::uint64_t value) { next = write_varint(next, value); }
  void fixed(std::uint64_t value) {
    std::memcpy(next, &value, sizeof value);
    next += sizeof value;
  }
  void bytes(ByteView bytes) { next = copy_short(bytes, next); }
};

// Encodes `value` from `out` on, and returns its end. The caller must know that there is room.
template <class T>
[[gnu::flatten]] char* put_in_place(char* out, const T& value) {
  Nib nib{out};
  put(nib, value);
  return nib.next;
}

}  // namespace tidelock::wire
