// Names, values and results are short, and a call into libc takes longer than the work on them.
#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>

#include "base/bytes.h"

namespace tidelock {

template <class Word>
Word load_word(const char* from) {
  Word word;
  std::memcpy(&word, from, sizeof word);
  return word;
}

// The first eight bytes of `text`, padded with zeros, as a little-endian number.
[[gnu::flatten]] inline std::uint64_t first_word(ByteView text) {
  const std::size_t size = text.size();
  if (size >= 8) return load_word<std::uint64_t>(text.data());
  const auto part = [&]<class Word>(Word /*type*/, std::size_t at) {
    return std::uint64_t{load_word<Word>(text.data() + at)} << 8 * at;
  };
  if (size >= 4) return part(std::uint32_t{}, 0) | part(std::uint32_t{}, size - 4);
  if (size >= 2) return part(std::uint16_t{}, 0) | part(std::uint16_t{}, size - 2);
  return size == 1 ? part(std::uint8_t{}, 0) : 0;
}

// Like memcpy, but returns the end of the copy.
[[gnu::flatten]] inline char* copy_short(ByteView bytes, char* to) {
  const std::size_t size = bytes.size();
  const auto both_ends = [&](std::size_t part) {
    std::memcpy(to, bytes.data(), part);
    std::memcpy(to + size - part, bytes.data() + size - part, part);
  };
  if (size > 32) {
    std::memcpy(to, bytes.data(), size);
  } else if (size >= 16) {
    both_ends(16);
  } else if (size >= 8) {
    both_ends(8);
  } else if (size >= 4) {
    both_ends(4);
  } else if (size > 0) {
    both_ends(1);
    to[size / 2] = bytes[size / 2];
  }
  return to + size;
}

}  // namespace tidelock
